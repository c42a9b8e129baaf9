package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The minted IDs that a site accepted while its clock may have been hours ahead. Their records are
 * forgotten long before the true time reaches them, and fresh IDs could then not be told from them.
 * So they wait in a spool, and are remembered again just before that time.
 */
final class EarlyIds {
  /** These cover four retention periods of a wrong clock. Of any more, only the times are kept. */
  private static final int MAX_BATCHES = 4 * Clocks.STEPS_PER_RETENTION;

  private static final int RESTORED_PER_ENTRY = 2_000;

  interface Rememberer {
    void remember(RequestId id, long units, int chargedAt);
  }

  /** Some consecutive IDs of the spool, with the bounds of their minted times. */
  private static final class Batch {
    final long oldestMillis;
    final long newestMillis;
    final long end;
    long next;

    Batch(long oldestMillis, long newestMillis, long next, long end) {
      this.oldestMillis = oldestMillis;
      this.newestMillis = newestMillis;
      this.next = next;
      this.end = end;
    }
  }

  private final Shelf.Spool spool;
  private final Spans forgottenMillis;
  private final List<Batch> batches = new ArrayList<>();

  /** The IDs from here on still have their records. */
  private long recorded;

  /**
   * @param forgottenMillis it takes the times of the IDs that are given up
   */
  EarlyIds(Shelf.Spool spool, Spans forgottenMillis) {
    this.spool = spool;
    this.forgottenMillis = forgottenMillis;
  }

  void add(RequestId id, long units, int chargedAt) {
    var out = new Encoder();
    id.encode(out);
    spool.append(out.count(units).count(chargedAt).take());
  }

  long end() {
    return spool.end();
  }

  /** The records of some minted IDs have ended. Either all of them are here, or none. */
  void onEnded(long oldestMillis, long newestMillis, long end) {
    if (end > recorded && batches.size() < MAX_BATCHES) {
      batches.add(new Batch(oldestMillis, newestMillis, recorded, end));
    } else {
      forgottenMillis.add(oldestMillis, newestMillis);
    }
    recorded = Math.max(recorded, end);
    trim();
  }

  /** Whether an ID of that time may be one that waits here. */
  boolean mayHold(long mintedMillis) {
    for (Batch batch : batches) {
      if (batch.oldestMillis <= mintedMillis && mintedMillis <= batch.newestMillis) {
        return true;
      }
    }
    return false;
  }

  /** Keeps nothing but the times of the IDs that were minted by then. */
  void giveUpUntil(long mintedMillis) {
    for (Iterator<Batch> each = batches.iterator(); each.hasNext(); ) {
      Batch batch = each.next();
      if (batch.newestMillis <= mintedMillis) {
        forgottenMillis.add(batch.oldestMillis, batch.newestMillis);
        each.remove();
        trim();
      }
    }
  }

  /** The same for all, including those that still have their records. */
  void giveUp() {
    giveUpUntil(Long.MAX_VALUE);
    recorded = spool.end();
    trim();
  }

  boolean areDueBy(long mintedMillis) {
    return !batches.isEmpty() && batches.stream().anyMatch(b -> b.oldestMillis <= mintedMillis);
  }

  /** Hands back one entry's share of the batches that begin by then. */
  void restore(long mintedMillis, Rememberer rememberer) {
    int left = RESTORED_PER_ENTRY;
    for (Batch batch : batches) {
      for (; left > 0 && batch.oldestMillis <= mintedMillis && batch.next < batch.end; left--) {
        var in = new Decoder(spool.read(batch.next++));
        rememberer.remember(RequestId.decode(in), in.count(), (int) in.count());
      }
    }
    batches.removeIf(batch -> batch.next == batch.end);
    trim();
  }

  private void trim() {
    long needed = batches.isEmpty() ? recorded : batches.getFirst().next;
    if (needed > spool.start()) {
      spool.trim(needed);
    }
  }

  void save(Encoder out) {
    out.count(recorded);
    out.all(
        batches, b -> out.count(b.oldestMillis).count(b.newestMillis).count(b.next).count(b.end));
  }

  void load(Decoder in) {
    recorded = in.count();
    batches.addAll(in.all(() -> new Batch(in.count(), in.count(), in.count(), in.count())));
  }
}
