package dev.escrow.ledger.ids;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Charge;

/**
 * What redemptions and cancels have done with the minted ID of an open hold. The hold carries this,
 * since it can outlast the ID's record.
 *
 * @param units what the ID was charged, or 0 if it was cancelled
 */
public record IdUse(Kind kind, long units) {
  /** The order is part of the format of holds and their timers. */
  public enum Kind {
    /** The hold was made under version 11, so only the ID's record can tell. */
    UNTRACKED,
    NONE,
    RECORDED,
    /** The ID may have had a record that was forgotten while its hold was untracked. */
    FORGOTTEN
  }

  public static final IdUse UNTRACKED = new IdUse(Kind.UNTRACKED, 0);
  public static final IdUse NONE = new IdUse(Kind.NONE, 0);
  static final IdUse FORGOTTEN = new IdUse(Kind.FORGOTTEN, 0);

  static IdUse of(Charge record) {
    return new IdUse(Kind.RECORDED, record.units());
  }

  public void encode(Encoder out) {
    out.count(kind.ordinal()).count(units);
  }

  public static IdUse decode(Decoder in) {
    return new IdUse(in.oneOf(Kind.values()), in.count());
  }
}
