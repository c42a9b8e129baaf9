package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;

/**
 * The version of the ledger's and the placement's decisions. Each replica works them out for
 * itself, so one that followed other rules would drift from its site unnoticed. Every entry,
 * checkpoint and packet between sites therefore begins with the rules that it was written under.
 */
public final class ProtocolVersion {
  /** Raise it with any change to what this module decides, sends or saves. */
  public static final int VERSION = 11;

  private ProtocolVersion() {}

  public static Encoder stamp(Encoder out) {
    return out.tag(VERSION);
  }

  /** Reads the stamp, and refuses what this release could misread. */
  public static void check(Decoder in, String what) {
    int version = in.tag();
    if (version != VERSION) {
      throw new UnknownException(
          "%s follows version %d of the ledger's rules, and this release knows only version %d;"
                  .formatted(what, version, VERSION)
              + " run a release that knows both");
    }
  }

  /** It is no {@link MalformedException}, since a checkpoint that causes it is not damaged. */
  public static final class UnknownException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownException(String message) {
      super(message);
    }
  }
}
