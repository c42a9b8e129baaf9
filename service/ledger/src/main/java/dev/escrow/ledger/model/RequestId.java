package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * A request's identity: the fingerprint of its account, kind and ID.
 *
 * @param mintedFor the site that a minted ID names, or {@link #OWN} for a caller's own
 * @param label what the feed shows of the request
 */
public record RequestId(Key key, int mintedFor, long mintedMillis, Label label) {
  public static final int OWN = -1;

  public RequestId(Key key, int mintedFor, long mintedMillis) {
    this(key, mintedFor, mintedMillis, Label.NONE);
  }

  public static RequestId own(Key key) {
    return new RequestId(key, OWN, 0);
  }

  /**
   * The identity of the hold that is made under this redemption's ID. The two keys differ in their
   * last bit, so that they lie in the same range of any index.
   */
  public RequestId ofHold() {
    return new RequestId(holdKeyOf(key), mintedFor, mintedMillis, label);
  }

  /** The inverse of {@link #ofHold}. */
  public RequestId ofRedemption() {
    return ofHold();
  }

  public static Key holdKeyOf(Key key) {
    return new Key(key.high(), key.low() ^ 1);
  }

  public boolean minted() {
    return mintedFor != OWN;
  }

  void encode(Encoder out) {
    key.encode(out);
    out.count(mintedFor + 1L);
    if (minted()) {
      out.count(mintedMillis);
    }
    label.encode(out);
  }

  static RequestId decode(Decoder in) {
    Key key = Key.decode(in);
    int site = in.below(Topology.MAX_SITES + 1) - 1;
    return new RequestId(key, site, site == OWN ? 0 : in.count(), Label.decode(in));
  }
}
