package dev.escrow.bench.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Parts;
import dev.escrow.workload.faults.Era;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The spells in which one site said yes to nobody for some part's accounts. They tell a failover's
 * length under load.
 */
final class Silences {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(10);

  /** A fault takes effect a little after its time, and old answers are still on their way. */
  private static final long ONSET_NANOS = SECONDS.toNanos(1);

  private record Spell(long fromNanos, long untilNanos) {}

  private final int site;
  private final Queue<Spell> spells = new ConcurrentLinkedQueue<>();

  /** By part, for the thread of the site's client. */
  private final long[] lastYesNanos;

  Silences(int site, int parts, long nowNanos) {
    this.site = site;
    lastYesNanos = new long[parts];
    Arrays.fill(lastYesNanos, nowNanos);
  }

  /** On the thread of the site's client. */
  void heardYes(String account, long nowNanos) {
    int part = Parts.of(account, lastYesNanos.length);
    if (nowNanos - lastYesNanos[part] >= SHORTEST_NANOS) {
      spells.add(new Spell(lastYesNanos[part], nowNanos));
    }
    lastYesNanos[part] = nowNanos;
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

  long longestNanosAround(long failedNanos) {
    return spells.stream()
        .filter(spell -> spell.untilNanos - failedNanos > 0)
        .filter(spell -> spell.fromNanos - failedNanos < ONSET_NANOS)
        .mapToLong(spell -> spell.untilNanos - spell.fromNanos)
        .max()
        .orElse(0);
  }
}
