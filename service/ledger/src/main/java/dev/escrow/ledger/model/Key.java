package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.proto.KeyProto;

/**
 * A keyed 128-bit fingerprint that stands for an account or a request. Its bits are uniform, and
 * callers cannot steer them.
 */
public record Key(long high, long low) {
  /** So many leading bits of a request ID decide which nodes look it up. */
  public static final int PREFIX_BITS = 16;

  public void encode(Encoder out) {
    out.word(high).word(low);
  }

  public static Key decode(Decoder in) {
    return new Key(in.word(), in.word());
  }

  public KeyProto toProto() {
    return KeyProto.newBuilder().setHigh(high).setLow(low).build();
  }

  public static Key of(KeyProto proto) {
    return new Key(proto.getHigh(), proto.getLow());
  }

  /** The same in 96 bits. */
  public Key shortened() {
    return new Key(high, (int) low);
  }

  @Override
  public int hashCode() {
    return (int) low;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key that && high == that.high && low == that.low;
  }
}
