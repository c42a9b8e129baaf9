package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Note.Advice;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Release;
import dev.escrow.raft.shared.Note.Report;
import dev.escrow.raft.shared.Note.Resignation;
import dev.escrow.raft.shared.Note.Word;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One epoch as a part's primary: its offers, pings and lease, and what it hears back. */
final class Primacy {
  /** An offer that the sequencer has not taken after so many ticks is sent again. Rule 5. */
  private static final int RESEND_TICKS = 3;

  private static final int RESENT_BYTES = 1 << 20;
  private static final long MOST_UNLOGGED_BYTES = 8 << 20;

  /**
   * It resigns after so long without a word, or a third of that if it hears the sequencer only by
   * way of others. A lack of grants is no reason, since a slow site would back no successor either.
   */
  private static final int DESERTED_TICKS = 60;

  private static final int HAMPERED_TICKS = 24;

  final long epoch;
  private final int part;
  private final Loop loop;
  private final Seat seat;
  private final SiteLink site;
  private final Backing backing;
  private final Map<Integer, byte[]> summaries = new HashMap<>();
  private SiteFacts facts;
  private Release release = Release.NONE;
  private Advice advice = new Advice(false, DiskSpace.AMPLE, -1, NOBODY, false, 0, NOBODY);
  private Optional<Cadence> cadence = Optional.empty();
  private List<byte[]> census = List.of();
  private long term;
  private long taken;
  private long pingedNanos;
  private int unansweredTicks;
  private int hamperedTicks;
  private int ticksUntilResend = RESEND_TICKS;

  /** The offers below this number were sent before the last check. */
  private long overdueBelow;

  Primacy(Loop loop, Seat seat, SiteLink site) {
    this.loop = loop;
    this.seat = seat;
    this.site = site;
    part = seat.logged().primary().part();
    epoch = seat.logged().primary().epoch();
    backing = new Backing(epoch);
    facts = seat.logged().facts();
    taken = seat.next();
    send(List.of());
  }

  void append(byte[] entry) {
    send(List.of(seat.offer(entry)));
  }

  /** Rule 12. */
  void know(SiteFacts present) {
    if (!present.equals(facts)) {
      facts = present;
      send(List.of(seat.offer(present)));
    }
  }

  void release(Release next) {
    release = next;
  }

  /**
   * @param hearsSite whether the sequencer is heard, so that this primary alone is at fault
   * @param isCongested whether this node's disk is too slow or too full for the part
   */
  void tick(boolean hearsSite, boolean isCongested) {
    boolean isHampered = isCongested || seat.unloggedBytes() > MOST_UNLOGGED_BYTES / 2;
    hamperedTicks = isHampered ? hamperedTicks + 1 : 0;
    unansweredTicks += hearsSite ? 3 : 1;
    if (--ticksUntilResend == 0) {
      ticksUntilResend = RESEND_TICKS;
      if (taken < overdueBelow) {
        resend();
      }
      overdueBelow = seat.next();
    }
    if (loop.nanos() - pingedNanos >= TICK_NANOS / 2) {
      send(List.of());
    }
  }

  void hear(Word word) {
    if (word.epoch() != epoch) {
      return;
    }
    word.grant().ifPresent(backing::grant);
    unansweredTicks = 0;
    if (word.term() >= term) {
      boolean isSuccessor = term != 0 && word.term() > term;
      term = word.term();
      taken = word.taken();
      advice = word.advice();
      cadence = Optional.of(word.cadence());
      if (isSuccessor) {
        resend();
        send(List.of());
      }
    }
  }

  private void resend() {
    List<Numbered> items = new ArrayList<>();
    long bytes = 0;
    for (Numbered item : seat.unlogged()) {
      if (item.number() < taken) {
        continue;
      }
      if (!items.isEmpty() && bytes + item.weight() > RESENT_BYTES) {
        send(items);
        items = new ArrayList<>();
        bytes = 0;
      }
      items.add(item);
      bytes += item.weight();
    }
    if (!items.isEmpty()) {
      send(items);
    }
  }

  private void send(List<Numbered> items) {
    pingedNanos = loop.nanos();
    site.send(
        new Offer(part, backing.ping(pingedNanos), Metronome.idlePercentOf(loop), release, items));
  }

  Advice advice() {
    return advice;
  }

  Optional<Cadence> cadence() {
    return cadence;
  }

  boolean paused() {
    return advice.paused() || seat.unloggedBytes() > MOST_UNLOGGED_BYTES;
  }

  /** Whether it should hand over, because the sequencer says so or its own node holds it up. */
  boolean shouldYield() {
    return advice.yields() || (hamperedTicks >= HAMPERED_TICKS && advice.heir() != NOBODY);
  }

  boolean isDeserted() {
    return unansweredTicks >= DESERTED_TICKS;
  }

  boolean backed() {
    return backing.holds(loop.nanos());
  }

  /** A ping waits up to a tick to be sent, and another for the round that confirms it. */
  long overdueNanos() {
    return Math.max(0, backing.ageNanos(loop.nanos()) - 3 * TICK_NANOS);
  }

  void hear(int backup, Report report) {
    summaries.put(backup, report.summary());
  }

  void hear(Note.Census latest) {
    census = latest.settings();
  }

  /** Returns the last one, and asks for the next. */
  List<byte[]> renewCensus() {
    site.send(new Note.WantCensus(part));
    return census;
  }

  byte[] summaryOf(int backup) {
    return summaries.getOrDefault(backup, new byte[0]);
  }

  /** Gives up the lease for good. Rule 11. */
  Resignation resign(int successor) {
    seat.resign();
    return new Resignation(part, backing.resign(successor));
  }
}
