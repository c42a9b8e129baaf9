package dev.escrow.ledger.model;

import static dev.escrow.ledger.model.RequestCodec.KEYLESS;
import static dev.escrow.ledger.model.RequestCodec.MINTED;
import static dev.escrow.ledger.model.RequestCodec.ONE_UNIT;
import static dev.escrow.ledger.model.RequestCodec.PLAIN;
import static dev.escrow.ledger.model.RequestCodec.REPEATED_ACCOUNT;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.Arrays;

/** Writes the requests of one entry, in the form that {@link RequestCodec} describes. */
public final class RequestWriter {
  /**
   * A node judges the growth of its disk by its log, so no request may be far shorter than its
   * event in the feed.
   */
  private static final int MOST_SHARED_LABEL_BYTES = 20;

  /** For the same reason, a shorter label than this keeps its keys. */
  private static final int LEAST_KEYLESS_LABEL_BYTES = 14;

  private final Encoder out;
  private final boolean omitsKeys;

  /** Those that have come as objects. */
  private final PlainRedemptions singles = new PlainRedemptions(0);

  /** By a hash of the account, one more than the place of its latest plain redemption. */
  private final int[] latest;

  // By place, where each plain redemption lies.
  private final PlainRedemptions[] sources;
  private final int[] indexes;

  private int place;
  private long mintedMillis;

  /** Exactly so many requests must then be added. */
  public RequestWriter(int count, Encoder out) {
    this(count, out, /* omitsKeys= */ false);
  }

  /**
   * @param omitsKeys whether to leave out those that a reader can make from a batch's labels
   */
  public RequestWriter(int count, Encoder out, boolean omitsKeys) {
    this.omitsKeys = omitsKeys;
    this.out = out.count(count);
    latest = new int[4 * Integer.highestOneBit(count)];
    sources = new PlainRedemptions[count];
    indexes = new int[count];
  }

  public void add(Request request) {
    if (PlainRedemptions.canHold(request)) {
      singles.add((Request.Redeem) request);
      add(singles, singles.size() - 1, request.ageMillis(), /* mayOmitKeys= */ false);
    } else {
      request.encode(out.tag(0));
      place++;
    }
  }

  /** Adds one of a batch, whose keys are the fingerprints of the names in its label. */
  public void add(PlainRedemptions source, int i, long ageMillis) {
    add(source, i, ageMillis, omitsKeys);
  }

  private void add(PlainRedemptions source, int i, long ageMillis, boolean mayOmitKeys) {
    int earlier = takeLatestPlace(source, i);
    int start = source.labelStart(i);
    boolean keyless =
        mayOmitKeys && earlier < 0 && source.labelEnd(i) - start >= LEAST_KEYLESS_LABEL_BYTES;
    boolean minted = source.isMinted(i);
    long units = source.units(i);
    out.tag(
        PLAIN
            | (earlier >= 0 ? REPEATED_ACCOUNT : 0)
            | (minted ? MINTED : 0)
            | (units == 1 ? ONE_UNIT : 0)
            | (keyless ? KEYLESS : 0));
    if (earlier >= 0) {
      int shared = sharedLabelBytes(source, i, sources[earlier], indexes[earlier]);
      out.count(place - earlier - 1).count(shared);
      start += shared;
    } else if (!keyless) {
      out.word(source.accountHigh(i)).word(source.accountLow(i));
    }
    out.blob(source.labelBytes(), start, source.labelEnd(i) - start);
    if (!keyless) {
      out.word(source.idHigh(i)).checksum(source.idLow(i));
    }
    if (minted) {
      out.count(source.mintedFor(i)).anySigned(source.mintedMillis(i) - mintedMillis);
      mintedMillis = source.mintedMillis(i);
    }
    if (units != 1) {
      out.count(units);
    }
    out.count(ageMillis);
    place++;
  }

  /** Reads back what it has written. It knows the keys that it left out, so it hashes nothing. */
  public FlatRequests take() {
    return RequestCodec.decode(
        new Decoder(out.take()),
        new RequestCodec.Keys() {
          @Override
          public Key account(int at, Decoder label) {
            return sources[at].account(indexes[at]);
          }

          @Override
          public Key redemption(int at, Key account, Decoder label) {
            return sources[at].idKey(indexes[at]);
          }
        });
  }

  /** Returns the place of an earlier redemption from the same account, or -1. */
  private int takeLatestPlace(PlainRedemptions source, int i) {
    int bucket = (int) source.accountLow(i) & (latest.length - 1);
    int earlier = latest[bucket] - 1;
    latest[bucket] = place + 1;
    sources[place] = source;
    indexes[place] = i;
    boolean repeats =
        earlier >= 0
            && sources[earlier].accountLow(indexes[earlier]) == source.accountLow(i)
            && sources[earlier].accountHigh(indexes[earlier]) == source.accountHigh(i);
    return repeats ? earlier : -1;
  }

  private static int sharedLabelBytes(PlainRedemptions a, int i, PlainRedemptions b, int j) {
    int mismatch =
        Arrays.mismatch(
            a.labelBytes(),
            a.labelStart(i),
            a.labelEnd(i),
            b.labelBytes(),
            b.labelStart(j),
            b.labelEnd(j));
    int equalBytes = mismatch < 0 ? a.labelEnd(i) - a.labelStart(i) : mismatch;
    return Math.min(MOST_SHARED_LABEL_BYTES, equalBytes);
  }
}
