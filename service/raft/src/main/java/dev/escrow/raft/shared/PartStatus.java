package dev.escrow.raft.shared;

import dev.escrow.raft.model.StateMachine;

/**
 * What a part tells its node's {@link SharedLog} at every tick.
 *
 * @param readIndex how far its machine has applied the log
 * @param readBytes the weight of all the steps that this run has applied
 * @param savedIndex see {@link Holding}
 * @param neededAfter where its checkpoint lies, confirmed or not
 * @param isCaughtUp whether this run has once reached the end of the log
 */
record PartStatus(
    long run,
    long readIndex,
    long readBytes,
    long savedIndex,
    long neededAfter,
    boolean isCaughtUp,
    boolean volunteers,
    boolean leads,
    Burden burden) {
  static final PartStatus UNKNOWN = new PartStatus(0, 0, 0, 0, 0, false, false, false, Burden.NONE);

  /** What the part's {@link StateMachine} says of itself. */
  record Burden(
      long imageBytes,
      long promisedBytes,
      boolean congested,
      boolean cannotWaitForSpace,
      boolean isCold,
      boolean hasOtherDuty) {
    static final Burden NONE = new Burden(0, 0, false, false, false, false);

    static Burden of(StateMachine machine, long imageBytes) {
      return new Burden(
          imageBytes,
          machine.promisedBytes(),
          machine.congested(),
          machine.cannotWaitForSpace(),
          machine.isCold(),
          machine.hasOtherDuty());
    }
  }
}
