package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * What a follower tells its leader of its machine, so that the fastest get the duties.
 *
 * @param referenceNanos see {@link dev.escrow.host.Loop#referenceNanos}
 * @param ledLately whether it has led in the last few minutes. It may have stopped for a reason
 *     that its speed does not show, such as a slow disk
 */
public record MachineReport(int referenceNanos, boolean ledLately, Condition condition) {
  /** How well a node could bear a duty just now, from best to worst. */
  public enum Condition {
    FIT,
    /** It is still compiling its code or loading its filters. */
    COLD,
    SLOW_DISK,
    /** Its loop keeps waiting for a processor that something else has taken. */
    STARVED;

    private static final Condition[] ALL = values();
  }

  public static final MachineReport UNKNOWN = new MachineReport(0, false, Condition.FIT);

  public boolean isMeasured() {
    return referenceNanos > 0;
  }

  /** It goes with every acknowledgement, so its last two fields share a byte. */
  public void write(Encoder out) {
    out.count(referenceNanos).count(2L * condition.ordinal() + (ledLately ? 1 : 0));
  }

  public static MachineReport read(Decoder in) {
    int referenceNanos = in.below(Integer.MAX_VALUE);
    int packed = in.below(2 * Condition.ALL.length);
    return new MachineReport(referenceNanos, packed % 2 == 1, Condition.ALL[packed / 2]);
  }
}
