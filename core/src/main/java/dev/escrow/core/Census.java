package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Payment;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Step;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every book exact after the {@link Roster} has changed, while callers go on spending.
 *
 * <p>A book's ceiling and its columns disagree by what a fenced site took with it, but also by
 * whatever is in flight: charges and reports travel apart, and so do the two ends of a gift. So for
 * the count a site is <em>strict</em>: it sends each charge together with its report, and both ends
 * mark its gifts in theirs. Markers, from every member to every other, then flush out the rest
 * (Chandy and Lamport, 1985). What a book still cannot account for is lost.
 *
 * <p>No site is strict while a member is cut off. The census cannot end then, and charges would
 * pile up in the urgent lane. So a site that sees a cut starts a new <em>round</em>, which waits
 * until every member is connected and then counts afresh. Cuts that kept coming would thus keep it
 * from ever ending. So once it has lost over a minute's work, a site sits a cut out for as long as
 * it has lost beyond that.
 *
 * <p>The members also tell a lost steward's heir of the {@link Payments} that it had not settled,
 * and each other of a lost site's latest sales ({@link Copies}).
 *
 * <p>Markers name their roster and round, and a change of either starts the census again. Until it
 * ends, a newly fenced site still counts as cut off, so no half-built book calls a balance
 * insufficient.
 */
final class Census {
  /** What a site has done. From BEGUN on, each stage waits until all have reached the last. */
  enum Stage {
    /** It takes nothing more from fenced sites, and is not strict. */
    CALLED,
    /** It sees no member cut off. */
    CONNECTED,
    /**
     * It is strict. Its last unmarked gift, its last unreported charge and its copies of the lost
     * sites' sales are ahead of this marker.
     */
    BEGUN,
    /** It has had every such gift, and has told of every holding. */
    COUNTED,
    /** It has told of every payment that a lost steward had not settled. */
    RECOUNTED,
    /** It has told the heir which of the others' unsettled payments it had made too. */
    COMPARED,
    /** It has had every report and charge, and has closed its books. */
    CLOSED;

    static final Stage[] ALL = values();
  }

  /** One visit to each position of a list that may grow meanwhile. */
  private record Pass(LongSupplier end, LongConsumer visit) {}

  /** A record of the outbox for a fenced site. */
  private record Place(int fencedSite, Lane lane, long record) {
    /** Its outbox's place among all, in the order in which they are recounted. */
    int pass() {
      return fencedSite * Lane.ALL.size() + lane.ordinal();
    }

    boolean isIn(Unsettled records) {
      Frame frame = records.frame();
      return records.fencedSite() == fencedSite
          && frame.lane() == lane
          && frame.first() <= record
          && record < frame.end();
    }
  }

  // The items that are visited in one lap of the links, and in one that found a queue.
  private static final int BATCH = 8_000;
  private static final int QUEUED_BATCH = 500;

  /** An entry's share of the recount, which is about 750 IDs. */
  private static final int RECOUNT_BYTES = 16 << 10;

  // The recount waits while a member has yet to confirm so many records, of a kilobyte at most.
  private static final int RECOUNT_WINDOW = 1024;
  private static final int RECOUNT_WINDOW_ON_FULL_DISKS = 64;

  private static final long LOSABLE_MILLIS = 60_000;

  private final Site site;
  private final Holdings holdings;
  private final Steward steward;
  private final Estates estates;
  private final Losses losses;
  private final Names names;
  private final RequestIds ids;
  private final List<Pass> passingOn;
  private final List<Pass> counting;
  private final List<Pass> closing;

  /** Each site's latest marker, this one's included. */
  private final @Nullable Step[] steps = new Step[Topology.MAX_SITES];

  /** The sites that were fenced when a census last ended. */
  private int writtenOff;

  /** The sites that have joined since then. */
  private int newcomers;

  private Consent consent = Consent.NONE;

  // When this round began to count, when it last saw every member, and what earlier ones took.
  private long begunMillis;
  private long connectedMillis;
  private long lostMillis;

  // How far this stage's sweep has come.
  private int pass;
  private long position;

  /** This site's clock at the last date that the recount has passed. */
  private long datedMillis;

  Census(
      Site site,
      Holdings holdings,
      Steward steward,
      Estates estates,
      Losses losses,
      Names names,
      RequestIds ids) {
    this.site = site;
    this.holdings = holdings;
    this.steward = steward;
    this.estates = estates;
    this.losses = losses;
    this.names = names;
    this.ids = ids;
    passingOn =
        List.of(
            new Pass(estates.copies::orphans, estates.copies::passOn),
            new Pass(
                () -> followsASecondLoss() ? names.size() : 0,
                position -> estates.tellOfLostSales(names.get(position))));
    counting =
        List.of(over(holdings.table, holdings::handIn), over(estates.table, this::inheritIfDue));
    closing = List.of(over(steward.books, losses::close), overNames(this::passOnName));
  }

  /** The fenced sites that must still count as cut off. */
  int missedSites() {
    return site.topology.roster().fenced() & ~writtenOff;
  }

  Consent consent() {
    return consent;
  }

  /**
   * Whether this site's fences are {@linkplain Consent agreed}. Until then the fenced sites may be
   * part of a majority that knows of none.
   *
   * @param assumed members that are to count as having logged them
   */
  boolean fencesAreKnown(int assumed) {
    return consentAssuming(assumed).agreed() == site.topology.roster().fenced();
  }

  private Consent consentAssuming(int assumed) {
    Roster roster = site.topology.roster();
    if (consent.agreed() == roster.fenced()) {
      return consent;
    }
    int aware = assumed;
    for (int member = 0; member < roster.size(); member++) {
      Step step = steps[member];
      if (roster.has(member) && step != null && step.roster().fenced() == roster.fenced()) {
        aware |= 1 << member;
      }
    }
    return consent.after(roster, fewestSitesLogged(), aware);
  }

  /** The size of the shortest roster that some site of the electorate may still have. */
  int fewestSitesLogged() {
    Roster roster = site.topology.roster();
    return IntStream.range(0, roster.size())
        .filter(consent.electorate(roster.size())::has)
        .map(this::sitesLoggedBy)
        .reduce(roster.size(), Math::min);
  }

  private int sitesLoggedBy(int other) {
    Step step = steps[other];
    return step == null ? Math.max(site.topology.founders(), other + 1) : step.roster().size();
  }

  /** Takes an operator's word that these sites, which are fenced or about to be, are gone. */
  void waive(int sites) {
    consent = consent.and(new Consent(0, sites));
  }

  void startAgain() {
    site.censusRound++;
    call();
  }

  private boolean followsASecondLoss() {
    return missedSites() != 0 && Integer.bitCount(site.topology.roster().fenced()) > 1;
  }

  /** A site that has just joined has the right roster, but has yet to take part. */
  boolean hasBegunFor(Roster roster) {
    return reached(site.self, roster, Stage.CALLED);
  }

  void begin(int joined) {
    newcomers |= joined;
    call();
    site.returns.tellMembersOf(missedSites());
    // At once, so that a new site's few sales reach their stewards ahead of its first pong.
    for (int row = 0; row < Math.min(holdings.table.size(), BATCH); row++) {
      holdings.open(holdings.table.key(row));
    }
  }

  /**
   * Starts a round. Nothing that this site does from now on may reach a steward that still takes it
   * to be strict, or that has not heard of a fence. So in those cases the marker takes both lanes.
   */
  private void call() {
    if (site.counting && ownStep().stage() != Stage.CALLED) {
      lostMillis += site.nowMillis - begunMillis;
    }
    announce(Stage.CALLED);
    if (site.strict || missedSites() != 0) {
      forEachOther(other -> site.streams.send(other, Lane.BULK, ownStep()));
    }
    losses.forgetGifts();
    site.counting = true;
    site.strict = false;
  }

  void onStep(int from, Step step) {
    if (step.round() > site.censusRound) {
      site.censusRound = step.round();
      call();
    }
    // The bulk lane's copy of a call may come after later markers, so only its fences are news.
    Step last = steps[from];
    if (step.stage() != Stage.CALLED
        || last == null
        || (step.roster().fenced() & ~last.roster().fenced()) != 0) {
      steps[from] = step;
    }
    consent = consent.and(step.consent().within(step.roster()));
    consent = consentAssuming(0);
  }

  /** Runs before an entry's messages, when this site has none in flight to itself. */
  void advance(@Nullable Unsettled unsettled) {
    if (!site.counting) {
      return;
    }
    if (ids.haveEnded(site.fencedMillis / 1000)) {
      // No round could recount these any more, and the census may be waiting for their space.
      site.streams.dropWhatWaitsForFencedSites();
    }
    Stage stage = ownStep().stage();
    boolean memberIsCut = memberIsCut();
    if (!memberIsCut) {
      connectedMillis = site.nowMillis;
    }
    if (stage == Stage.CALLED) {
      // A witness's copies of a fenced site's sales must be ahead of its markers.
      if (!memberIsCut && !estates.deferrals.areDue()) {
        begunMillis = site.nowMillis;
        announce(Stage.CONNECTED);
      }
    } else if (stage == Stage.CLOSED && allReached(stage)) {
      end();
    } else if (memberIsCut) {
      if (site.nowMillis - connectedMillis >= lostMillis - LOSABLE_MILLIS) {
        startAgain();
      }
    } else if (allReached(stage) && site.postponedPayers == 0) {
      site.strict = true;
      Stage next = Stage.ALL[stage.ordinal() + 1];
      if (workTowards(next, unsettled)) {
        announce(next);
      }
    }
  }

  private boolean memberIsCut() {
    return (site.view.cut() & site.topology.roster().members()) != 0;
  }

  /** Does one entry's share of a stage's work, and tells whether all of it is done. */
  private boolean workTowards(Stage stage, @Nullable Unsettled unsettled) {
    return switch (stage) {
      case CALLED, CONNECTED, COMPARED -> true;
      // These go to every member, and so keep pace with the slowest, as a recount does.
      case BEGUN -> (position == 0 || longestBulkLane() < RECOUNT_WINDOW) && sweep(passingOn);
      case COUNTED -> site.congestion.lapIsOver() && sweep(counting);
      case RECOUNTED -> recount(unsettled);
      case CLOSED -> site.congestion.lapIsOver() && closeMoreBooks();
    };
  }

  private boolean closeMoreBooks() {
    boolean allClosed = sweep(closing);
    if (allClosed) {
      estates.bequests.endRestating(estates.lostBooks());
    }
    return allClosed;
  }

  private void end() {
    site.counting = false;
    site.counted = true;
    site.strict = false;
    lostMillis = 0;
    newcomers = 0;
    writtenOff = site.topology.roster().fenced();
    losses.endCensus();
    estates.copies.dropOrphans();
    steward.reviewAll(); // Refusals may have waited for the census.
    site.streams.dropWhatWaitsForFencedSites();
  }

  private Step ownStep() {
    return requireNonNull(steps[site.self]);
  }

  private void announce(Stage stage) {
    pass = 0;
    position = 0;
    Roster roster = site.topology.roster();
    steps[site.self] = new Step(roster, consent, site.censusRound, stage, 0);
    consent = consentAssuming(0);
    forEachOther(
        other ->
            site.send(
                other,
                new Step(roster, consent, site.censusRound, stage, site.streams.bulkEnd(other))));
  }

  private void forEachOther(IntConsumer action) {
    IntStream.range(0, site.topology.size()).filter(other -> other != site.self).forEach(action);
  }

  private boolean allReached(Stage stage) {
    Roster roster = site.topology.roster();
    for (int member = 0; member < roster.size(); member++) {
      if (roster.has(member) && !reached(member, roster, stage)) {
        return false;
      }
    }
    return true;
  }

  /** A marker counts only once the charges that were sent before it have arrived too. */
  private boolean reached(int member, Roster roster, Stage stage) {
    Step step = steps[member];
    return step != null
        && step.roster().equals(roster)
        && step.round() == site.censusRound
        && step.stage().compareTo(stage) >= 0
        && site.streams.cursor(member, Lane.BULK) >= step.bulkEnd();
  }

  /** Visits one batch, and tells whether the sweep is over. */
  private boolean sweep(List<Pass> passes) {
    int left = site.congestion.queued() ? QUEUED_BATCH : BATCH;
    while (left > 0 && pass < passes.size()) {
      Pass current = passes.get(pass);
      if (position < current.end.getAsLong()) {
        current.visit.accept(position++);
        left--;
      } else {
        pass++;
        position = 0;
      }
    }
    return pass == passes.size();
  }

  private static Pass over(Table table, Consumer<Key> visit) {
    return new Pass(table::size, row -> visit.accept(table.key((int) row)));
  }

  private Pass overNames(Consumer<Names.Name> visit) {
    return new Pass(names::size, position -> visit.accept(names.get(position)));
  }

  /**
   * Each payment that is recounted goes to every member. So the recount keeps pace with the slowest
   * of them, or it would copy the whole backlog into every outbox.
   */
  @Nullable Unsettled nextUnsettled(boolean disksFull) {
    boolean due = site.counting && ownStep().stage() == Stage.COUNTED && allReached(Stage.COUNTED);
    Place next = due && !memberIsCut() ? nextToRecount() : null;
    if (next == null
        || longestBulkLane() >= (disksFull ? RECOUNT_WINDOW_ON_FULL_DISKS : RECOUNT_WINDOW)) {
      return null;
    }
    Outbox outbox = site.streams.outbox(next.fencedSite, next.lane);
    return new Unsettled(next.fencedSite, outbox.frame(next.record, RECOUNT_BYTES));
  }

  /** A withheld charge is recounted though its ID has been forgotten, by the date before it. */
  Unsettled abridge(Unsettled records, Predicate<Key> isOnRecord) {
    long withheld = site.streams.outbox(records.fencedSite(), records.frame().lane()).sendableEnd();
    return records.keeping(
        (number, message) ->
            (message instanceof Payment payment && isOnRecord.test(payment.id()))
                || (number >= withheld
                    && (message instanceof Message.Dated || message instanceof Message.Charged)));
  }

  private long longestBulkLane() {
    Roster roster = site.topology.roster();
    return IntStream.range(0, roster.size())
        .filter(roster::has)
        .mapToObj(member -> site.streams.outbox(member, Lane.BULK))
        .mapToLong(outbox -> outbox.end() - outbox.start())
        .max()
        .orElse(0);
  }

  private @Nullable Place nextToRecount() {
    for (int rest = missedSites(); rest != 0; rest &= rest - 1) {
      int fenced = Integer.numberOfTrailingZeros(rest);
      for (Lane lane : Lane.ALL) {
        Outbox outbox = site.streams.outbox(fenced, lane);
        var place = new Place(fenced, lane, outbox.firstUnsettled());
        if (place.pass() == pass && place.record < position) {
          place = new Place(fenced, lane, position);
        }
        if (place.pass() >= pass && place.record < outbox.end()) {
          return place;
        }
      }
    }
    return null;
  }

  /**
   * Tells whether the recount is over. The other payment of a duplicate may have been settled, so
   * only its own site knows of it, and every member is told.
   */
  private boolean recount(@Nullable Unsettled unsettled) {
    Place next = nextToRecount();
    if (next != null && unsettled != null && next.isIn(unsettled)) {
      Frame frame = unsettled.frame();
      Outbox outbox = site.streams.outbox(next.fencedSite, next.lane);
      for (long number = next.record; number < frame.end(); number++) {
        byte[] record = frame.records().get((int) (number - frame.first()));
        if (number == outbox.sendableEnd()) {
          datedMillis = outbox.withheldMillis();
        }
        for (Message message : site.streams.paymentsIn(next.fencedSite, next.lane, record)) {
          if (message instanceof Message.Dated date) {
            datedMillis = date.millis();
          } else if (message instanceof Payment payment) {
            boolean unreturned = isUnreturned(next, number, payment);
            recount(payment, unreturned && number >= outbox.sendableEnd(), unreturned);
          }
        }
      }
      pass = next.pass();
      position = frame.end();
    }
    return nextToRecount() == null;
  }

  private void recount(Payment payment, boolean wasWithheld, boolean unreturned) {
    List<RequestIds.Use> known = ids.paidHere(payment.id());
    RequestIds.Use inOutbox = wasWithheld ? useInOutbox(payment) : null;
    List<RequestIds.Use> uses =
        inOutbox != null && known.stream().allMatch(use -> isLaterUse(use, inOutbox))
            ? List.of(inOutbox)
            : known;
    boolean isThatUse = uses.size() == 1 && predatesFence(uses.getFirst());
    for (int use = 0; use < uses.size(); use++) {
      tellMembers(
          recounted(payment, uses, use, isThatUse && wasWithheld, isThatUse && unreturned),
          uses.get(use));
    }
  }

  /** A site's uses of an ID are a period apart, and each has its own report. */
  private boolean isLaterUse(RequestIds.Use use, RequestIds.Use than) {
    long apartSeconds = use.made().earliestSecond() - than.made().latestSecond();
    return apartSeconds > site.clocks.retentionSeconds() / 2
        && ids.haveBeenForgotten(than.made().earliestSecond());
  }

  /**
   * Full disks make a site forget its IDs, but a withheld charge is still in its outbox. One that
   * lost time has blurred is left out, since it might be listed as a duplicate of another use.
   */
  private RequestIds.@Nullable Use useInOutbox(Payment payment) {
    long second = datedMillis / 1000;
    long stepSeconds = site.clocks.stepSecondsAt(second);
    long earliest = site.timeline.earliest(second);
    long latest = site.timeline.latest(Math.min(second + stepSeconds + 1, site.nowSecond()));
    var made = new Clocks.Made(earliest, latest);
    return latest - earliest > 3 * stepSeconds
        ? null
        : new RequestIds.Use(site.self, payment.units(), made, second);
  }

  /**
   * A grant may have been shared, so only a charge counts. An heir that is lost too may have been
   * told of that, and have returned its duplicate. And a new site, or a lost one that the steward
   * had not fenced, may have been the only one to hear how far it had read. Then the charge must
   * never have left this site, and so too if that steward was an heir, which keeps some returns.
   */
  private boolean isUnreturned(Place place, long record, Payment payment) {
    int lostHeirs = site.topology.roster().fenced() & ~(1 << place.fencedSite);
    boolean knowsOfAllReturns =
        site.topology.firstStewardOf(payment.account()) == place.fencedSite
            && site.returns.coversNewsTo(place.fencedSite, lostHeirs)
            && !site.listings.expectsANewSite();
    long read =
        knowsOfAllReturns
            ? site.returns.readBy(place.fencedSite, place.lane)
            : site.streams.outbox(place.fencedSite, place.lane).sendableEnd();
    return payment instanceof Message.Charged
        && record >= read
        && (site.heirsTold & lostHeirs) == 0;
  }

  private boolean predatesFence(RequestIds.Use ours) {
    return ours.payersSecond() <= site.fencedMillis / 1000;
  }

  /**
   * The ID may have been used again since, and then its strict report must reach the heir first.
   * Ranked payments must reach it in their order.
   */
  private void tellMembers(Recounted news, RequestIds.Use ours) {
    int members = site.topology.roster().members();
    int heir = site.topology.stewardOf(news.account());
    site.heirsTold |= 1 << heir;
    if (news.rank() > 0
        || ours.made().latestSecond() >= site.timeline.earliest(begunMillis / 1000)) {
      site.streams.send(heir, Lane.URGENT, news);
      members &= ~(1 << heir);
    }
    site.sendToAll(members, news);
  }

  /**
   * A payment that this site made after the fence must reach the heir before any mention of it
   * here. If it was made while the site was strict, the urgent lane keeps that order. The earlier
   * ones have arrived, since all sites had COUNTED. News from an earlier round is ignored, because
   * this round repeats it.
   */
  void onRecounted(int from, Recounted payment) {
    int heir = site.topology.stewardOf(payment.account());
    boolean isOfThisRound = reached(site.self, site.topology.roster(), Stage.COUNTED);
    if (heir != site.self && isOfThisRound) {
      recountCopies(from, payment, heir);
    }
    if (heir == site.self) {
      // It may have been meant for an earlier heir, which has then returned its duplicate.
      boolean isOfEarlierFences = payment.lost() != site.topology.roster().fenced();
      steward.onRecounted(from, isOfEarlierFences ? payment.asMaybeReturned() : payment);
    } else if (from != site.self && isOfThisRound) {
      long lapsedSecond = site.clocks.arrival(from, payment.age()).lapsedSecond();
      List<RequestIds.Use> uses = ids.paidHere(payment.id());
      uses.removeIf(ours -> ours.made().latestSecond() < lapsedSecond);
      for (int use = 0; use < uses.size(); use++) {
        site.heirsTold |= 1 << heir;
        site.streams.send(
            heir,
            Lane.URGENT,
            recounted(payment, uses, use, /* withheld= */ false, /* unreturned= */ false));
      }
    }
  }

  /** A keeper speaks for the lost sites that had paid for the same ID. */
  private void recountCopies(int from, Recounted payment, int heir) {
    for (RequestIds.Use copy : ids.copiesOf(payment.id(), payment.lost())) {
      if (copy.made().latestSecond() >= site.clocks.arrival(from, payment.age()).lapsedSecond()) {
        Age age = site.clocks.ageOf(copy);
        site.send(
            heir,
            new Message.RecountedFor(
                payment.account(), payment.id(), copy.payer(), copy.units(), age));
      }
    }
  }

  private Recounted recounted(
      Payment payment, List<RequestIds.Use> uses, int use, boolean withheld, boolean unreturned) {
    RequestIds.Use ours = uses.get(use);
    int equal = 0;
    int rank = 0;
    for (int other = 0; other < uses.size(); other++) {
      equal += uses.get(other).units() == ours.units() ? 1 : 0;
      rank = other == use ? equal : rank;
    }
    Age age = site.clocks.ageOf(ours);
    return new Recounted(
        payment.account(),
        payment.id(),
        ours.units(),
        age,
        withheld,
        unreturned,
        site.topology.roster().fenced(),
        equal == 1 || uses.size() > RequestIds.MAX_RANK ? 0 : rank);
  }

  private void inheritIfDue(Key account) {
    if (site.topology.stewardOf(account) == site.self) {
      estates.inherit(steward.open(account));
    }
  }

  private void passOnName(Names.Name name) {
    if (site.topology.stewardOf(name.account()) == site.self) {
      estates.bequests.add(Bequest.ofName(name.account(), name.text()));
      estates.introduce(name, newcomers);
    }
  }

  void save(Encoder out) {
    out.flag(site.counting).flag(site.counted).flag(site.strict).count(writtenOff).count(newcomers);
    consent.encode(out).count(site.censusRound).count(pass).count(position).count(site.heirsTold);
    out.count(datedMillis).count(begunMillis).count(connectedMillis).count(lostMillis);
    for (Step step : Arrays.copyOf(steps, site.topology.size())) {
      out.flag(step != null);
      if (step != null) {
        step.encode(out);
      }
    }
  }

  void load(Decoder in) {
    site.counting = in.flag();
    site.counted = in.flag();
    site.strict = in.flag();
    writtenOff = (int) in.count();
    newcomers = (int) in.count();
    consent = Consent.decode(in);
    site.censusRound = in.count();
    pass = (int) in.count();
    position = in.count();
    site.heirsTold = (int) in.count();
    datedMillis = in.count();
    begunMillis = in.count();
    connectedMillis = in.count();
    lostMillis = in.count();
    Arrays.setAll(steps, from -> from < site.topology.size() && in.flag() ? Step.decode(in) : null);
  }
}
