package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;

/** Counts the asks that a site has lately made for one account. */
final class RecentAsks {
  private static final long GRAIN_MILLIS = 50;

  private static final class Batch {
    final long endMillis;
    long asks;

    Batch(long endMillis, long asks) {
      this.endMillis = endMillis;
      this.asks = asks;
    }
  }

  private final ArrayDeque<Batch> batches = new ArrayDeque<>(2);

  /** Forgets those from before that time. */
  void add(long nowMillis, long keptSinceMillis) {
    while (!batches.isEmpty() && batches.getFirst().endMillis < keptSinceMillis) {
      batches.removeFirst();
    }
    if (batches.isEmpty() || batches.getLast().endMillis < nowMillis) {
      batches.add(new Batch(nowMillis + GRAIN_MILLIS, 0));
    }
    batches.getLast().asks++;
  }

  /** It may include some that are a little older. */
  long since(long millis) {
    long asks = 0;
    for (Batch batch : batches) {
      asks += batch.endMillis < millis ? 0 : batch.asks;
    }
    return asks;
  }

  void save(Encoder out) {
    out.all(batches, batch -> out.count(batch.endMillis).count(batch.asks));
  }

  void load(Decoder in) {
    in.repeat(() -> batches.add(new Batch(in.count(), in.count())));
  }
}
