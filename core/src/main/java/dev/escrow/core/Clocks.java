package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Absent;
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
 * <p>A ledger's clock stands still while its site is off or suspended. So readings, dates and
 * bounds are all moments of the {@link Timeline}, whose gaps the others' dates find and bear out.
 */
final class Clocks {
  static final int STEPS_PER_RETENTION = 64;

  /** The error of a wall clock that must change no answer. */
  static final long WALL_ERROR_MILLIS = 60 * 60 * 1000;

  /** Readings go out this often too, since a suspension ages only the IDs from before the last. */
  private static final long READING_MILLIS = 60_000;

  /** A lane whose date is older than so many steps is held up. */
  private static final int PROMPT_STEPS = 4;

  /** Sites notice a heal within a second of each other, and their dates take a round trip. */
  private static final long DATES_DUE_MILLIS = 1_500;

  /** The first and the last moment at which a payment can have been made. */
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

    /** The time that this site had lost by then. */
    long heardLostMillis;

    /** The date of what comes next in each of its lanes. */
    final Dated[] dates = {Dated.NEVER, Dated.NEVER};

    /** Nothing more in that lane will ask or tell of a record here before this moment. */
    final long[] vouchedSeconds = new long[Lane.ALL.size()];

    /** The newest of its dates that any frame has shown, and when that came. */
    Dated newestDate = Dated.NEVER;

    long newestDateSecond;

    /** A date for the urgent lane to it, which waits until the asks from before it have ended. */
    @Nullable Dated withheld;

    /** Whether it withholds the next date of its urgent lane. */
    boolean withholds = true;

    /** The records before this moment are known to match nothing more in its bulk lane. */
    long previewedSecond;

    /** Those of its payments that were recorded by this second may have been reported late. */
    long lateUntilSecond = -1;

    /** Those by this one may be of any age, even if they have no note of their date. */
    long undatedUntilSecond = -1;

    /** What its clock had surely lost before its newest date came. */
    final Absences absences = new Absences();
  }

  /** A shorter one fits between a leader's trust in an echo and another site's proof of a cut. */
  private static final long SUSPENSION_MILLIS = 100;

  private final Site site;
  private final Timeline timeline;
  private final IntToLongFunction overdueAskMillis;
  private final Peer[] peers = new Peer[Topology.MAX_SITES];
  private long retentionSeconds;
  private long toldRetentionSeconds;

  // The longest period that has given way to a shorter one, and when any last did.
  private long formerRetentionSeconds;
  private long shortenedSecond = -1;

  private long stepMillis;
  private long toldMillis;

  /** The clock has lost no time since this reading. */
  private long steadySinceMillis;

  private long lostMillis;
  private long wallMillis;

  // The wall clock's lead over this one when it was last above suspicion, and when that was.
  private long trustedLeadMillis;
  private long trustedMillis = -1;

  /** The wall clock's least lead over this one since the last suspension that it showed. */
  private long leastLeadMillis;

  /** It is a step after a lane was last held up, so that a steward has time to tell its heir. */
  private long behindUntilMillis;

  /** Until then, the dates of sites that have come back may be on their way. */
  private long datesDueMillis;

  /** The last absence that the others were told of. */
  private Absent toldAbsence = new Absent(0, 0, 0);

  // These follow from each entry.
  private long agreedWallMillis;
  private boolean farAhead;
  private boolean disksFull;
  private boolean mustDate;
  private Lane arrivingLane = Lane.URGENT;

  /**
   * @param overdueAskMillis when the oldest attempt began that has awaited that steward for over a
   *     step, or the largest long. The payment from its grant must bear the attempt's date
   */
  Clocks(Site site, IntToLongFunction overdueAskMillis) {
    this.site = site;
    timeline = site.timeline;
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

  long overdueSeconds() {
    return PROMPT_STEPS * stepSeconds();
  }

  /** The step that was in force when a record of that second was made, or a longer one. */
  long stepSecondsAt(long second) {
    return retentionSecondsAt(second) / STEPS_PER_RETENTION + 1;
  }

  private long retentionSecondsAt(long second) {
    return Math.max(retentionSeconds, second <= shortenedSecond ? formerRetentionSeconds : 0);
  }

  /** What follows the date in its lane happened within so long of it, by its sender's clock. */
  private long stepAfter(Dated date) {
    return date.equals(Dated.NEVER) ? stepSecondsAt(0) : date.stepSeconds();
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
    steadySinceMillis = Math.max(steadySinceMillis, site.nowMillis) + 1;
    long gapSeconds = Math.min(Math.ceilDiv(Math.abs(gapMillis), 1000), Age.UNBOUNDED);
    if (gapSeconds > 0) {
      timeline.interrupt(gapSeconds, gapSeconds > stepSeconds(), lastHeard(), toleratedSeconds());
    }
    mustDate = true;
    if (gapSeconds > overdueSeconds()) {
      expectDates();
    }
  }

  /** The latest of this site's readings that any peer has dated by. */
  private long lastHeard() {
    long readingMillis = 0;
    for (Peer peer : peers) {
      readingMillis = Math.max(readingMillis, peer.newestDate.readingMillis());
    }
    return readingMillis / 1000;
  }

  /** A cut has healed, or this site is back from a long absence. */
  void expectDates() {
    datesDueMillis = site.nowMillis + DATES_DUE_MILLIS;
  }

  boolean expectsDates() {
    return site.nowMillis < datesDueMillis;
  }

  /** Whether what comes next in the member's bulk lane may be long overdue. */
  boolean isHeldUp(int from) {
    Dated date = peers[from].dates[Lane.BULK.ordinal()];
    return !date.equals(Dated.NEVER) && date.second() < timeline.now() - overdueSeconds();
  }

  boolean aBacklogIsDue() {
    return !disksFull
        && IntStream.range(0, site.topology.size())
            .anyMatch(other -> (site.uncutSites() >> other & 1) != 0 && isHeldUp(other));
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
    if (trustedMillis < 0) {
      // This is the first entry. The figure so far is this node's cluster file's, not the log's.
      retentionSeconds = own;
      leastLeadMillis = wallMillis - site.nowMillis;
    }
    long before = retentionSeconds;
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
    mustDate |= retentionSeconds > before; // The last dates promise the next within a shorter step.
    if (retentionSeconds < before) {
      formerRetentionSeconds = Math.max(formerRetentionSeconds, before);
      shortenedSecond = site.nowSecond();
    }
    Arrays.sort(walls);
    long median = walls[(walls.length - 1) / 2];
    agreedWallMillis = Math.clamp(median, wallMillis - WALL_ERROR_MILLIS, wallMillis);
    farAhead = followJumps() || wallMillis - median > 2 * WALL_ERROR_MILLIS;
    if (aLaneIsHeldUp() || site.postponedPayers != 0) {
      behindUntilMillis = site.nowMillis + 1000 * stepSeconds();
    }
  }

  /**
   * Follows {@link #advance}. Tells whether the wall clock has gained on this one, at once or in
   * steps, as it does when a machine is suspended with its monotonic clock.
   */
  boolean takeSuspension() {
    long leadMillis = wallMillis - site.nowMillis;
    boolean gained = leadMillis - leastLeadMillis >= SUSPENSION_MILLIS;
    leastLeadMillis = gained ? leadMillis : Math.min(leastLeadMillis, leadMillis);
    return gained;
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
    } else if (mustDate) {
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
    mustDate = false;
  }

  private void sendClock(int to, boolean wantsPreview) {
    long own = site.topology.retentionSeconds();
    site.send(to, new Clock(timeline.nowMillis(), wallMillis, own, wantsPreview));
  }

  void date(int to) {
    Peer peer = peers[to];
    long elapsedMillis = peer.heardMillis < 0 ? 0 : site.nowMillis - peer.heardMillis;
    var date =
        new Dated(
            peer.readingMillis,
            elapsedMillis,
            peer.heardMillis < 0 ? 0 : (lostMillis - peer.heardLostMillis) / 1000,
            site.nowMillis,
            stepSeconds(),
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
    long promptSecond = timeline.now() - overdueSeconds();
    for (int rest = disksFull ? 0 : others(); rest != 0; rest &= rest - 1) {
      Peer peer = peers[Integer.numberOfTrailingZeros(rest)];
      for (Dated date : peer.dates) {
        if (earliestAfter(peer, date) < promptSecond) {
          return true;
        }
      }
    }
    return false;
  }

  void beginFrame(Frame frame) {
    arrivingLane = frame.lane();
    Peer peer = peers[frame.from()];
    if (peer.heardMillis < 0) {
      peer.heardMillis = site.nowMillis;
      peer.heardLostMillis = lostMillis;
    }
    Dated newest = frame.newestDate();
    if (newest != null) {
      // A site that lost time unawares thus learns of it before it judges a backlog.
      compareClocks(newest, newest);
      compareClocks(peer.dates[arrivingLane.ordinal()], newest);
      if (follows(newest, peer.newestDate)) {
        peer.newestDate = newest;
        peer.newestDateSecond = site.nowSecond();
      }
    }
  }

  private static boolean follows(Dated later, Dated date) {
    return later.millis() > date.millis() || later.lostMillis() > date.lostMillis();
  }

  /** Holds this site's time since a date's reading against the peer's, up to its newest date. */
  private void compareClocks(Dated date, Dated newest) {
    if (date.equals(Dated.NEVER) || follows(date, newest)) {
      return;
    }
    long reading = date.readingMillis() / 1000;
    long sure = date.second() + (newest.millis() - date.millis()) / 1000;
    long likely = sure + date.offSeconds() + (newest.lostMillis() - date.lostMillis()) / 1000;
    if (sure > timeline.now() + stepSeconds()) {
      // The clock runs slow, or stood still while the whole site was suspended.
      timeline.stretch(reading, sure - timeline.now(), /* surely= */ true);
      steadySinceMillis = Math.max(steadySinceMillis, site.nowMillis + 1);
      forEachOther(this::date);
    }
    if (likely > timeline.now() + stepSeconds()) {
      // It may have, while the peer was off.
      timeline.stretch(reading, likely - timeline.now(), /* surely= */ false);
    }
    timeline.bearOut(reading, sure - reading);
    tellOfAbsence(Math.max(0, timeline.secondAt(reading)), sure - reading);
  }

  /** At least so many seconds have passed since before the records of that second were made. */
  private void tellOfAbsence(long second, long passedSeconds) {
    long lostSeconds = passedSeconds - (site.nowSecond() + 1 - second);
    long toldSeconds = second < toldAbsence.toSecond() ? toldAbsence.seconds() : 0;
    if (lostSeconds > toldSeconds + overdueSeconds()) {
      toldAbsence = new Absent(second, site.nowSecond(), lostSeconds);
      site.sendToAll(others(), toldAbsence);
    }
  }

  void onAbsent(int from, Absent news) {
    Peer peer = peers[from];
    peer.absences.add(news);
    if (peer.newestDate.millis() / 1000 <= news.toSecond()) {
      peer.newestDateSecond = site.nowSecond(); // It may have come before that time was lost.
    }
  }

  void onClock(int from, Clock clock) {
    Peer peer = peers[from];
    if (peer.retentionSeconds != clock.retentionSeconds()) {
      sendClock(from, false); // It may be as mistaken about this site's figure.
    }
    peer.retentionSeconds = clock.retentionSeconds();
    // The peer's newest date, and else its last reading, shows whether this one was held up.
    Dated last = peer.dates[Lane.URGENT.ordinal()];
    long runMillis = peer.newestDate.millis() - last.millis();
    long readingMillis =
        clock.millis() + (peer.withholds ? 0 : Math.max(0, runMillis - 1000 * stepAfter(last)));
    long ageMillis = site.nowMillis - peer.heardMillis - (readingMillis - peer.readingMillis);
    boolean heldUp = ageMillis > 1000 * stepSeconds();
    if (!heldUp) {
      // Otherwise dates go on from the last, which is safe even if the peer has lost time unawares.
      peer.readingMillis = readingMillis;
      peer.heardMillis = site.nowMillis;
      peer.heardLostMillis = lostMillis;
    }
    peer.wallLeadMillis =
        clock.wallMillis()
            - site.nowMillis
            + readingMillis
            - clock.millis()
            + (heldUp ? ageMillis : 0);
    date(from);
  }

  void onDated(int from, Dated dated) {
    Peer peer = peers[from];
    peer.dates[arrivingLane.ordinal()] = dated;
    peer.withholds &= arrivingLane != Lane.URGENT;
    if (!dated.behind()) {
      peer.vouchedSeconds[arrivingLane.ordinal()] =
          horizonAt(peer, dated, retentionSeconds + (PROMPT_STEPS + 1) * stepSeconds());
    }
  }

  void onUndated(int from) {
    peers[from].withholds = true;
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
    Dated date = peer.dates[arrivingLane.ordinal()];
    boolean unbounded = arrivingLane == Lane.URGENT && peer.withholds;
    long latestSecond = unbounded ? timeline.now() : latestAfter(peer, date);
    return new Dating(
        new Made(Math.min(earliestAfter(peer, date), latestSecond), latestSecond),
        lapsedForArrival(from));
  }

  /** The date before the message that is being received, if that came in a bulk lane. */
  @Nullable Dated bulkDateOfArrival(int from) {
    return from != site.self && arrivingLane == Lane.BULK
        ? peers[from].dates[Lane.BULK.ordinal()]
        : null;
  }

  /** Takes in a message that came earlier, behind that date in the site's bulk lane. */
  void asIfArriving(int from, Dated date, Runnable receipt) {
    Lane lane = arrivingLane;
    Dated present = peers[from].dates[Lane.BULK.ordinal()];
    arrivingLane = Lane.BULK;
    peers[from].dates[Lane.BULK.ordinal()] = date;
    receipt.run();
    peers[from].dates[Lane.BULK.ordinal()] = present;
    arrivingLane = lane;
  }

  /** Whether the date rests on a reading of this site's that is overdue. */
  boolean isOutOfTouch(Dated date) {
    return date.readingMillis() / 1000 < timeline.now() - overdueSeconds();
  }

  /** The moment of a date, counted back from the peer's newest by how far its clock has run. */
  private long countedBack(Peer peer, long millis) {
    return timeline.latest(peer.newestDateSecond) - (peer.newestDate.millis() - millis) / 1000;
  }

  /**
   * The time that the peer's clock has lost since a date's reading, less what its outages before
   * and after that date account for by its wall clock.
   */
  private long unexplainedSeconds(Peer peer, Dated date) {
    long lostSinceSeconds = (peer.newestDate.lostMillis() - date.lostMillis()) / 1000;
    return countedBack(peer, date.millis()) - lostSinceSeconds - date.offSeconds() - date.second();
  }

  /** How far two tolerable errors put an outage's length out, and less under a short period. */
  private long toleratedSeconds() {
    return Math.min(2 * WALL_ERROR_MILLIS / 1000, retentionSeconds / 12);
  }

  /**
   * Whether those outages account for the lost time, but for a tolerable error at either end. If
   * not, the peer was suspended or its wall clock is far out, and the time may have been lost on
   * either side of the date.
   */
  private boolean isPlaced(Peer peer, Dated date) {
    long unexplained = unexplainedSeconds(peer, date);
    return !follows(date, peer.newestDate)
        && unexplained >= -stepSeconds() - toleratedSeconds()
        && unexplained <= 2 * stepSeconds() + toleratedSeconds();
  }

  /** By how much either outage may be shorter than the wall clock says, beyond a step. */
  private long overstatedSeconds(Peer peer, Dated date) {
    return Math.max(0, -unexplainedSeconds(peer, date) - stepSeconds());
  }

  /** The first moment at which what follows the date can have happened. */
  private long earliestAfter(Peer peer, Dated date) {
    long offSeconds = date.offSeconds() - stepSeconds();
    if (offSeconds <= 0 || !isPlaced(peer, date)) {
      return date.second();
    }
    // A wall clock that was fast at the date moves time from the outages after it to the one
    // before.
    boolean wasOffAgain = peer.newestDate.steadySinceMillis() > date.steadySinceMillis();
    long doubtSeconds =
        Math.max(overstatedSeconds(peer, date), wasOffAgain ? toleratedSeconds() : 0);
    return date.second() + Math.max(0, offSeconds - doubtSeconds);
  }

  /** The last, if the peer's next date follows within a step of its clock. */
  private long latestAfter(Peer peer, Dated date) {
    if (!follows(peer.newestDate, date)) {
      return timeline.now(); // No date follows it, and the peer may have been suspended before it.
    }
    long lostSeconds = peer.absences.lostAfter(date.millis() / 1000 + stepAfter(date));
    if (isPlaced(peer, date)) {
      // A wall clock that was slow at the date moves time from the outage before it to those after.
      boolean wasOff = date.steadySinceMillis() > date.millis() - date.elapsedMillis();
      long doubtSeconds = Math.max(overstatedSeconds(peer, date), wasOff ? toleratedSeconds() : 0);
      long lostSinceSeconds = (peer.newestDate.lostMillis() - date.lostMillis()) / 1000;
      lostSeconds = Math.max(lostSeconds, lostSinceSeconds - doubtSeconds);
    }
    long second = countedBack(peer, date.millis()) - lostSeconds;
    return Math.clamp(second + stepAfter(date) + 1, 0, timeline.now());
  }

  /** What precedes the result was more than so many seconds old at the peer's date. */
  private long horizonAt(Peer peer, Dated date, long ageSeconds) {
    long reading = date.readingMillis() / 1000;
    long seconds = earliestAfter(peer, date) - reading;
    long surely = date.second() - reading - ageSeconds;
    return Math.max(
        surely >= 0 ? reading + surely : timeline.before(reading, -surely),
        timeline.before(reading + seconds, ageSeconds));
  }

  /** Of a payment that the message which is being received says is so old. */
  Dating arrival(int from, Age age) {
    Made sent = from == site.self ? new Made(timeline.now(), timeline.now()) : arrival(from).made;
    long latestSecond =
        Math.clamp(sent.latestSecond - age.leastSeconds() + 1, 0, sent.latestSecond);
    long earliestSecond = timeline.before(sent.earliestSecond, age.mostSeconds());
    return datingOf(new Made(Math.clamp(earliestSecond, 0, latestSecond), latestSecond));
  }

  Dating datingOf(Made made) {
    return new Dating(made, timeline.before(made.earliestSecond, retentionSeconds));
  }

  /** Of a payment in the bulk lane that its site made when its own clock showed that second. */
  Made madeAtTheirs(int from, long second) {
    Dated date = peers[from].dates[Lane.BULK.ordinal()];
    long seconds = Math.max(0, date.millis() / 1000 - second);
    boolean steady = 1000 * second >= date.steadySinceMillis();
    if (seconds == 0 && steady) {
      return arrival(from).made;
    }
    var age = new Age(Math.max(0, seconds - 1), steady ? seconds + 1 : Age.UNBOUNDED);
    // A new heir is told of payments from before its own first moment.
    long latestSecond = arrival(from).made.latestSecond - age.leastSeconds() + 1;
    return latestSecond < 0 ? new Made(latestSecond, latestSecond) : arrival(from, age).made;
  }

  /** The last moment at which that site's clock can have shown a second that it now tells of. */
  long latestAtTheirs(int from, long second) {
    Peer peer = peers[from];
    long millis = 1000 * (second + 1);
    long sentSecond = arrival(from).made.latestSecond;
    return peer.newestDate.millis() <= millis
        ? sentSecond
        : Math.clamp(countedBack(peer, millis), 0, sentSecond);
  }

  /** The age of a payment that is on record here. */
  Age ageOf(RequestIds.Use use) {
    Made made = use.made();
    return new Age(
        Math.max(0, timeline.leastAge(made.latestSecond) - 1),
        timeline.now() - made.earliestSecond + stepSeconds() + 1,
        use.payersSecond());
  }

  /** The most that a site's own clock showed at any payment of which it has told so far. */
  long theirSecond(int payer, boolean arriving) {
    if (payer == site.self) {
      return site.nowSecond();
    }
    Peer peer = peers[payer];
    boolean inBulk = arriving && arrivingLane == Lane.BULK;
    if (!site.topology.roster().has(payer) || (peer.withholds && !inBulk)) {
      return Age.UNBOUNDED;
    }
    Dated date = arriving ? peer.dates[arrivingLane.ordinal()] : peer.newestDate;
    return date.millis() / 1000 + 2 * stepAfter(date);
  }

  /** When a record's payment was made, if the record alone must tell. */
  Made madeAt(Charge record) {
    long latestSecond = timeline.latest(record.second());
    if (record.second() <= peers[record.site()].undatedUntilSecond) {
      return new Made(0, latestSecond);
    }
    boolean prompt = record.second() > peers[record.site()].lateUntilSecond;
    // This site's own payments waited in no lane, so an earlier period's longer step is no matter.
    long stepSeconds = record.site() == site.self ? stepSeconds() : stepSecondsAt(record.second());
    long lateSeconds = prompt ? 2 * stepSeconds : undatedSecondsAt(record.second());
    return new Made(Math.max(0, timeline.earliest(record.second()) - lateSeconds), latestSecond);
  }

  void leaveUndated(int payer) {
    peers[payer].undatedUntilSecond = site.nowSecond();
  }

  /** A report that is later than this needs a note of its date beside its record. */
  long undatedSeconds() {
    return retentionSeconds / 8 + 2 * stepSeconds();
  }

  /** How late a report may have been whose record is of that second, and has no such note. */
  long undatedSecondsAt(long second) {
    return retentionSecondsAt(second) / 8 + 2 * stepSecondsAt(second);
  }

  /** All that waited in the site's bulk lane has been compared with the records of that moment. */
  void onPreviewed(int from, long millis) {
    peers[from].previewedSecond = timeline.before(millis / 1000, retentionSeconds);
  }

  /** The records before the resulting second are now more than so many seconds old. */
  long horizon(long ageSeconds) {
    return Math.max(
        site.nowMillis / 1000 - ageSeconds, timeline.secondAt(momentBefore(ageSeconds)));
  }

  /** What precedes the resulting moment is now more than so many seconds old. */
  long momentBefore(long ageSeconds) {
    return timeline.before(timeline.nowMillis() / 1000, ageSeconds);
  }

  /** What precedes the result had lapsed when the site sent what comes next in that lane. */
  long lapsedFor(int from, Lane lane) {
    return from == site.self
        ? momentBefore(retentionSeconds)
        : horizonAt(peers[from], peers[from].dates[lane.ordinal()], retentionSeconds);
  }

  /** The same for the message that is being received. */
  long lapsedForArrival(int from) {
    return lapsedFor(from, arrivingLane);
  }

  /** The same for a payment that waits further back in the bulk lane. */
  long lapsedFor(int from, Preview payment) {
    return Math.max(
        lapsedFor(from, Lane.BULK), horizonAt(peers[from], payment.date(), retentionSeconds));
  }

  /** The same for all that has yet to come from any site. A census may bring any payment. */
  long lapsedForAll() {
    long second = site.counting || site.postponedPayers != 0 ? 0 : momentBefore(retentionSeconds);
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
    toldAbsence.encode(
        out.count(formerRetentionSeconds).signed(shortenedSecond).count(datesDueMillis));
    timeline.save(out.count(steadySinceMillis).count(lostMillis).signed(wallMillis));
    out.count(behindUntilMillis).signed(trustedLeadMillis).signed(trustedMillis);
    out.signed(leastLeadMillis);
    for (int other = 0; other < site.topology.size(); other++) {
      Peer peer = peers[other];
      out.signed(peer.lateUntilSecond);
      if (other == site.self) {
        continue;
      }
      out.count(peer.retentionSeconds).signed(peer.wallLeadMillis).count(peer.readingMillis);
      out.signed(peer.heardMillis).count(peer.heardLostMillis).signed(peer.previewedSecond);
      Arrays.stream(peer.dates).forEach(date -> date.save(out));
      peer.newestDate.save(out.flag(peer.withholds).count(peer.newestDateSecond));
      peer.absences.save(out.signed(peer.undatedUntilSecond));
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
    formerRetentionSeconds = in.count();
    shortenedSecond = in.signed();
    datesDueMillis = in.count();
    toldAbsence = Absent.decode(in);
    steadySinceMillis = in.count();
    lostMillis = in.count();
    wallMillis = in.signed();
    timeline.load(in);
    behindUntilMillis = in.count();
    trustedLeadMillis = in.signed();
    trustedMillis = in.signed();
    leastLeadMillis = in.signed();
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
      peer.heardLostMillis = in.count();
      peer.previewedSecond = in.signed();
      Arrays.setAll(peer.dates, _ -> Dated.load(in));
      peer.withholds = in.flag();
      peer.newestDateSecond = in.count();
      peer.newestDate = Dated.load(in);
      peer.undatedUntilSecond = in.signed();
      peer.absences.load(in);
      Arrays.setAll(peer.vouchedSeconds, _ -> in.signed());
    }
    in.repeat(() -> peers[in.below(Topology.MAX_SITES)].withheld = Dated.decode(in));
  }
}
