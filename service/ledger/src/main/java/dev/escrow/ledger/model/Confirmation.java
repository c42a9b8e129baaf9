package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * What the leader has found out about the caller of a stale redemption that is parked.
 *
 * @param ageMillis if the caller still waits, the redemption's new {@link Request.Redeem#ageMillis}
 */
public record Confirmation(long ticket, boolean waiting, long ageMillis) {
  public void encode(Encoder out) {
    out.count(ticket).flag(waiting).count(ageMillis);
  }

  public static Confirmation decode(Decoder in) {
    return new Confirmation(in.count(), in.flag(), in.count());
  }
}
