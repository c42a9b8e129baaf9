package dev.escrow.ledger.context;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestCodec;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a site's log: all that the ledger learns of the world, time included.
 *
 * @param elapsedMillis monotonic time since the previous entry; too little is harmless
 * @param wallMillis the leader's wall clock, used only to judge the age of minted IDs
 * @param wasAway whether this site may have been down long enough for others to act without it
 * @param objections what other sites have said of this one's right to serve
 * @param timing in each leader's first entry and after a change, so that replicas agree even if
 *     their files do not
 * @param disks how much space the site has left
 * @param agreedDigest what a majority of the replicas has as its {@link Ledger#digest}
 * @param departures news for {@link Ledger#departedFrom}, by site
 * @param indexReports what this site's duplicate indexes have found
 * @param confirmations whether the callers of stale redemptions still wait
 * @param feedBytes how much of its feed the site is to keep
 * @param version the {@link ProtocolVersion} that the site accepts: see {@link Upgrade}
 * @param followsLoss whether the site has just gone on from a log that may lack committed entries.
 *     No entry says so before the fourth version
 */
public record Entry(
    long elapsedMillis,
    long wallMillis,
    View view,
    boolean wasAway,
    Objections.News objections,
    Topology.@Nullable Timing timing,
    List<Receipt> receipts,
    List<Frame> frames,
    List<Request> requests,
    Disks disks,
    @Nullable Digest agreedDigest,
    Map<Integer, Long> departures,
    List<IndexReport> indexReports,
    List<Confirmation> confirmations,
    long feedBytes,
    int version,
    boolean followsLoss) {
  /** How often a ledger that wants ticks should get an entry, even an empty one. */
  public static final long TICK_MILLIS = 250;

  /** The {@link #feedBytes} of an entry that trims nothing. */
  public static final long WHOLE_FEED = Long.MAX_VALUE;

  /** It takes the place of the flag {@link #wasAway}, which it implies. */
  private static final int FOLLOWS_LOSS = 2;

  /** The levels of free space that the ledger tells apart. */
  public enum Disks {
    AMPLE,
    /** The site lacks the space to remember more of its callers' IDs. */
    LOW,
    /** It also lacks the space for a larger checkpoint. */
    CRITICAL;

    private static final Disks[] ALL = values();
  }

  /** An entry that follows no loss. */
  public Entry(
      long elapsedMillis,
      long wallMillis,
      View view,
      boolean wasAway,
      Objections.News objections,
      Topology.@Nullable Timing timing,
      List<Receipt> receipts,
      List<Frame> frames,
      List<Request> requests,
      Disks disks,
      @Nullable Digest agreedDigest,
      Map<Integer, Long> departures,
      List<IndexReport> indexReports,
      List<Confirmation> confirmations,
      long feedBytes,
      int version) {
    this(
        elapsedMillis,
        wallMillis,
        view,
        wasAway,
        objections,
        timing,
        receipts,
        frames,
        requests,
        disks,
        agreedDigest,
        departures,
        indexReports,
        confirmations,
        feedBytes,
        version,
        false);
  }

  /** An entry that has no confirmations, leaves the feed whole and accepts no new version. */
  public Entry(
      long elapsedMillis,
      long wallMillis,
      View view,
      boolean wasAway,
      Objections.News objections,
      Topology.@Nullable Timing timing,
      List<Receipt> receipts,
      List<Frame> frames,
      List<Request> requests,
      Disks disks,
      @Nullable Digest agreedDigest,
      Map<Integer, Long> departures,
      List<IndexReport> indexReports) {
    this(
        elapsedMillis,
        wallMillis,
        view,
        wasAway,
        objections,
        timing,
        receipts,
        frames,
        requests,
        disks,
        agreedDigest,
        departures,
        indexReports,
        List.of(),
        WHOLE_FEED,
        ProtocolVersion.OLDEST);
  }

  /**
   * An entry that says nothing of the replicas' disks and digests, or of departures or the indexes.
   */
  public Entry(
      long elapsedMillis,
      long wallMillis,
      View view,
      boolean wasAway,
      Objections.News objections,
      Topology.@Nullable Timing timing,
      List<Receipt> receipts,
      List<Frame> frames,
      List<Request> requests) {
    this(
        elapsedMillis,
        wallMillis,
        view,
        wasAway,
        objections,
        timing,
        receipts,
        frames,
        requests,
        Disks.AMPLE,
        null,
        Map.of(),
        List.of());
  }

  public boolean disksFull() {
    return disks != Disks.AMPLE;
  }

  public Encoder encode(Encoder out) {
    view.encode(out.tag(version).count(elapsedMillis).signed(wallMillis));
    objections.encode(followsLoss ? out.tag(FOLLOWS_LOSS) : out.flag(wasAway)).flag(timing != null);
    if (timing != null) {
      timing.encode(out);
    }
    out.all(receipts, receipt -> receipt.encode(out)).all(frames, frame -> frame.encode(out));
    RequestCodec.encode(requests, out);
    out.count(disks.ordinal()).flag(agreedDigest != null);
    if (agreedDigest != null) {
      agreedDigest.encode(out);
    }
    out.all(departures.entrySet(), news -> out.count(news.getKey()).bits(news.getValue()));
    out.all(indexReports, report -> report.encode(out));
    return out.all(confirmations, confirmation -> confirmation.encode(out)).count(feedBytes);
  }

  /** Reads no more of an entry than its time. */
  public static long wallMillisOf(Decoder in) {
    ProtocolVersion.check(in.tag(), "an entry of this site's log");
    var _ = in.count();
    return in.signed();
  }

  public static Entry decode(Decoder in) {
    return decode(in, null);
  }

  public static Entry decode(Decoder in, RequestCodec.@Nullable Keys keys) {
    int version = ProtocolVersion.check(in.tag(), "an entry of this site's log");
    long elapsedMillis = in.count();
    long wallMillis = in.signed();
    View view = View.decode(in);
    int absence = in.tag();
    return new Entry(
        elapsedMillis,
        wallMillis,
        view,
        absence != 0,
        Objections.News.decode(in),
        in.flag() ? Topology.Timing.decode(in) : null,
        in.all(() -> Receipt.decode(in)),
        in.all(() -> Frame.decode(in)),
        RequestCodec.decode(in, version >= ProtocolVersion.FOURTH ? keys : null),
        in.oneOf(Disks.ALL),
        in.flag() ? Digest.decode(in) : null,
        decodeDepartures(in),
        in.all(() -> IndexReport.decode(in)),
        in.all(() -> Confirmation.decode(in)),
        in.count(),
        version,
        absence == FOLLOWS_LOSS && version >= ProtocolVersion.FOURTH);
  }

  private static Map<Integer, Long> decodeDepartures(Decoder in) {
    Map<Integer, Long> bySite = new TreeMap<>();
    in.repeat(() -> bySite.put(in.below(Topology.MAX_SITES), in.bits()));
    return bySite;
  }
}
