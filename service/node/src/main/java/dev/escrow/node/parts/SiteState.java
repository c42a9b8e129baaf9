package dev.escrow.node.parts;

/** What a divided site allows all of its parts. See {@link SiteGate}. */
public enum SiteState {
  /** Its data may be an old copy. The parts listen to the other sites, and decide nothing yet. */
  STARTING,
  RUNNING,
  /** Another site has objected to some part, so all are silent and decide nothing. */
  STOPPED
}
