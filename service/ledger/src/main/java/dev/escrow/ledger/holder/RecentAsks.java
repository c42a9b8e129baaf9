package dev.escrow.ledger.holder;

import dev.escrow.ledger.proto.AsksProto.Recent;
import java.util.ArrayDeque;
import java.util.List;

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

  List<Recent> toProto() {
    return batches.stream()
        .map(batch -> Recent.newBuilder().setEndMillis(batch.endMillis).setAsks(batch.asks).build())
        .toList();
  }

  void load(List<Recent> saved) {
    saved.forEach(batch -> batches.add(new Batch(batch.getEndMillis(), batch.getAsks())));
  }
}
