package dev.escrow.bench.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.workload.faults.Era;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The spells in which one site said yes to nobody. They tell a failover's length under load. */
final class Silences {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(10);

  /** A fault takes effect a little after its time, and old answers are still on their way. */
  private static final long ONSET_NANOS = SECONDS.toNanos(1);

  private record Spell(long fromNanos, long untilNanos) {}

  private final int site;
  private final Queue<Spell> spells = new ConcurrentLinkedQueue<>();
  private volatile long lastYesNanos = System.nanoTime();

  Silences(int site) {
    this.site = site;
  }

  /** On the thread of the site's client. */
  void heardYes(long nowNanos) {
    if (nowNanos - lastYesNanos >= SHORTEST_NANOS) {
      spells.add(new Spell(lastYesNanos, nowNanos));
    }
    lastYesNanos = nowNanos;
  }

  /** The longest silence around each failure of the site's leader. */
  List<Long> failoverMillis(List<Era> eras, long loadStartNanos) {
    List<Long> millis = new ArrayList<>();
    for (Era era : eras) {
      if ((era.leadersFailed() >> site & 1) != 0) {
        millis.add(NANOSECONDS.toMillis(longestNanosAround(loadStartNanos + era.fromNanos())));
      }
    }
    return millis;
  }

  private long longestNanosAround(long failedNanos) {
    return spells.stream()
        .filter(spell -> spell.untilNanos - failedNanos > 0)
        .filter(spell -> spell.fromNanos - failedNanos < ONSET_NANOS)
        .mapToLong(spell -> spell.untilNanos - spell.fromNanos)
        .max()
        .orElse(0);
  }
}
