package dev.escrow.ledger.model;

import dev.escrow.base.MalformedException;

/**
 * The one version of all that nodes must agree on: the ledger's rules, the messages between nodes
 * and the files on their disks. A release knows a range of versions, and keeps to the one that its
 * cluster is at. docs/releasing.md says how to add one.
 */
public final class ProtocolVersion {
  /** The version of release 1.0. */
  public static final int FIRST = 11;

  /** The version after that of release 1.0, which CHANGELOG.md describes. */
  public static final int SECOND = 12;

  /** The version of release 1.1. */
  public static final int THIRD = 13;

  /** The version after that, which no release has yet. */
  public static final int FOURTH = 14;

  /** The oldest version that this release can run. */
  public static final int OLDEST = 11;

  /** Raise it with the first change since the last release to what nodes decide, send or save. */
  public static final int NEWEST = 14;

  private ProtocolVersion() {}

  public static boolean isKnown(int version) {
    return OLDEST <= version && version <= NEWEST;
  }

  /** A range of versions, for a message to an operator. */
  public static String inWords(int oldest, int newest) {
    return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
  }

  /** Returns the version, unless this release could misread what follows it. */
  public static int check(int version, String what) {
    if (!isKnown(version)) {
      throw new UnknownException(what, version);
    }
    return version;
  }

  /** It is no {@link MalformedException}, since a checkpoint that causes it is not damaged. */
  public static final class UnknownException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnknownException(String what, int version) {
      super(
          "%s follows version %d of the protocol, and this release knows only %s; run a release that knows both"
              .formatted(what, version, inWords(OLDEST, NEWEST)));
    }
  }
}
