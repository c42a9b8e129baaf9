package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/** How long before a message its sender made a payment, as far as that site's clock can tell. */
record Age(long leastSeconds, long mostSeconds) {
  /** Longer than any ledger's clock runs. */
  static final long UNBOUNDED = 1L << 32;

  void encode(Encoder out) {
    out.count(leastSeconds).count(mostSeconds);
  }

  static Age decode(Decoder in) {
    return new Age(in.count(), in.count());
  }
}
