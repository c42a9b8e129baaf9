package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.state.RunningDigest;

/**
 * A hash of what a ledger has done, as of the end of one round. Replicas that are right have equal
 * digests for the same round. See {@link RunningDigest}.
 */
public record Digest(long round, long hash) {
  public void encode(Encoder out) {
    out.count(round).word(hash);
  }

  public static Digest decode(Decoder in) {
    return new Digest(in.count(), in.word());
  }

  /** This replica has diverged from a majority of its site. Its node must halt. */
  public static final class MismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MismatchException(Digest own, Digest agreed) {
      super(
          ("this node's state differs from that of a majority of its site: its digest of round %d is %016x, and theirs is %016x."
                  + " Keep its data folder for a bug report, and check the machine's memory. Only while the rest of its site serves, start it on an empty folder")
              .formatted(agreed.round, own.hash, agreed.hash));
    }
  }
}
