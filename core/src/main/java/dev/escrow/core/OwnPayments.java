package dev.escrow.core;

import dev.escrow.core.Message.Paid;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.stream.IntStream;

/**
 * Tells a steward's heir of the steward's own spending, which no holder would know of: each own ID,
 * and in order behind those the totals that include them. What a cut has held up is let through
 * slowly, since the heir has its own callers. New IDs pass it, since they are the likeliest to be
 * retried if this site is lost.
 *
 * <p>While the heir is not up, the IDs also go to a <em>witness</em>, the nearest site that is. It
 * keeps them, and answers the heir's {@link Inquiries} from them. So does the next witness, for the
 * IDs that the last one has not confirmed. The totals wait for the heir, so an ID that is lost
 * after all is still in the write-off.
 */
final class OwnPayments {
  private static final int CATCH_UP_PER_MILLI = 4;

  /** So few burden nobody, and leave at once. */
  private static final int FEW = 2_000;

  /** After a heal the links and the sites first settle the books, which are owed in this time. */
  private static final long SETTLING_MILLIS = 10_000;

  /** How much of one outbox an entry searches for IDs that its site has not confirmed. */
  private static final int SEARCH_BYTES = 32 << 10;

  private final Site site;
  private final Shelf.Spool waiting;
  private long releasedMillis;

  /** No large backlog is let through before this. */
  private long resumeMillis;

  // The waiting records between these two may have been sent to no site.
  private long witnessed;
  private long unwitnessedEnd;

  // For each site, the part of its bulk lane that holds IDs which have been sent to no other.
  private final long[] soleStart = new long[Topology.MAX_SITES];
  private final long[] soleEnd = new long[Topology.MAX_SITES];

  OwnPayments(Site site, Shelf.Spool waiting) {
    this.site = site;
    this.waiting = waiting;
  }

  void add(Message news) {
    int heir = site.topology.heirOf(site.self);
    if (heir == Topology.NOBODY) {
      return;
    }
    boolean isNext = news instanceof Paid || waiting.start() == waiting.end();
    if (isNext && site.view.of(heir) != Reach.CUT) {
      send(heir, news);
      return;
    }
    waiting.append(MessageCodec.recordOf(news));
    if (news instanceof Paid) {
      int witness = keeper();
      if (witness != Topology.NOBODY) {
        send(witness, news);
      } else {
        witnessed = hasUnwitnessed() ? witnessed : waiting.end() - 1;
        unwitnessedEnd = waiting.end();
      }
    }
    release(1);
  }

  private void send(int to, Message news) {
    if (news instanceof Paid) {
      soleEnd[to] = site.streams.outbox(to, Lane.BULK).end() + 1;
    }
    site.streams.send(to, Lane.BULK, news);
  }

  /** The heir if it is up, or else a witness, or {@link Topology#NOBODY}. */
  private int keeper() {
    int heir = site.topology.heirOf(site.self);
    return heir != Topology.NOBODY && site.view.up(heir) ? heir : site.nearestUp(~0);
  }

  void beginEntry() {
    if (!waitsForHeirInReach()) {
      resumeMillis = site.nowMillis + SETTLING_MILLIS;
    }
    long most = CATCH_UP_PER_MILLI * Math.min(site.nowMillis - releasedMillis, Ledger.TICK_MILLIS);
    release(most);
    if (waitsForWitnessInReach()) {
      witnessed = Math.max(witnessed, waiting.start());
      long end = witnessed + (unwitnessedEnd - witnessed <= FEW ? FEW : most);
      for (; witnessed < Math.min(end, unwitnessedEnd); witnessed++) {
        sendIdsIn(waiting.read(witnessed));
      }
    }
    releasedMillis = site.nowMillis;
  }

  /** Sends on the IDs that lie in the outboxes for sites that are not up. */
  void flush() {
    for (int rest = strandedAt(); rest != 0; rest &= rest - 1) {
      int away = Integer.numberOfTrailingZeros(rest);
      var _ = site.streams.bulkEnd(away); // That seals this entry's record.
      Frame frame = site.streams.outbox(away, Lane.BULK).frame(firstSole(away), SEARCH_BYTES);
      frame.records().forEach(this::sendIdsIn);
      soleStart[away] = frame.end();
    }
  }

  private void sendIdsIn(byte[] record) {
    int keeper = keeper();
    MessageCodec.skim(
        record,
        news -> {
          if (news instanceof Paid) {
            send(keeper, news);
          }
        });
  }

  private long firstSole(int other) {
    return Math.max(soleStart[other], site.streams.outbox(other, Lane.BULK).start());
  }

  /** The sites that are not up and have yet to confirm some IDs, if another could take those. */
  private int strandedAt() {
    int sites = 0;
    for (int rest = site.view.notUp(); rest != 0; rest &= rest - 1) {
      int away = Integer.numberOfTrailingZeros(rest);
      sites |= firstSole(away) < soleEnd[away] ? 1 << away : 0;
    }
    return sites != 0 && keeper() != Topology.NOBODY ? sites : 0;
  }

  private boolean hasUnwitnessed() {
    return Math.max(witnessed, waiting.start()) < unwitnessedEnd;
  }

  /** Whether some could be sent on, if there were an entry. */
  boolean areDue() {
    return waitsForHeirInReach() || waitsForWitnessInReach() || strandedAt() != 0;
  }

  private boolean waitsForHeirInReach() {
    if (waiting.start() == waiting.end()) {
      return false;
    }
    int heir = site.topology.heirOf(site.self);
    return heir != Topology.NOBODY && site.view.of(heir) != Reach.CUT;
  }

  private boolean waitsForWitnessInReach() {
    return hasUnwitnessed() && !waitsForHeirInReach() && keeper() != Topology.NOBODY;
  }

  private void release(long most) {
    boolean few = waiting.end() - waiting.start() <= FEW;
    if (!waitsForHeirInReach() || (!few && site.nowMillis < resumeMillis)) {
      return;
    }
    int heir = site.topology.heirOf(site.self);
    long end = few ? waiting.end() : Math.min(waiting.end(), waiting.start() + most);
    for (long next = waiting.start(); next < end; next++) {
      MessageCodec.skim(waiting.read(next), news -> send(heir, news));
    }
    waiting.trim(end);
  }

  void save(Encoder out) {
    out.count(releasedMillis).count(resumeMillis).count(witnessed).count(unwitnessedEnd);
    out.all(
        IntStream.range(0, soleEnd.length).filter(other -> soleEnd[other] > 0).boxed().toList(),
        other -> out.count(other).count(soleStart[other]).count(soleEnd[other]));
  }

  void load(Decoder in) {
    releasedMillis = in.count();
    resumeMillis = in.count();
    witnessed = in.count();
    unwitnessedEnd = in.count();
    in.repeat(
        () -> {
          int other = in.below(Topology.MAX_SITES);
          soleStart[other] = in.count();
          soleEnd[other] = in.count();
        });
  }
}
