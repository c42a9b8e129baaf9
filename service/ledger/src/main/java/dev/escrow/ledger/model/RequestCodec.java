package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Request.Redeem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the requests of one entry. A large site copies each of these bytes to up to 60 nodes, so
 * a plain redemption leaves out what an earlier one for its account has said: the account's key,
 * and the start of its label. Each request begins with a byte of flags.
 */
public final class RequestCodec {
  /** Without this flag there is no other, and the result of {@link Request#encode} follows. */
  private static final int PLAIN = 1;

  /** The distance back to a request for the same account takes the place of its key. */
  private static final int REPEATED_ACCOUNT = 2;

  private static final int MINTED = 4;
  private static final int ONE_UNIT = 8;
  private static final int ALL_FLAGS = PLAIN | REPEATED_ACCOUNT | MINTED | ONE_UNIT;

  private RequestCodec() {}

  public static void encode(List<Request> requests, Encoder out) {
    out.count(requests.size());
    // By a hash of the account, one more than the place of its latest plain redemption.
    int[] latest = new int[4 * Integer.highestOneBit(requests.size())];
    long mintedMillis = 0;
    for (int i = 0; i < requests.size(); i++) {
      if (requests.get(i) instanceof Redeem redeem && isPlain(redeem)) {
        int bucket = redeem.account().hashCode() & (latest.length - 1);
        int place = latest[bucket] - 1;
        latest[bucket] = i + 1;
        Redeem earlier = place < 0 ? null : (Redeem) requests.get(place);
        boolean repeats = earlier != null && earlier.account().equals(redeem.account());
        encodePlain(redeem, repeats ? earlier : null, i - place, mintedMillis, out);
        mintedMillis = redeem.id().minted() ? redeem.id().mintedMillis() : mintedMillis;
      } else {
        requests.get(i).encode(out.tag(0));
      }
    }
  }

  private static boolean isPlain(Redeem redeem) {
    long low = redeem.id().key().low();
    return !redeem.isHold()
        && !redeem.forwarded()
        && !redeem.withdrawal()
        && redeem.copy() == 0
        && low == (int) low;
  }

  private static void encodePlain(
      Redeem redeem, @Nullable Redeem earlier, int distance, long lastMintedMillis, Encoder out) {
    RequestId id = redeem.id();
    out.tag(
        PLAIN
            | (earlier != null ? REPEATED_ACCOUNT : 0)
            | (id.minted() ? MINTED : 0)
            | (redeem.units() == 1 ? ONE_UNIT : 0));
    if (earlier == null) {
      redeem.account().encode(out);
      id.label().encode(out);
    } else {
      id.label().encodeAfter(earlier.id().label(), out.count(distance - 1));
    }
    out.word(id.key().high()).checksum((int) id.key().low());
    if (id.minted()) {
      out.count(id.mintedFor()).anySigned(id.mintedMillis() - lastMintedMillis);
    }
    if (redeem.units() != 1) {
      out.count(redeem.units());
    }
    out.count(redeem.ageMillis());
  }

  public static List<Request> decode(Decoder in) {
    List<Request> requests = new ArrayList<>();
    long mintedMillis = 0;
    for (long left = in.count(); left > 0; left--) {
      int flags = in.below(ALL_FLAGS + 1);
      if ((flags & PLAIN) == 0) {
        requests.add(Request.decode(in));
      } else {
        Redeem redeem = decodePlain(flags, requests, mintedMillis, in);
        mintedMillis = redeem.id().minted() ? redeem.id().mintedMillis() : mintedMillis;
        requests.add(redeem);
      }
    }
    return requests;
  }

  private static Redeem decodePlain(
      int flags, List<Request> before, long lastMintedMillis, Decoder in) {
    Key account;
    Label label;
    if ((flags & REPEATED_ACCOUNT) == 0) {
      account = Key.decode(in);
      label = Label.decode(in);
    } else if (before.get(before.size() - 1 - in.below(before.size())) instanceof Redeem earlier) {
      account = earlier.account();
      label = Label.decodeAfter(earlier.id().label(), in);
    } else {
      throw new MalformedException("a redemption refers to another kind of request");
    }
    var key = new Key(in.word(), in.checksum());
    boolean minted = (flags & MINTED) != 0;
    int mintedFor = minted ? in.below(Topology.MAX_SITES) : RequestId.OWN;
    long mintedMillis = minted ? lastMintedMillis + in.anySigned() : 0;
    if (mintedMillis < 0) {
      throw new MalformedException("an ID that was minted before 1970");
    }
    long units = (flags & ONE_UNIT) != 0 ? 1 : Units.decodePositive(in);
    var id = new RequestId(key, mintedFor, mintedMillis, label);
    return new Redeem(account, id, units, /* forwarded= */ false, in.count(), /* copy= */ 0);
  }
}
