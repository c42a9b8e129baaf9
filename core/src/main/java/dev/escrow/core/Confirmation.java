package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * What the leader has found out about the caller of a stale redemption that is parked.
 *
 * @param ageMillis if the caller still waits, the redemption's new {@link Request.Redeem#ageMillis}
 */
public record Confirmation(long ticket, boolean waiting, long ageMillis) {
  void encode(Encoder out) {
    out.count(ticket).flag(waiting).count(ageMillis);
  }

  static Confirmation decode(Decoder in) {
    return new Confirmation(in.count(), in.flag(), in.count());
  }
}
