package dev.escrow.node;

import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The attempts that a leader has just passed on, to its log or to another site. By these its
 * successor knows one that only waited through the handover, and so has no first copy to replay.
 */
final class LastPassedOn {
  /** Longer than a handover keeps calls waiting. */
  private static final long KEEP_NANOS = Millis.toNanos(30);

  private record Batch(List<Attempt> attempts, long nanos) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long completeSinceNanos;

  private Set<Long> inherited = Set.of();
  private OptionalLong inheritedSinceNanos = OptionalLong.empty();

  LastPassedOn(long nowNanos) {
    completeSinceNanos = nowNanos;
  }

  void add(List<Attempt> attempts, long nowNanos) {
    batches.add(new Batch(attempts, nowNanos));
    while (nowNanos - batches.getFirst().nanos > KEEP_NANOS) {
      completeSinceNanos = batches.removeFirst().nanos;
    }
  }

  /** Whether an attempt that was sent to an earlier leader surely went no further. */
  boolean wentNowhere(Attempt resent) {
    return inheritedSinceNanos.isPresent()
        && resent.firstSentNanos.getAsLong() - inheritedSinceNanos.getAsLong() > 0
        && !inherited.contains(resent.number);
  }

  void brief(Encoder out, long nowNanos) {
    List<Attempt> all = batches.stream().flatMap(batch -> batch.attempts.stream()).toList();
    out.signed(completeSinceNanos - nowNanos).all(all, attempt -> out.count(attempt.number));
  }

  void takeBriefing(Briefing briefing) {
    inheritedSinceNanos = OptionalLong.of(briefing.time());
    inherited = new HashSet<>(briefing.in().all(briefing.in()::count));
  }
}
