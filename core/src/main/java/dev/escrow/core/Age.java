package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * How long before a message its sender made a payment, as far as that site's clock can tell.
 *
 * @param payersSecond the payer's own clock then showed at least this, which no lost time can blur
 */
record Age(long leastSeconds, long mostSeconds, long payersSecond) {
  /** Longer than any ledger's clock runs. */
  static final long UNBOUNDED = 1L << 32;

  Age(long leastSeconds, long mostSeconds) {
    this(leastSeconds, mostSeconds, 0);
  }

  void encode(Encoder out) {
    out.count(leastSeconds).count(mostSeconds).count(payersSecond);
  }

  static Age decode(Decoder in) {
    return new Age(in.count(), in.count(), in.count());
  }
}
