package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.ledger.dedup.IndexInput;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where this site's streams ended at moments of the last 16 s. Every node keeps them, so that a new
 * leader can send the latest charges to a site whose cursors it does not know.
 */
final class RecentEnds {
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_SAMPLES = 64;

  private record Sample(long nanos, List<Long> endBySlot) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void note(IndexInput input, long nowNanos) {
    if (samples.isEmpty() || nowNanos - samples.getLast().nanos >= SPACING_NANOS) {
      List<Long> ends =
          IntStream.range(0, input.topology().slots()).mapToObj(input.ownStreams()::end).toList();
      samples.add(new Sample(nowNanos, ends));
      if (samples.size() > MAX_SAMPLES) {
        samples.removeFirst();
      }
    }
  }

  /** The stream's end at that moment or a little before, or else the earliest that is known. */
  long at(int slot, long nanos) {
    return samples.reversed().stream()
        .filter(sample -> nanos - sample.nanos >= 0)
        .findFirst()
        .orElse(samples.getFirst())
        .endBySlot
        .get(slot);
  }
}
