package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Clock;
import dev.escrow.core.Message.Dated;
import dev.escrow.core.Message.Preview;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the members tell each other of time, by which request IDs end.
 *
 * <p>Each site sends the others its {@link Clock} at every <em>step</em>, which is a 64th of the
 * retention period. They date both of their lanes by it, as so long after that reading. Such a date
 * is a watermark (Akidau et al., 2013): nothing that follows it happened earlier. No ledger's clock
 * runs fast, so a date is never too late, however long it was held up and whatever the wall clocks
 * say. A steward judges a payment by its date, and forgets no ID that a payment may yet repeat.
 *
 * <p>A payment is bounded from above too, by how far its site's clock has run since. That tells a
 * late report of an ID's earlier use from a retry of its present one.
 *
 * <p>If a steward is fenced, the payers' own records must find its duplicates. So every site keeps
 * its IDs while any member's lanes are held up, and through a census.
 *
 * <p>A ledger's clock stands still while its site is off. The others' dates then show how old its
 * IDs have grown meanwhile.
 */
final class Clocks {
  static final int STEPS_PER_RETENTION = 64;

  /** The error of a wall clock that must change no answer. */
  static final long WALL_ERROR_MILLIS = 60 * 60 * 1000;

  /** No monotonic clock runs slow by more than one part in so many. */
  private static final int SLOWEST_CLOCK = 1_000;

  /** Readings go out this often too, since an outage ages only the IDs from before the last. */
  private static final long READING_MILLIS = 60_000;

  /** A lane whose date is older than so many steps is held up. */
  private static final int PROMPT_STEPS = 4;

  /**
   * A moment on this ledger's clock, or later.
   *
   * @param surelySecond the clock may have lost time from here on, so the moment says nothing of
   *     the age of later records
   */
  private record Date(long second, long surelySecond) {
    static final Date NONE = new Date(0, 0);

    /** The records before the result were then more than so many seconds old. */
    long horizon(long ageSeconds) {
      return Math.min(surelySecond, second - ageSeconds);
    }

    void encode(Encoder out) {
      out.count(second).count(surelySecond);
    }

    static Date decode(Decoder in) {
      return new Date(in.count(), in.count());
    }
  }

  /** The least and the most that this ledger's clock can have shown when a payment was made. */
  record Made(long earliestSecond, long latestSecond) {
    void encode(Encoder out) {
      out.count(earliestSecond).count(latestSecond);
    }

    static Made decode(Decoder in) {
      return new Made(in.count(), in.count());
    }
  }

  /**
   * What a payment is judged by.
   *
   * @param lapsedSecond it repeats no payment from before then
   */
  record Dating(Made made, long lapsedSecond) {}

  private static final class Peer {
    /** Until the peer has spoken, it is taken to agree with this site. 0 before it has joined. */
    long retentionSeconds;

    /** Its wall clock less this ledger's clock. */
    long wallLeadMillis;

    /** Its latest reading, and when that came. Any of its records shows that its clock was at 0. */
    long readingMillis;

    long heardMillis = -1;

    /** The date of what comes next in each of its lanes. */
    final Date[] dates = {Date.NONE, Date.NONE};

    /** Nothing more in that lane will ask or tell of a record here before this second. */
    final long[] vouchedSeconds = new long[Lane.ALL.size()];

    /** The newest of its dates that any frame has shown, and when that came. */
    Dated newestDate = Dated.NEVER;

    long newestDateMillis;

    /** A newest date that came on time, though this site's leader had changed since its reading. */
    Dated borneOut = Dated.NEVER;

    /** A date for the urgent lane to it, which waits until the asks from before it have ended. */
    @Nullable Dated withheld;

    /** Its clock at the last date in its urgent lane, or -1 while it withholds the next. */
    long urgentDateMillis = -1;

    /** The records before this second are known to match nothing more in its bulk lane. */
    long previewedSecond;

    /**
     * The last date in its bulk lane, and when it was written if its clock lost no time unawares.
     */
    Dated bulkDate = Dated.NEVER;

    long bulkDateMillis;

    /** Those of its payments that were recorded by this second may have been reported late. */
    long lateUntilSecond = -1;

    /** Those by this one may be of any age, even if they have no note of their date. */
    long undatedUntilSecond = -1;
  }

  private final Site site;
  private final IntToLongFunction overdueAskMillis;
  private final Peer[] peers = new Peer[Topology.MAX_SITES];
  private long retentionSeconds;
  private long toldRetentionSeconds;
  private long stepMillis;
  private long toldMillis;

  /** The clock has lost no time since this reading. */
  private long steadySinceMillis;

  /** Since this one it has lost only so much, which is at most a step. */
  private long nearlySteadySinceMillis;

  private long slippedMillis;

  private long lostMillis;
  private long wallMillis;

  // The wall clock's lead over this one when it was last above suspicion, and when that was.
  private long trustedLeadMillis;
  private long trustedMillis = -1;

  /** It is a step after a lane was last held up, so that a steward has time to tell its heir. */
  private long behindUntilMillis;

  /** The records before this second are older than this ledger's clock says, by so much. */
  private long outageSecond;

  private long outageSeconds;

  // These follow from each entry.
  private long agreedWallMillis;
  private boolean farAhead;
  private boolean disksFull;
  private boolean lostTime;
  private Lane arrivingLane = Lane.URGENT;

  /**
   * @param overdueAskMillis when the oldest attempt began that has awaited that steward for over a
   *     step, or the largest long. The payment from its grant must bear the attempt's date
   */
  Clocks(Site site, IntToLongFunction overdueAskMillis) {
    this.site = site;
    this.overdueAskMillis = overdueAskMillis;
    Arrays.setAll(peers, _ -> new Peer());
    retentionSeconds = site.topology.retentionSeconds();
  }

  /** The longest of the members' figures, so that no site drops an ID that another still owes. */
  long retentionSeconds() {
    return retentionSeconds;
  }

  long stepSeconds() {
    return retentionSeconds / STEPS_PER_RETENTION + 1;
  }

  long wallMillis() {
    return wallMillis;
  }

  /**
   * The median of the members' wall clocks, where that is behind this site's by no more than a
   * tolerable error. So one fast clock makes no fresh ID look old.
   */
  long agreedWallMillis() {
    return agreedWallMillis;
  }

  /**
   * Whether this site's wall clock leads that median by more than tolerable errors explain, or has
   * jumped so far ahead within the retention period.
   */
  boolean mayBeFarAhead() {
    return farAhead;
  }

  /**
   * A new leader cannot be sure how long ago the last entry was, nor can one that was stalled. The
   * wall clock suggests it, and is believed only where the other sites' clocks bear it out.
   *
   * @param resumedWallMillis the wall clock at the moment from which this entry counts its time
   */
  void mayHaveLostTime(long resumedWallMillis) {
    long gapMillis = resumedWallMillis - wallMillis;
    lostMillis += Math.max(0, gapMillis);
    slippedMillis += Math.abs(gapMillis);
    steadySinceMillis = Math.max(steadySinceMillis, site.nowMillis) + 1;
    if (slippedMillis > 1000 * stepSeconds()) {
      hasLostMuchTime();
    }
    lostTime = true;
  }

  private void hasLostMuchTime() {
    nearlySteadySinceMillis = steadySinceMillis;
    slippedMillis = 0;
  }

  /** Whether the ledger's clock has lost no time since it showed this. */
  boolean isSteadySince(long millis) {
    return millis >= steadySinceMillis;
  }

  /** Follows the time of an entry. */
  void advance(long wallMillis, boolean disksFull) {
    this.wallMillis = wallMillis;
    this.disksFull = disksFull;
    long own = site.topology.retentionSeconds();
    long[] walls = new long[Integer.bitCount(others()) + 1];
    walls[0] = wallMillis;
    retentionSeconds = own;
    for (int rest = others(), count = 1; rest != 0; rest &= rest - 1) {
      Peer peer = peers[Integer.numberOfTrailingZeros(rest)];
      if (peer.retentionSeconds == 0) {
        peer.retentionSeconds = own;
        peer.wallLeadMillis = wallMillis - site.nowMillis;
      }
      retentionSeconds = Math.max(retentionSeconds, peer.retentionSeconds);
      walls[count++] = site.nowMillis + peer.wallLeadMillis;
    }
    Arrays.sort(walls);
    long median = walls[(walls.length - 1) / 2];
    agreedWallMillis = Math.clamp(median, wallMillis - WALL_ERROR_MILLIS, wallMillis);
    farAhead = followJumps() || wallMillis - median > 2 * WALL_ERROR_MILLIS;
    if (aLaneIsHeldUp()) {
      behindUntilMillis = site.nowMillis + 1000 * stepSeconds();
    }
  }

  /** Tells whether the wall clock has lately jumped far ahead while the site was running. */
  private boolean followJumps() {
    long leadMillis = wallMillis - site.nowMillis - lostMillis;
    if (trustedMillis < 0
        || leadMillis - trustedLeadMillis <= 2 * WALL_ERROR_MILLIS
        || site.nowMillis - trustedMillis
            > 1000 * IdKind.REDEMPTION.keptSeconds(retentionSeconds)) {
      trustedLeadMillis = leadMillis;
      trustedMillis = site.nowMillis;
      return false;
    }
    return true;
  }

  /**
   * Tells the others the time if a step has passed. It comes before an entry's requests.
   *
   * @param wantsPreviewFrom the sites whose backlog keeps this one from freeing its disks
   */
  void tell(int wantsPreviewFrom) {
    long own = site.topology.retentionSeconds();
    boolean changed = toldRetentionSeconds != 0 && toldRetentionSeconds != own;
    toldRetentionSeconds = own;
    if (changed || site.nowMillis - stepMillis >= 1000 * stepSeconds()) {
      stepMillis = site.nowMillis;
      toldMillis = site.nowMillis;
      forEachOther(
          other -> {
            date(other);
            if (changed || site.view.up(other)) {
              sendClock(other, (wantsPreviewFrom >> other & 1) != 0);
            }
          });
    } else if (lostTime) {
      forEachOther(this::date);
    } else if (site.nowMillis - toldMillis >= READING_MILLIS) {
      toldMillis = site.nowMillis;
      forEachOther(
          other -> {
            if (site.view.up(other)) {
              sendClock(other, false);
            }
          });
    }
    lostTime = false;
  }

  private void sendClock(int to, boolean wantsPreview) {
    long own = site.topology.retentionSeconds();
    site.send(to, new Clock(site.nowMillis, steadySinceMillis, wallMillis, own, wantsPreview));
  }

  private void date(int to) {
    Peer peer = peers[to];
    long elapsedMillis = peer.heardMillis < 0 ? 0 : site.nowMillis - peer.heardMillis;
    var date =
        new Dated(
            peer.readingMillis,
            elapsedMillis,
            site.nowMillis,
            steadySinceMillis,
            lostMillis,
            site.nowMillis < behindUntilMillis);
    site.streams.send(to, Lane.BULK, date);
    long askMillis = overdueAskMillis.applyAsLong(to);
    if (askMillis == Long.MAX_VALUE) {
      site.streams.send(to, Lane.URGENT, date);
      peer.withheld = null;
    } else if (peer.withheld == null || peer.withheld.millis() <= askMillis) {
      if (peer.withheld != null) {
        site.streams.send(to, Lane.URGENT, peer.withheld);
      }
      site.streams.send(to, Lane.URGENT, new Message.Undated());
      peer.withheld = date;
    }
  }

  /** Full disks hold up a site's lanes for long, and must not fill those of all the others. */
  private boolean aLaneIsHeldUp() {
    long promptSecond =
        Math.max(site.nowSecond() - PROMPT_STEPS * stepSeconds(), nearlySteadySinceMillis / 1000);
    for (int rest = disksFull ? 0 : others(); rest != 0; rest &= rest - 1) {
      for (Date date : peers[Integer.numberOfTrailingZeros(rest)].dates) {
        if (date.surelySecond < promptSecond) {
          return true;
        }
      }
    }
    return false;
  }

  void beginFrame(Frame frame) {
    arrivingLane = frame.lane();
    if (peers[frame.from()].heardMillis < 0) {
      peers[frame.from()].heardMillis = site.nowMillis;
      peers[frame.from()].bulkDateMillis = site.nowMillis;
    }
    Dated newest = frame.newestDate();
    if (newest != null) {
      onNewest(peers[frame.from()], newest);
    }
  }

  /** A site that lost time unawares thus learns of it before it judges a backlog's older dates. */
  private void onNewest(Peer peer, Dated dated) {
    noticeLostTime(dated);
    if (dated.millis() > peer.newestDate.millis()
        || dated.lostMillis() > peer.newestDate.lostMillis()) {
      peer.newestDate = dated;
      peer.newestDateMillis = site.nowMillis;
    }
    if (dated.readingMillis() < steadySinceMillis
        && dated.second() >= site.nowSecond() - 2 * stepSeconds()) {
      peer.borneOut = dated;
    }
  }

  void onClock(int from, Clock clock) {
    Peer peer = peers[from];
    if (peer.retentionSeconds != clock.retentionSeconds()) {
      sendClock(from, false); // It may be as mistaken about this site's figure.
    }
    peer.retentionSeconds = clock.retentionSeconds();
    // If the peer has lost no time since its last reading, that shows whether this was held up.
    long ageMillis = site.nowMillis - peer.heardMillis - (clock.millis() - peer.readingMillis);
    boolean heldUp =
        clock.steadySinceMillis() <= peer.readingMillis && ageMillis > 1000 * stepSeconds();
    if (!heldUp) {
      // Otherwise dates go on from the last, which is safe even if the peer has lost time unawares.
      peer.readingMillis = clock.millis();
      peer.heardMillis = site.nowMillis;
    }
    peer.wallLeadMillis = clock.wallMillis() - site.nowMillis + (heldUp ? ageMillis : 0);
    date(from);
  }

  void onDated(int from, Dated dated) {
    Peer peer = peers[from];
    if (arrivingLane == Lane.BULK) {
      boundFromAbove(peer, dated);
    } else {
      peer.urgentDateMillis = dated.millis();
    }
    Date date = dateOf(peer, dated);
    peer.dates[arrivingLane.ordinal()] = date;
    if (!dated.behind()) {
      peer.vouchedSeconds[arrivingLane.ordinal()] =
          date.horizon(retentionSeconds + (PROMPT_STEPS + 1) * stepSeconds());
    }
    noticeLostTime(dated);
  }

  void onUndated(int from) {
    peers[from].urgentDateMillis = -1;
  }

  private void noticeLostTime(Dated dated) {
    long readingSecond = dated.readingMillis() / 1000;
    long lostSeconds = dated.second() - site.nowSecond();
    if (lostSeconds > stepSeconds()
        && (readingSecond > outageSecond || lostSeconds > outageSeconds)) {
      outageSecond = readingSecond;
      outageSeconds = lostSeconds;
    }
    if (lostSeconds > stepSeconds() && dated.readingMillis() >= nearlySteadySinceMillis) {
      // The clock runs slow, or stood still while the whole site was suspended.
      steadySinceMillis = Math.max(steadySinceMillis, site.nowMillis + 1);
      hasLostMuchTime();
      forEachOther(this::date);
    }
  }

  /**
   * While the peer's clock loses no time, a date that came promptly bounds all later ones. The
   * bound never falls behind the date itself, as it would in the end if that clock ran slow.
   */
  private void boundFromAbove(Peer peer, Dated dated) {
    long passedMillis = dated.millis() - peer.bulkDate.millis();
    long latestMillis =
        Math.max(
            peer.bulkDateMillis + passedMillis + passedMillis / SLOWEST_CLOCK,
            dated.readingMillis() + dated.elapsedMillis());
    boolean steady = dated.steadySinceMillis() == peer.bulkDate.steadySinceMillis();
    peer.bulkDateMillis = steady ? Math.min(latestMillis, site.nowMillis) : site.nowMillis;
    peer.bulkDate = dated;
  }

  /** Notes that a payment by that site is being recorded, which may be long after it was made. */
  void recording(int payer, boolean asItArrives) {
    if (!asItArrives
        || lapsedForArrival(payer) < lapsedFor(site.self, arrivingLane) - 2 * stepSeconds()) {
      peers[payer].lateUntilSecond = site.nowSecond();
    }
  }

  /** Of the payment that is being received, as far as its lane's date tells. */
  Dating arrival(int from) {
    Peer peer = peers[from];
    long earliestSecond = peer.dates[arrivingLane.ordinal()].surelySecond;
    long latestSecond =
        (arrivingLane == Lane.BULK ? latestBulkMillis(peer) : latestUrgentMillis(peer)) / 1000 + 1;
    return new Dating(
        new Made(
            Math.min(earliestSecond, site.nowSecond()), Math.min(latestSecond, site.nowSecond())),
        lapsedForArrival(from));
  }

  /**
   * What follows the bulk lane's date is at least as old as the peer's clock has run since, which
   * its newest date shows. It is older by the time that the clock knows it has lost meanwhile, if
   * the earlier dates agree. They alone would not do, since a site that is suspended loses time
   * unawares.
   */
  private long latestBulkMillis(Peer peer) {
    long stepMillis = 1000 * stepSeconds();
    long runMillis = peer.newestDate.millis() - peer.bulkDate.millis();
    long lostSinceMillis = peer.newestDate.lostMillis() - peer.bulkDate.lostMillis();
    if (runMillis < 0 || lostSinceMillis < 0 || runMillis + lostSinceMillis == 0) {
      return site.nowMillis; // No date follows it, and the peer may have been suspended before it.
    }
    long byRunMillis = peer.newestDateMillis - runMillis + stepMillis;
    return Math.min(
        runMillis < stepMillis ? site.nowMillis : shownByMillis(byRunMillis),
        Math.max(peer.bulkDateMillis + stepMillis, byRunMillis - lostSinceMillis));
  }

  /** The same for the urgent lane, by how far the peer's clock has run alone. */
  private long latestUrgentMillis(Peer peer) {
    long stepMillis = 1000 * stepSeconds();
    long runMillis = peer.newestDate.millis() - peer.urgentDateMillis;
    return peer.urgentDateMillis < 0 || runMillis < stepMillis
        ? site.nowMillis
        : shownByMillis(peer.newestDateMillis - runMillis + stepMillis);
  }

  /** The most that this clock showed at a moment that was found by counting true time backwards. */
  private long shownByMillis(long millis) {
    long slippedByMillis = Math.max(nearlySteadySinceMillis, millis + 1000 * stepSeconds());
    return Math.max(millis, Math.min(steadySinceMillis, slippedByMillis));
  }

  /** Of a payment that the message which is being received says is so old. */
  Dating arrival(int from, Age age) {
    Made sent =
        from == site.self ? new Made(site.nowSecond(), site.nowSecond()) : arrival(from).made;
    long latestSecond = shownByMillis(1000 * (sent.latestSecond - age.leastSeconds())) / 1000 + 1;
    latestSecond = Math.clamp(latestSecond, 0, sent.latestSecond);
    long earliestSecond = Math.clamp(sent.earliestSecond - age.mostSeconds(), 0, latestSecond);
    return datingOf(new Made(earliestSecond, latestSecond));
  }

  Dating datingOf(Made made) {
    return new Dating(made, made.earliestSecond - retentionSeconds);
  }

  /** Of a payment in the bulk lane that its site made when its own clock showed that second. */
  Made madeAtTheirs(int from, long second) {
    Dated date = peers[from].bulkDate;
    long seconds = date.millis() / 1000 - second;
    if (seconds <= 0) {
      return arrival(from).made;
    }
    boolean steady = 1000 * second >= date.steadySinceMillis();
    return arrival(from, new Age(seconds - 1, steady ? seconds + 1 : Age.UNBOUNDED)).made;
  }

  /** The most that this clock showed when that site's showed that second. */
  long latestAtTheirs(int from, long second) {
    Peer peer = peers[from];
    long runMillis = peer.newestDate.millis() - 1000 * (second + 1);
    return runMillis <= 0
        ? site.nowSecond()
        : Math.clamp(shownByMillis(peer.newestDateMillis - runMillis) / 1000, 0, site.nowSecond());
  }

  /** The age of a payment that is on record here. */
  Age ageOf(Made made) {
    long seconds = site.nowSecond() - made.latestSecond;
    return new Age(
        Math.max(0, seconds - 1 + (made.latestSecond < outageSecond ? outageSeconds : 0)),
        1000 * made.earliestSecond < nearlySteadySinceMillis
            ? Age.UNBOUNDED
            : site.nowSecond() - made.earliestSecond + stepSeconds() + 1);
  }

  /** When a record's payment was made, if the record alone must tell. */
  Made madeAt(Charge record) {
    if (record.second() <= peers[record.site()].undatedUntilSecond) {
      return new Made(0, record.second());
    }
    boolean prompt = record.second() > peers[record.site()].lateUntilSecond;
    long lateSeconds = prompt ? 2 * stepSeconds() : undatedSeconds();
    return new Made(Math.max(0, record.second() - lateSeconds), record.second());
  }

  void leaveUndated(int payer) {
    peers[payer].undatedUntilSecond = site.nowSecond();
  }

  /** A report that is later than this needs a note of its date beside its record. */
  long undatedSeconds() {
    return retentionSeconds / 8 + 2 * stepSeconds();
  }

  /** After a change of leader here, a later date must bear out that little time was lost. */
  private Date dateOf(Peer peer, Dated dated) {
    long second = dated.second();
    long readingSecond = dated.readingMillis() / 1000;
    if (second > site.nowSecond() + stepSeconds()) {
      return new Date(second, readingSecond);
    }
    if (dated.readingMillis() >= steadySinceMillis) {
      return new Date(second, Math.min(second, site.nowSecond()));
    }
    boolean borneOut =
        dated.readingMillis() >= nearlySteadySinceMillis
            && dated.readingMillis() == peer.borneOut.readingMillis()
            && second <= peer.borneOut.second();
    return borneOut && second - stepSeconds() > readingSecond
        ? new Date(second - stepSeconds(), second - stepSeconds())
        : new Date(second, readingSecond);
  }

  /** All that waited in the site's bulk lane has been compared with the records of that moment. */
  void onPreviewed(int from, long millis) {
    peers[from].previewedSecond = millis / 1000 - retentionSeconds;
  }

  /** The records before the result are now more than so many seconds old. */
  long horizon(long ageSeconds) {
    long second = site.nowSecond() - ageSeconds;
    return Math.max(second, Math.min(outageSecond, second + outageSeconds));
  }

  /** The records before the result had lapsed when the site sent what comes next in that lane. */
  long lapsedFor(int from, Lane lane) {
    return from == site.self
        ? horizon(retentionSeconds)
        : peers[from].dates[lane.ordinal()].horizon(retentionSeconds);
  }

  /** The same for the message that is being received. */
  long lapsedForArrival(int from) {
    return lapsedFor(from, arrivingLane);
  }

  /** The same for a payment that waits further back in the bulk lane. */
  long lapsedFor(int from, Preview payment) {
    return Math.max(
        lapsedFor(from, Lane.BULK), dateOf(peers[from], payment.date()).horizon(retentionSeconds));
  }

  /** The same for all that has yet to come from any site. A census may bring any payment. */
  long lapsedForAll() {
    long second = site.counting ? 0 : horizon(retentionSeconds);
    for (int rest = others(); rest != 0; rest &= rest - 1) {
      for (Lane lane : Lane.ALL) {
        second = Math.min(second, lapsedFor(Integer.numberOfTrailingZeros(rest), lane));
      }
    }
    return second;
  }

  /** No payment that has yet to come from the site can repeat a record before the result. */
  long owedSince(int holder) {
    long bulk = Math.max(lapsedFor(holder, Lane.BULK), peers[holder].previewedSecond);
    return Math.min(bulk, lapsedFor(holder, Lane.URGENT));
  }

  /**
   * No census and no heir will have use for a record before the result. A site whose disks are full
   * keeps nothing for them, since it would turn its callers away for a fence that may never come.
   */
  long comparableSince() {
    if (disksFull) {
      return Long.MAX_VALUE;
    }
    long second = site.counting ? 0 : Long.MAX_VALUE;
    for (int rest = others(); rest != 0; rest &= rest - 1) {
      for (long vouched : peers[Integer.numberOfTrailingZeros(rest)].vouchedSeconds) {
        second = Math.min(second, vouched);
      }
    }
    return second;
  }

  int others() {
    return site.topology.roster().members() & ~(1 << site.self);
  }

  private void forEachOther(IntConsumer action) {
    for (int rest = others(); rest != 0; rest &= rest - 1) {
      action.accept(Integer.numberOfTrailingZeros(rest));
    }
  }

  void save(Encoder out) {
    out.count(retentionSeconds).count(toldRetentionSeconds).count(stepMillis).count(toldMillis);
    out.count(steadySinceMillis).count(outageSecond).count(outageSeconds);
    out.count(nearlySteadySinceMillis).count(slippedMillis).count(lostMillis).signed(wallMillis);
    out.count(behindUntilMillis).signed(trustedLeadMillis).signed(trustedMillis);
    for (int other = 0; other < site.topology.size(); other++) {
      Peer peer = peers[other];
      out.signed(peer.lateUntilSecond);
      if (other == site.self) {
        continue;
      }
      out.count(peer.retentionSeconds).signed(peer.wallLeadMillis).count(peer.readingMillis);
      out.signed(peer.heardMillis).signed(peer.previewedSecond).signed(peer.urgentDateMillis);
      peer.bulkDate.save(out.count(peer.bulkDateMillis));
      Arrays.stream(peer.dates).forEach(date -> date.encode(out));
      peer.newestDate.save(out.count(peer.newestDateMillis));
      peer.borneOut.save(out.signed(peer.undatedUntilSecond));
      Arrays.stream(peer.vouchedSeconds).forEach(out::signed);
    }
    out.all(
        IntStream.range(0, peers.length).filter(to -> peers[to].withheld != null).boxed().toList(),
        to -> requireNonNull(peers[to].withheld).encode(out.count(to)));
  }

  void load(Decoder in) {
    retentionSeconds = in.count();
    toldRetentionSeconds = in.count();
    stepMillis = in.count();
    toldMillis = in.count();
    steadySinceMillis = in.count();
    outageSecond = in.count();
    outageSeconds = in.count();
    nearlySteadySinceMillis = in.count();
    slippedMillis = in.count();
    lostMillis = in.count();
    wallMillis = in.signed();
    behindUntilMillis = in.count();
    trustedLeadMillis = in.signed();
    trustedMillis = in.signed();
    for (int other = 0; other < site.topology.size(); other++) {
      Peer peer = peers[other];
      peer.lateUntilSecond = in.signed();
      if (other == site.self) {
        continue;
      }
      peer.retentionSeconds = in.count();
      peer.wallLeadMillis = in.signed();
      peer.readingMillis = in.count();
      peer.heardMillis = in.signed();
      peer.previewedSecond = in.signed();
      peer.urgentDateMillis = in.signed();
      peer.bulkDateMillis = in.count();
      peer.bulkDate = Dated.load(in);
      Arrays.setAll(peer.dates, _ -> Date.decode(in));
      peer.newestDateMillis = in.count();
      peer.newestDate = Dated.load(in);
      peer.undatedUntilSecond = in.signed();
      peer.borneOut = Dated.load(in);
      Arrays.setAll(peer.vouchedSeconds, _ -> in.signed());
    }
    in.repeat(() -> peers[in.below(Topology.MAX_SITES)].withheld = Dated.decode(in));
  }
}
