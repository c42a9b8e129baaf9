package dev.escrow.ledger.model;

import static dev.escrow.ledger.model.RequestCodec.ALL_FLAGS;
import static dev.escrow.ledger.model.RequestCodec.KEYLESS;
import static dev.escrow.ledger.model.RequestCodec.MINTED;
import static dev.escrow.ledger.model.RequestCodec.ONE_UNIT;
import static dev.escrow.ledger.model.RequestCodec.PLAIN;
import static dev.escrow.ledger.model.RequestCodec.REPEATED_ACCOUNT;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one entry, as {@link RequestCodec} wrote them. A <em>plain</em> one is a
 * redemption that was neither forwarded nor copied. Those lie in columns, with their labels left in
 * the entry's bytes, and become a {@link Request} only for whoever asks {@link #get} for one.
 */
public final class FlatRequests extends AbstractList<Request> {
  // A plain redemption's words.
  private static final int UNITS = 0;
  private static final int AGE_MILLIS = 1;

  /** The label's length in the upper half, and in the lower its start or that one's complement. */
  private static final int LABEL = 2;

  private static final int MINTED_FOR = 3;
  private static final int MINTED_MILLIS = 4;
  private static final int WORDS = 5;

  private final byte[] bytes;
  private final int start;
  private final int end;

  // Both are null for a request that is not plain.
  private final Key[] accounts;
  private final Key[] ids;

  private final long[] words;
  private final @Nullable Request[] made;
  private final List<Request> others = new ArrayList<>();

  /** The labels that the entry has in two parts. Their starts are kept as complements. */
  private byte[] joinedLabels = {};

  private int joinedBytes;
  private long lastMintedMillis;

  FlatRequests(Decoder in, RequestCodec.@Nullable Keys keys) {
    bytes = in.array();
    start = in.position();
    int size = in.below(bytes.length - start);
    accounts = new Key[size];
    ids = new Key[size];
    words = new long[WORDS * size];
    made = new Request[size];
    for (int i = 0; i < size; i++) {
      int flags = in.below(keys == null ? KEYLESS : ALL_FLAGS + 1);
      if ((flags & PLAIN) == 0) {
        Request other = Request.decode(in);
        made[i] = other;
        others.add(other);
      } else {
        if ((flags & KEYLESS) == 0) {
          readKeysAndLabel(i, flags, in);
        } else {
          readKeylessLabel(i, flags, in, keys);
        }
        readRest(i, flags, in);
      }
    }
    end = in.position();
  }

  private void readKeylessLabel(int i, int flags, Decoder in, RequestCodec.@Nullable Keys keys) {
    if (keys == null || (flags & REPEATED_ACCOUNT) != 0) {
      throw new MalformedException("a redemption lacks its keys");
    }
    int labelStart = in.skipBlob();
    setLabel(i, labelStart, in.position() - labelStart);
    var label = new Decoder(bytes, labelStart);
    accounts[i] = keys.account(i, label);
    ids[i] = keys.redemption(i, accounts[i], label);
  }

  private void readKeysAndLabel(int i, int flags, Decoder in) {
    if ((flags & REPEATED_ACCOUNT) == 0) {
      accounts[i] = Key.decode(in);
      int labelStart = in.skipBlob();
      setLabel(i, labelStart, in.position() - labelStart);
    } else {
      int earlier = i - 1 - in.below(i);
      if (!isPlain(earlier)) {
        throw new MalformedException("a redemption refers to another kind of request");
      }
      accounts[i] = accounts[earlier];
      readLabelAfter(earlier, i, in);
    }
    ids[i] = new Key(in.word(), in.checksum());
  }

  private void readRest(int i, int flags, Decoder in) {
    int at = WORDS * i;
    words[at + MINTED_FOR] = RequestId.OWN;
    if ((flags & MINTED) != 0) {
      words[at + MINTED_FOR] = in.below(Topology.MAX_SITES);
      lastMintedMillis += in.anySigned();
      if (lastMintedMillis < 0) {
        throw new MalformedException("an ID that was minted before 1970");
      }
      words[at + MINTED_MILLIS] = lastMintedMillis;
    }
    words[at + UNITS] = (flags & ONE_UNIT) != 0 ? 1 : Units.decodePositive(in);
    words[at + AGE_MILLIS] = in.count();
  }

  private void readLabelAfter(int earlier, int i, Decoder in) {
    int shared = in.below(labelLength(earlier) + 1);
    int restStart = in.skipBlob();
    int length = shared + in.position() - restStart;
    if (joinedBytes + length > joinedLabels.length) {
      // As if the later requests had such labels as often as the earlier ones.
      long expected = (long) (joinedBytes + length) * size() / (i + 1);
      joinedLabels = Arrays.copyOf(joinedLabels, Math.toIntExact(expected + expected / 2));
    }
    System.arraycopy(labelArray(earlier), labelStart(earlier), joinedLabels, joinedBytes, shared);
    System.arraycopy(bytes, restStart, joinedLabels, joinedBytes + shared, length - shared);
    setLabel(i, ~joinedBytes, length);
    joinedBytes += length;
  }

  private void setLabel(int i, int place, int length) {
    words[WORDS * i + LABEL] = (long) length << Integer.SIZE | Integer.toUnsignedLong(place);
  }

  /** The requests of the list, less any that it is known to hold as plain redemptions. */
  public static List<Request> unusualOf(List<Request> requests) {
    return requests instanceof FlatRequests flat ? flat.others : requests;
  }

  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public Request get(int i) {
    Request request = made[i];
    if (request == null) {
      Label label = Label.copyOf(labelArray(i), labelStart(i), labelLength(i));
      var id = new RequestId(ids[i], mintedFor(i), mintedMillis(i), label);
      request = new Request.Redeem(accounts[i], id, units(i), false, ageMillis(i), 0);
      made[i] = request;
    }
    return request;
  }

  /** The methods below are only for the positions at which this holds. */
  public boolean isPlain(int i) {
    return ids[i] != null;
  }

  public Key account(int i) {
    return accounts[i];
  }

  public Key id(int i) {
    return ids[i];
  }

  public long units(int i) {
    return words[WORDS * i + UNITS];
  }

  public long ageMillis(int i) {
    return words[WORDS * i + AGE_MILLIS];
  }

  public boolean isMinted(int i) {
    return mintedFor(i) != RequestId.OWN;
  }

  public int mintedFor(int i) {
    return (int) words[WORDS * i + MINTED_FOR];
  }

  public long mintedMillis(int i) {
    return words[WORDS * i + MINTED_MILLIS];
  }

  /** Writes what {@link Label#encode} would. */
  public void encodeLabel(int i, Encoder out) {
    out.blob(labelArray(i), labelStart(i), labelLength(i));
  }

  private byte[] labelArray(int i) {
    return (int) words[WORDS * i + LABEL] < 0 ? joinedLabels : bytes;
  }

  private int labelStart(int i) {
    int place = (int) words[WORDS * i + LABEL];
    return place < 0 ? ~place : place;
  }

  private int labelLength(int i) {
    return (int) (words[WORDS * i + LABEL] >>> Integer.SIZE);
  }

  /** Writes the bytes that it was read from. */
  void encode(Encoder out) {
    out.raw(bytes, start, end - start);
  }
}
