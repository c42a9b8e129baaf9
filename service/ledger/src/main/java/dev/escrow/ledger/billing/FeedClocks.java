package dev.escrow.ledger.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.feed.ClockErrors;
import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.ledger.model.Message.FeedTime;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.FeedClocksState;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;

/**
 * Finds the {@link ClockErrors} that an expiry must allow for, while any purchase is to expire.
 *
 * <p>A site that has new events tells the others its feed's time. A message cannot arrive before it
 * was sent, so a time that is ahead of the receiver's proves an error. So does a wall clock that
 * goes back. Right clocks prove none. See journal/expiry-and-alerts.md.
 */
public final class FeedClocks implements Component {
  /** A site tells its time again once that has moved so far. */
  private static final long STEP_MILLIS = 250;

  /** An error can exceed what is proven by a message's journey and one step. */
  private static final long MARGIN_MILLIS = 500;

  /** A leader does not read its two clocks at one instant, so less than this is no setback. */
  private static final long JITTER_MILLIS = 100;

  private final LedgerContext site;
  private final EventFeed feed;

  /** By site, the feed's time up to which an error of that site's would have been noticed. */
  private final long[] checkedMillis = new long[Topology.MAX_SITES];

  /** By site, the error that its last message showed, or 0. */
  private final long[] errorMillis = new long[Topology.MAX_SITES];

  /** The sites that have been out of reach since their last message, a bit each. */
  private int missedSites;

  /** The sites that are told the time as soon as they are up. */
  private int untoldSites;

  private long toldSeq;
  private long toldMillis;

  /** The latest expiry that every site has been told of, or is about to be. */
  private long toldExpiryMillis;

  /** The wall clock less the ledger's own, which never runs ahead of the true time. */
  private long wallLeadMillis;

  public FeedClocks(LedgerContext site) {
    this.site = site;
    feed = site.feed;
  }

  private boolean isNeeded() {
    return wasNeededAt(feed.millis());
  }

  /** A site whose own clock is far ahead would think that everything has expired. */
  private boolean wasNeededAt(long millis) {
    long slowestMillis =
        site.upgrade.active() >= ProtocolVersion.FOURTH
            ? Math.min(millis, site.wallClock.slowestMillis())
            : millis;
    return feed.latestExpiryMillis() > Math.max(0, slowestMillis - EventFeed.MOST_SETBACK_MILLIS);
  }

  public void beginEntry() {
    long leadMillis = site.wallClock.millis() - site.nowMillis;
    long setbackMillis = wallLeadMillis - leadMillis;
    wallLeadMillis = leadMillis;
    missedSites |= site.others() & ~site.upSites();
    untoldSites |= isNeeded() ? site.others() & ~site.upSites() : 0;
    long uncheckedSinceMillis = feed.millis();
    for (int rest = site.others(); rest != 0; rest &= rest - 1) {
      int peer = Integer.numberOfTrailingZeros(rest);
      if ((missedSites >> peer & 1) == 0) {
        checkedMillis[peer] = feed.millis();
      } else if (isNeeded()) {
        noteErrorOf(peer); // A site that is out of reach is taken to be as wrong as it last was.
      }
      uncheckedSinceMillis = Math.min(uncheckedSinceMillis, checkedMillis[peer]);
    }
    if (setbackMillis > JITTER_MILLIS && wasNeededAt(uncheckedSinceMillis)) {
      // The clock was fast before this step, or is slow after it. In a cut no other site can tell.
      long error = setbackMillis + MARGIN_MILLIS;
      feed.clockErrors.add(uncheckedSinceMillis, feed.millis(), error);
      Arrays.setAll(
          errorMillis, peer -> Math.max(errorMillis[peer], (missedSites >> peer & 1) * error));
    }
  }

  public void onFeedTime(int from, FeedTime reading) {
    if (datesNewSites() && site.self >= site.topology.founders() && feed.lastSeq() == 0) {
      feed.beginNoEarlierThan(reading.millis());
    }
    boolean wasNeeded = isNeeded();
    feed.noteExpiry(reading.latestExpiryMillis());
    // The first version also answers a needless reading, which is then answered in turn.
    if (!wasNeeded && (isNeeded() || site.upgrade.active() < ProtocolVersion.SECOND)) {
      untoldSites |= site.others(); // They may have missed this site long ago.
    }
    toldExpiryMillis = Math.max(toldExpiryMillis, reading.latestExpiryMillis());
    long aheadMillis = reading.millis() - feed.millis();
    errorMillis[from] = aheadMillis > 0 ? aheadMillis + MARGIN_MILLIS : 0;
    noteErrorOf(from);
    missedSites &= ~(1 << from);
  }

  private void noteErrorOf(int peer) {
    if (errorMillis[peer] > 0) {
      feed.clockErrors.add(checkedMillis[peer], feed.millis(), errorMillis[peer]);
    }
  }

  /** Follows an entry's events. No message is queued for a site that is out of reach. */
  public void tell() {
    boolean hasNews =
        feed.lastSeq() > toldSeq && Math.abs(feed.millis() - toldMillis) >= STEP_MILLIS;
    if (hasNews && (isNeeded() || wantsTicks())) {
      toldSeq = feed.lastSeq();
      toldMillis = feed.millis();
      toldExpiryMillis = feed.latestExpiryMillis();
      untoldSites = site.others();
    }
    int due = untoldSites & site.upSites();
    if (due != 0) {
      sendTime(due);
      untoldSites &= ~due;
    }
  }

  @Override
  public boolean wantsTicks() {
    return feed.latestExpiryMillis() > toldExpiryMillis;
  }

  /** A new site, or one that a lost seller could not reach, may know of no expiry. */
  @Override
  public void onReconfigured(Topology before) {
    untoldSites = isNeeded() ? site.others() : 0;
    if (datesNewSites()) {
      sendTime(site.others() & ~before.roster().members());
    }
  }

  /**
   * Readers take the times before a join for complete. So each member tells a new site its time
   * before it sends any rights, and the new feed begins no earlier, however slow its clock is.
   */
  private boolean datesNewSites() {
    return site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  private void sendTime(int sites) {
    site.sendToAll(sites, new FeedTime(feed.millis(), feed.latestExpiryMillis()));
  }

  @Override
  public FeedClocksState save() {
    var state =
        FeedClocksState.newBuilder()
            .setMissedSites(missedSites)
            .setUntoldSites(untoldSites)
            .setToldSeq(toldSeq)
            .setToldMillis(toldMillis)
            .setToldExpiryMillis(toldExpiryMillis)
            .setWallLeadMillis(wallLeadMillis);
    for (int peer = 0; peer < site.topology.size(); peer++) {
      state.addCheckedMillis(checkedMillis[peer]).addErrorMillis(errorMillis[peer]);
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = FeedClocksState.parseFrom(saved);
    missedSites = state.getMissedSites();
    untoldSites = state.getUntoldSites();
    toldSeq = state.getToldSeq();
    toldMillis = state.getToldMillis();
    toldExpiryMillis = state.getToldExpiryMillis();
    wallLeadMillis = state.getWallLeadMillis();
    for (int peer = 0; peer < state.getCheckedMillisCount(); peer++) {
      checkedMillis[peer] = state.getCheckedMillis(peer);
      errorMillis[peer] = state.getErrorMillis(peer);
    }
  }
}
