package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Message.Clock;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.WallClockState;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;

/**
 * The wall clock by which minted IDs expire, checked against the other members' clocks, and the
 * retention period that the members keep to. Only {@code TimedIds} judges by this clock.
 *
 * <p>A reading that is delayed makes its sender's clock look slow until the next one comes. That
 * only keeps IDs for longer, so readings need no correction.
 */
public final class WallClock implements Component {
  public static final int STEPS_PER_RETENTION = 64;

  /** The error of a wall clock that must change no answer. */
  private static final long ERROR_MILLIS = 60 * 60 * 1000;

  /** A site sends a reading at every step, and this often while it has entries anyway. */
  private static final long READING_MILLIS = 60_000;

  private final LedgerContext site;

  /** Each peer's retention period, or 0 before it has joined. */
  private final long[] periodBySite = new long[Topology.MAX_SITES];

  /** Each peer's wall clock less this ledger's clock. */
  private final long[] leadBySite = new long[Topology.MAX_SITES];

  private long wallMillis;
  private long retentionSeconds;
  private long toldRetentionSeconds;
  private long toldMillis;

  /** The sites that get a reading as soon as they are up, a bit each. */
  private int untoldSites;

  /** The time for which this site has had no leader, by its wall clock. */
  private long lostMillis;

  private long steadySinceMillis;

  // The wall clock's lead over the ledger's when it was last above suspicion, and when that was.
  private long trustedLeadMillis;
  private long trustedMillis = -1;

  // These follow from each entry.
  private long agreedMillis;
  private long slowestMillis;
  private boolean farAhead;

  WallClock(LedgerContext site) {
    this.site = site;
    retentionSeconds = site.topology.retentionSeconds();
  }

  /** The longest of the members' figures, so that one site's mistyped figure drops no ID. */
  public long retentionSeconds() {
    return retentionSeconds;
  }

  public long stepSeconds() {
    return retentionSeconds / STEPS_PER_RETENTION + 1;
  }

  public long millis() {
    return wallMillis;
  }

  /**
   * The median of the members' wall clocks, where that is behind this site's by no more than a
   * tolerable error. So one fast clock makes no fresh ID look old.
   */
  public long agreedMillis() {
    return agreedMillis;
  }

  /** The slowest of the members' wall clocks. */
  public long slowestMillis() {
    return slowestMillis;
  }

  /**
   * Whether this site's wall clock leads that median by more than tolerable errors explain, or has
   * jumped so far ahead within the retention period.
   */
  public boolean mayBeFarAhead() {
    return farAhead;
  }

  /**
   * Notes a stretch that the ledger's clock has not counted, so that it is not taken for a jump.
   *
   * @param resumedMillis the wall clock at the moment from which this entry counts its time
   */
  public void mayHaveLostTime(long resumedMillis) {
    lostMillis += Math.max(0, resumedMillis - wallMillis);
    steadySinceMillis = site.nowMillis + 1;
  }

  /** Whether the ledger's clock has lost no time since it showed this. */
  public boolean isSteadySince(long millis) {
    return millis >= steadySinceMillis;
  }

  /** Follows the time of an entry. */
  public void advance(long wallMillis) {
    this.wallMillis = wallMillis;
    retentionSeconds = site.topology.retentionSeconds();
    long[] walls = new long[Integer.bitCount(site.others()) + 1];
    walls[0] = wallMillis;
    for (int rest = site.others(), count = 1; rest != 0; rest &= rest - 1) {
      int peer = Integer.numberOfTrailingZeros(rest);
      if (periodBySite[peer] == 0) {
        // Until a peer has spoken, it is taken to agree with this site.
        periodBySite[peer] = site.topology.retentionSeconds();
        leadBySite[peer] = wallMillis - site.nowMillis;
      }
      retentionSeconds = Math.max(retentionSeconds, periodBySite[peer]);
      walls[count++] = site.nowMillis + leadBySite[peer];
    }
    Arrays.sort(walls);
    slowestMillis = walls[0];
    long median = walls[(walls.length - 1) / 2];
    agreedMillis = Math.clamp(median, wallMillis - ERROR_MILLIS, wallMillis);
    farAhead = followJumps() || wallMillis - median > 2 * ERROR_MILLIS;
  }

  /** Tells whether the wall clock has lately jumped far ahead while the site was running. */
  private boolean followJumps() {
    long leadMillis = wallMillis - site.nowMillis - lostMillis;
    if (trustedMillis < 0
        || leadMillis - trustedLeadMillis <= 2 * ERROR_MILLIS
        || site.nowMillis - trustedMillis > 1000 * IdKind.MINTED.keptSeconds(retentionSeconds)) {
      trustedLeadMillis = leadMillis;
      trustedMillis = site.nowMillis;
      return false;
    }
    return true;
  }

  /** Sends the readings that are due. None is queued for a site that is out of reach. */
  public void tell() {
    long own = site.topology.retentionSeconds();
    boolean changed = toldRetentionSeconds != 0 && toldRetentionSeconds != own;
    toldRetentionSeconds = own;
    if (changed || site.nowMillis - toldMillis >= Math.min(READING_MILLIS, 1000 * stepSeconds())) {
      toldMillis = site.nowMillis;
      untoldSites = site.others();
    }
    int due = untoldSites & site.upSites();
    if (due != 0) {
      site.sendToAll(due, reading());
      untoldSites &= ~due;
    }
  }

  private Clock reading() {
    return new Clock(wallMillis, site.topology.retentionSeconds());
  }

  public void onClock(int from, Clock clock) {
    if (periodBySite[from] != clock.retentionSeconds()) {
      site.send(from, reading()); // The peer may be as mistaken about this site's figure.
    }
    periodBySite[from] = clock.retentionSeconds();
    leadBySite[from] = clock.wallMillis() - site.nowMillis;
  }

  @Override
  public WallClockState save() {
    var state =
        WallClockState.newBuilder()
            .setWallMillis(wallMillis)
            .setRetentionSeconds(retentionSeconds)
            .setToldRetentionSeconds(toldRetentionSeconds)
            .setToldMillis(toldMillis)
            .setUntoldSites(untoldSites)
            .setLostMillis(lostMillis)
            .setSteadySinceMillis(steadySinceMillis)
            .setTrustedLeadMillis(trustedLeadMillis)
            .setTrustedMillis(trustedMillis);
    for (int peer = 0; peer < site.topology.size(); peer++) {
      state.addPeers(
          WallClockState.Peer.newBuilder()
              .setSite(peer)
              .setRetentionSeconds(periodBySite[peer])
              .setLeadMillis(leadBySite[peer]));
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    WallClockState state = WallClockState.parseFrom(saved);
    wallMillis = state.getWallMillis();
    retentionSeconds = state.getRetentionSeconds();
    toldRetentionSeconds = state.getToldRetentionSeconds();
    toldMillis = state.getToldMillis();
    untoldSites = state.getUntoldSites();
    lostMillis = state.getLostMillis();
    steadySinceMillis = state.getSteadySinceMillis();
    trustedLeadMillis = state.getTrustedLeadMillis();
    trustedMillis = state.getTrustedMillis();
    for (WallClockState.Peer peer : state.getPeersList()) {
      periodBySite[peer.getSite()] = peer.getRetentionSeconds();
      leadBySite[peer.getSite()] = peer.getLeadMillis();
    }
  }
}
