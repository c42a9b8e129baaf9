package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the requests of one entry. A large site copies each of these bytes to up to 60 nodes, so
 * a plain redemption leaves out what an earlier one for its account has said: the account's key,
 * and the start of its label. Each request begins with a byte of flags.
 */
public final class RequestCodec {
  /** Without this flag there is no other, and the result of {@link Request#encode} follows. */
  static final int PLAIN = 1;

  /** The distance back to a request for the same account takes the place of its key. */
  static final int REPEATED_ACCOUNT = 2;

  static final int MINTED = 4;
  static final int ONE_UNIT = 8;

  /** The account's key and the ID's are left out, and come from the {@link Keys}. Version 14. */
  static final int KEYLESS = 16;

  static final int ALL_FLAGS = PLAIN | REPEATED_ACCOUNT | MINTED | ONE_UNIT | KEYLESS;

  /** Gives the keys that an entry leaves out. Each method may read the next text of the label. */
  public interface Keys {
    /**
     * @param place the redemption's, among the entry's requests
     */
    Key account(int place, Decoder label);

    Key redemption(int place, Key account, Decoder label);
  }

  private RequestCodec() {}

  public static void encode(List<Request> requests, Encoder out) {
    if (requests instanceof FlatRequests flat) {
      flat.encode(out);
    } else {
      requests.forEach(new RequestWriter(requests.size(), out)::add);
    }
  }

  public static FlatRequests decode(Decoder in) {
    return decode(in, null);
  }

  /**
   * @param keys may be null if no request is keyless
   */
  public static FlatRequests decode(Decoder in, @Nullable Keys keys) {
    return new FlatRequests(in, keys);
  }
}
