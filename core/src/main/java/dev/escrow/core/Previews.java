package dev.escrow.core;

import dev.escrow.core.Message.Clock;
import dev.escrow.core.Message.Dated;
import dev.escrow.core.Message.Payment;
import dev.escrow.core.Message.Preview;
import dev.escrow.core.Message.Previewed;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shows a steward whose disks are full the payments that wait for it in the bulk lane.
 *
 * <p>It cannot take them until it has forgotten older IDs, and it may not forget those while a
 * waiting payment could repeat one. So it is sent each waiting ID in the urgent lane, and stores
 * nothing but a fresh copy of the few records that match. Then it can forget the rest.
 */
final class Previews {
  /** The records that are shown in one lap of the links. Each holds up to 60 payments. */
  private static final int BATCH = 32;

  private static final class Sweep {
    /** The steward's clock when it asked. */
    final long askedMillis;

    final long end;
    long next;
    Dated date = Dated.NEVER;

    Sweep(long askedMillis, long end, long next) {
      this.askedMillis = askedMillis;
      this.end = end;
      this.next = next;
    }
  }

  private final Site site;
  private final Map<Integer, Sweep> bySteward = new TreeMap<>();

  Previews(Site site) {
    this.site = site;
  }

  void onClock(int steward, Clock clock) {
    if (clock.wantsPreview() && !bySteward.containsKey(steward)) {
      bySteward.put(steward, new Sweep(clock.millis(), site.streams.bulkEnd(steward), 0));
    }
  }

  boolean wantsTicks() {
    return !bySteward.isEmpty();
  }

  void advance() {
    if (!bySteward.isEmpty() && site.congestion.lapIsOver()) {
      bySteward.entrySet().removeIf(entry -> showMore(entry.getKey(), entry.getValue()));
    }
  }

  /** Tells whether the sweep is over. A steward that is out of reach will ask again. */
  private boolean showMore(int steward, Sweep sweep) {
    if ((site.uncutSites() >> steward & 1) == 0) {
      return true;
    }
    Outbox outbox = site.streams.outbox(steward, Lane.BULK);
    sweep.next = Math.max(sweep.next, outbox.start());
    for (long end = Math.min(sweep.end, sweep.next + BATCH); sweep.next < end; sweep.next++) {
      MessageCodec.skim(
          outbox.frame(sweep.next, 0).records().getFirst(),
          message -> {
            if (message instanceof Dated date) {
              sweep.date = date;
            } else if (message instanceof Payment payment) {
              site.send(steward, new Preview(payment.id(), sweep.date));
            }
          });
    }
    if (sweep.next < sweep.end) {
      return false;
    }
    site.send(steward, new Previewed(sweep.askedMillis));
    return true;
  }

  void save(Encoder out) {
    out.all(
        bySteward.entrySet(),
        entry -> {
          Sweep sweep = entry.getValue();
          out.count(entry.getKey()).count(sweep.askedMillis).count(sweep.end).count(sweep.next);
          sweep.date.encode(out);
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          int steward = in.below(Topology.MAX_SITES);
          Sweep sweep = new Sweep(in.count(), in.count(), in.count());
          sweep.date = Dated.decode(in);
          bySteward.put(steward, sweep);
        });
  }
}
