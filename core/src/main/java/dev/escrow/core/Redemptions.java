package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Message.Borrow;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Counted;
import dev.escrow.core.Message.Gift;
import dev.escrow.core.Message.Grant;
import dev.escrow.core.Message.GrantCopy;
import dev.escrow.core.Message.Poll;
import dev.escrow.core.Message.Refuse;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides this site's redemptions. One that local rights cover is answered in its own entry. Any
 * other is parked, and waits in one of three ways:
 *
 * <ul>
 *   <li>It asks the steward, which grants or refuses it ({@link Asks}).
 *   <li>If the steward is cut off, it borrows from the sites still in reach ({@link Borrowing}).
 *   <li>If the steward has refused it without the rights of sites that only this one reaches, it
 *       borrows from those and asks again ({@link Errand}).
 * </ul>
 *
 * An ID waits in only one way at a time, and one that has asked the steward spends local rights
 * only by withdrawing that ask, so no ID is paid for twice at one site.
 *
 * <p>A refusal, or a lookup's "not charged", is final for the attempts that their callers had given
 * up on by then. Such an attempt can reach the log after the call that was refused, so one that may
 * have been overtaken is <em>stale</em>. It is refused or replayed like any other, but not charged.
 * If it is parked, a {@link Confirmation} that its caller still waits can renew it, and its grant
 * is {@linkplain HeldVerdicts held} for that. Otherwise it is turned back with {@link No#STALE}.
 * Two copies of one attempt are treated like two attempts, so the refusal of either is final for
 * the other, unless that one {@linkplain Redeem#replaces replaces} it.
 */
final class Redemptions {
  /** One account gets at most half of this room, which lasts a hot one almost a second. */
  private static final int SHARED_PARKED = 100_000;

  /** The room beyond the shared part is for the few places that every account may have. */
  private static final int MAX_PARKED = 150_000;

  /**
   * Far more than retries need. The work of deciding them grows with the square of their number.
   */
  private static final int MAX_PARKED_PER_ID = 100;

  /**
   * While partitioned, the caller of one that has been parked this long may have been told to
   * retry. That is done at 150 ms, which include the way into the log and two slow commits.
   */
  private static final long PATIENCE_MILLIS = 50;

  /** How long a grant is held for a confirmation, which takes a round trip. */
  private static final long HOLD_MILLIS = 1_000;

  /** The bound on the units in reach until a round has counted them. */
  private static final long UNCOUNTED = Long.MAX_VALUE;

  /**
   * @param toppedUp its account's {@link LateRefusals#toppedUp} as it began to wait
   * @param received its account's {@link Gifts#received} as it last asked the steward
   */
  private record Attempt(
      long ticket, Redeem request, long sinceMillis, long toppedUp, long received, boolean stale) {
    Key id() {
      return request.id().key();
    }

    long awaitedMillis() {
      return sinceMillis - request.ageMillis();
    }

    Attempt with(long newReceived, boolean newStale) {
      return new Attempt(ticket, request, sinceMillis, toppedUp, newReceived, newStale);
    }

    void save(Encoder out) {
      request.encode(
          out.count(ticket).count(sinceMillis).word(toppedUp).word(received).flag(stale));
    }

    static Attempt load(Decoder in) {
      long ticket = in.count();
      long sinceMillis = in.count();
      long toppedUp = in.word();
      long received = in.word();
      boolean stale = in.flag();
      return new Attempt(
          ticket, (Redeem) Request.decode(in), sinceMillis, toppedUp, received, stale);
    }
  }

  private final Site site;
  private final Holdings holdings;
  private final Purchases purchases;
  private final Asks asks;
  private final RequestIds ids;
  private final Reads reads;
  private final LateRefusals lateRefusals;
  private final RecentRefusals recentRefusals;
  private final GivenLeases leases;
  private final HeldVerdicts held = new HeldVerdicts();

  private final Map<Long, Attempt> parked = new LinkedHashMap<>();
  private final Map<Key, List<Attempt>> parkedById = new HashMap<>();
  private final Quota quota = new Quota(SHARED_PARKED);
  private final Map<Key, Borrowing> borrowings = new LinkedHashMap<>();
  private final Map<Key, Errand> errands = new LinkedHashMap<>();

  /** The last from each steward. */
  private final Map<Integer, Counted> counts = new TreeMap<>();

  /** The number of the last round of either. */
  private long lastRound;

  // These last only until the end of an entry.
  private final Set<Key> changedBorrowings = new LinkedHashSet<>();
  private final Set<Key> changedErrands = new LinkedHashSet<>();
  private final List<Attempt> newlyParked = new ArrayList<>();

  Redemptions(
      Site site,
      Holdings holdings,
      Purchases purchases,
      Asks asks,
      RequestIds ids,
      Reads reads,
      LateRefusals lateRefusals,
      RecentRefusals recentRefusals,
      GivenLeases leases) {
    this.site = site;
    this.holdings = holdings;
    this.purchases = purchases;
    this.asks = asks;
    this.ids = ids;
    this.reads = reads;
    this.lateRefusals = lateRefusals;
    this.recentRefusals = recentRefusals;
    this.leases = leases;
  }

  void redeem(long ticket, Redeem request, boolean disksFull) {
    if (leases.covers(request.id().key())) {
      leases.decide(ticket, request);
      return;
    }
    boolean stale =
        request.ageMillis() > 0 && isStale(ticket, request, site.nowMillis - request.ageMillis());
    long toppedUp = lateRefusals.toppedUp(request.account());
    Attempt attempt = new Attempt(ticket, request, site.nowMillis, toppedUp, 0, stale);
    Answer answer = disksFull ? answerWithoutSpace(request) : answerAtOnce(attempt);
    if (answer != null) {
      answer(attempt, answer);
      if (answer == No.CUT_OFF) {
        offerLease(request);
      }
      return;
    }
    // A kept refusal must not answer a retry while this attempt may be charged.
    lateRefusals.forget(request.id().key());
    park(attempt);
    newlyParked.add(attempt);
    if (site.stewardReach(request.account()) == Reach.CUT) {
      borrowingFor(request.account()).tickets.add(ticket);
    } else {
      askSteward(attempt);
    }
  }

  private void askSteward(Attempt attempt) {
    long received = received(attempt.request.account());
    if (received != attempt.received) {
      replace(attempt, attempt.with(received, attempt.stale));
    }
    asks.ask(attempt.ticket, attempt.request, attempt.stale);
  }

  private long received(Key account) {
    return holdings.gifts.received(account, site.topology.size());
  }

  private void replace(Attempt attempt, Attempt changed) {
    parked.put(attempt.ticket, changed);
    List<Attempt> sameId = requireNonNull(parkedById.get(attempt.id()));
    sameId.set(sameId.indexOf(attempt), changed);
  }

  /**
   * Whether a call that was sent after the caller gave up on this one may be ahead of it in the
   * log, and has been refused or may yet be.
   */
  private boolean isStale(long ticket, Redeem request, long awaitedMillis) {
    return recentRefusals.anySince(request, awaitedMillis)
        || hasParkedTwin(
            request, twin -> twin.ticket < ticket && twin.sinceMillis >= awaitedMillis);
  }

  void onConfirmation(Confirmation news) {
    Attempt attempt = parked.get(news.ticket());
    if (attempt == null || !attempt.stale) {
      return;
    }
    if (news.waiting()) {
      renewUnlessStale(attempt, site.nowMillis - news.ageMillis());
      return;
    }
    abandon(attempt, No.UNDECIDED);
    // Or each of an impatient caller's retries could leave the next one stale.
    for (Attempt twin : List.copyOf(parkedById.getOrDefault(attempt.id(), List.of()))) {
      if (twin.stale) {
        renewUnlessStale(twin, twin.awaitedMillis());
      }
    }
  }

  private void renewUnlessStale(Attempt attempt, long awaitedMillis) {
    if (isStale(attempt.ticket, attempt.request, awaitedMillis)) {
      return;
    }
    replace(attempt, attempt.with(attempt.received, false));
    if (isAsking(attempt)) {
      asks.renew(attempt.ticket, attempt.request.account());
    }
  }

  /** Whether such an attempt with the same ID and units is parked. */
  private boolean hasParkedTwin(Redeem request, Predicate<Attempt> such) {
    List<Attempt> sameId = parked.isEmpty() ? null : parkedById.get(request.id().key());
    return sameId != null
        && sameId.stream().anyMatch(a -> a.request.units() == request.units() && such.test(a));
  }

  /** A refusal is given only if no earlier attempt can still be charged, and is then remembered. */
  private void answer(Attempt attempt, Answer answer) {
    if (answer == No.STALE) {
      recentRefusals.expect(attempt.request, site.nowMillis);
    }
    if (answer != No.INSUFFICIENT && answer != No.CUT_OFF) {
      site.answer(attempt.ticket, answer);
    } else if (hasParkedTwin(attempt.request, a -> a.ticket < attempt.ticket && !a.stale)) {
      site.answer(attempt.ticket, No.UNDECIDED);
    } else {
      recentRefusals.addRefusal(attempt.request, attempt.sinceMillis);
      site.answer(attempt.ticket, answer);
    }
  }

  private Borrowing borrowingFor(Key account) {
    changedBorrowings.add(account);
    return borrowings.computeIfAbsent(account, _ -> new Borrowing());
  }

  /** Null if the request must wait for other sites. */
  private @Nullable Answer answerAtOnce(Attempt attempt) {
    Redeem request = attempt.request;
    Key id = request.id().key();
    Answer answer = answerLocally(attempt, parked.isEmpty() || !parkedById.containsKey(id));
    if (answer == No.STALE && request.forwarded() && !site.partitioned()) {
      answer = null; // Others could spend these rights before it came again, but not its grant.
    }
    if (answer == null && site.partitioned()) {
      boolean inDoubt = site.stewardReach(request.account()) == Reach.CUT && isBound(id);
      answer = inDoubt ? keepPromiseLocally(attempt) : lateRefusals.take(request);
    }
    if (answer != null) {
      return answer;
    }
    int sameId = parkedById.getOrDefault(id, List.of()).size();
    Key account = request.account();
    if (sameId >= MAX_PARKED_PER_ID || parked.size() >= MAX_PARKED || !quota.hasRoomFor(account)) {
      return turnAway(id, No.OVERLOADED);
    }
    Reach reach = site.stewardReach(account);
    int needed = reach == Reach.CUT ? site.upSites() : 1 << site.topology.stewardOf(account);
    boolean inVain = reach != Reach.CUT && asks.areOverdue(account);
    if (!inVain && site.backpressure.admits(needed, quota.isModest(account))) {
      return null;
    }
    return reach == Reach.SILENT ? No.UNDECIDED : turnAway(id, No.OVERLOADED);
  }

  /** A replay, or an ID that is refused for its own sake, needs no space on the disks. */
  private Answer answerWithoutSpace(Redeem request) {
    Answer settled = ids.settled(request.id(), request.units());
    return settled != null ? settled : turnAway(request.id().key(), No.DISKS_FULL);
  }

  /** An ID with a parked attempt may yet be charged, so it cannot be called turned away. */
  private No turnAway(Key id, No reason) {
    return parkedById.containsKey(id) ? No.UNDECIDED : reason;
  }

  /** A bound ask promises only that the ID is charged, and local rights can see to that too. */
  private Answer keepPromiseLocally(Attempt retry) {
    List<Attempt> earlier = List.copyOf(requireNonNull(parkedById.get(retry.id())));
    long units = retry.request.units();
    Answer answer =
        answerLocally(retry, earlier.stream().allMatch(a -> a.request.units() == units));
    if (answer == null) {
      return No.UNDECIDED;
    }
    if (answer != No.STALE) {
      earlier.forEach(attempt -> abandon(attempt, No.UNDECIDED));
    }
    return answer;
  }

  private boolean isBound(Key id) {
    return asks.areAnyBound()
        && parkedById.getOrDefault(id, List.of()).stream().anyMatch(a -> asks.isBound(a.ticket));
  }

  private @Nullable Answer answerLocally(Attempt attempt, boolean maySpend) {
    Redeem request = attempt.request;
    Answer settled = ids.settled(request.id(), request.units());
    if (settled != null || !maySpend || outrunsItsPurchase(request)) {
      return settled;
    }
    if (attempt.stale) {
      return holdings.held(request.account()) >= request.units() ? No.STALE : null;
    }
    if (!holdings.spend(request)) {
      return null;
    }
    ids.remember(request.id(), request.units(), site.self);
    return new Answer.Yes(request.units(), site.self, false);
  }

  /**
   * An own ID may be retried at any site. Were it paid from units that the steward has yet to hear
   * of, the retry could get there first and be told that the balance is too small. And a balance
   * would miss any ID that was paid so at a site of which the steward does not know.
   */
  private boolean outrunsItsPurchase(Redeem request) {
    long unheard = purchases.unheardUnits(request.account());
    if (unheard > 0
        && request.id().minted()
        && !site.mayBeUnknownTo(site.topology.stewardOf(request.account()))) {
      return false;
    }
    return unheard > 0 && holdings.held(request.account()) - unheard < request.units();
  }

  /** Whether a charge made now would bear too late a date for this attempt: see {@link Clocks}. */
  private boolean isOverdue(Attempt attempt) {
    return site.nowMillis - attempt.sinceMillis > 1000 * site.clocks.stepSeconds();
  }

  long overdueAskMillis(int steward) {
    return parked.values().stream()
        .takeWhile(this::isOverdue)
        .filter(attempt -> site.topology.stewardOf(attempt.request.account()) == steward)
        .mapToLong(Attempt::sinceMillis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  boolean isParked(long ticket, Request request) {
    Attempt attempt = parked.get(ticket);
    return attempt != null && attempt.request.withAge(0, 0).equals(request);
  }

  boolean isParkedAsStale(long ticket) {
    Attempt attempt = parked.get(ticket);
    return attempt != null && attempt.stale;
  }

  /** What this site alone knows of an ID. Another site may have charged an own ID more. */
  Answer lookUp(Request.Lookup lookup) {
    RequestId id = lookup.id();
    if (!id.minted()) {
      return No.UNDECIDED;
    }
    Charge charge = ids.charge(id);
    if (charge != null) {
      return Answer.replay(charge, charge.units());
    }
    if (parkedById.containsKey(id.key()) || recentRefusals.expects(id.key(), site.nowMillis)) {
      return No.UNDECIDED;
    }
    recentRefusals.addLookup(lookup.account(), id.key(), site.nowMillis);
    return ids.expired(id) ? No.EXPIRED : No.NOT_CHARGED;
  }

  void onGrant(int steward, Grant grant) {
    Attempt attempt = parked.get(grant.ticket());
    if (attempt != null && grant.open() && needsConfirmation(attempt)) {
      hold(attempt, /* grant= */ true);
      releaseVerdicts(attempt.request.account());
    } else {
      take(steward, grant);
    }
  }

  private void take(int steward, Grant grant) {
    Attempt attempt = unpark(grant.ticket());
    if (attempt == null) {
      if (grant.open()) {
        asks.declineGrant(grant.ticket()); // Its withdrawal is on the way, and will undo it.
      }
      return;
    }
    Redeem request = attempt.request;
    int lost = asks.lostSteward(attempt.ticket);
    asks.granted(attempt.ticket, request);
    boolean isNew = ids.charge(request.id()) == null;
    if (isNew) {
      ids.remember(request.id(), request.units(), grant.site());
    }
    // The steward must hear that these are withdrawn before the confirmation sets them free.
    for (Attempt rival : List.copyOf(parkedById.getOrDefault(attempt.id(), List.of()))) {
      if (rival.request.units() != request.units()) {
        abandon(rival, No.ID_REUSED);
      }
    }
    boolean replayed = !isNew || !grant.open();
    if (!replayed && lost != Topology.NOBODY) {
      holdings.takeFromLostSteward(request, lost);
      if (!request.id().minted() && site.topology.stewardOf(request.account()) == site.self) {
        ids.markPaidBeforeFence(attempt.id()); // Or an inquiry could return a sharer's payment.
      }
    } else if (!replayed) {
      holdings.take(request, new Confirm(grant.ticket()));
    } else if (grant.open()) {
      // Unless another attempt has taken the grant, which has closed it, nobody here will.
      site.send(steward, new Withdraw(grant.ticket()));
    }
    // The steward takes a charge for lapsed if the ask has waited for a whole retention period.
    boolean reused = !isNew && grant.open() && isChargedForOtherUnits(request);
    site.answer(
        grant.ticket(),
        reused ? No.ID_REUSED : new Answer.Yes(request.units(), grant.site(), replayed));
  }

  /** A stale attempt may take a grant only as the replay of another attempt's charge. */
  private boolean needsConfirmation(Attempt attempt) {
    return attempt.stale && ids.charge(attempt.request.id()) == null;
  }

  private void hold(Attempt attempt, boolean grant) {
    var verdict = new HeldVerdicts.Verdict(attempt.ticket, grant, site.nowMillis);
    held.hold(attempt.request.account(), verdict);
  }

  /** A census counts on every grant being taken or declined at once. */
  private void releaseVerdicts(Key account) {
    boolean behindAGrant = false;
    for (HeldVerdicts.Verdict verdict : held.of(account)) {
      Attempt attempt = parked.get(verdict.ticket());
      if (attempt == null || (behindAGrant && !verdict.grant())) {
        continue;
      }
      if (!verdict.grant()) {
        takeRefusal(attempt, new Refuse(attempt.ticket, No.INSUFFICIENT));
      } else if (isChargedForOtherUnits(attempt.request)) {
        abandon(attempt, No.ID_REUSED);
      } else if (!needsConfirmation(attempt)) {
        take(site.topology.stewardOf(account), new Grant(attempt.ticket, site.self, true));
      } else if (site.counting || site.nowMillis - verdict.sinceMillis() > HOLD_MILLIS) {
        abandon(attempt, No.STALE);
      } else {
        behindAGrant = true;
      }
    }
  }

  /** A steward may hear of another site's charge of the ID while it holds the grant. */
  private boolean isChargedForOtherUnits(Redeem request) {
    return ids.settled(request.id(), request.units()) == No.ID_REUSED;
  }

  /**
   * Gives back a held grant, so that a request which it has beaten need not wait. The steward bases
   * no refusal on it from now on, and any earlier one that it has based on it is held here too.
   */
  void onYield(long ticket) {
    Attempt attempt = parked.get(ticket);
    if (attempt == null || !needsConfirmation(attempt)) {
      return;
    }
    Key account = attempt.request.account();
    if (held.of(account).stream().allMatch(HeldVerdicts.Verdict::grant)
        && held.remove(account, ticket)) {
      abandon(attempt, No.STALE);
    }
  }

  void onGrantCopy(GrantCopy copy) {
    if (copy.winner() == site.self) {
      asks.onCopy(copy.ticket());
      takeIfOutOfReach(copy.ticket());
    } else {
      site.send(copy.winner(), copy);
    }
  }

  /** A copy is of use only if the grant itself cannot come. */
  private void takeIfOutOfReach(long ticket) {
    if (asks.isBound(ticket)) {
      int steward = site.topology.stewardOf(requireNonNull(parked.get(ticket)).request.account());
      if (site.view.of(steward) == Reach.CUT || asks.lostSteward(ticket) != Topology.NOBODY) {
        take(steward, new Grant(ticket, site.self, true));
      }
    }
  }

  boolean wantsTicks() {
    return !held.isEmpty();
  }

  void onCounted(int steward, Counted counted) {
    counts.put(steward, counted);
  }

  void onRefuse(Refuse refusal) {
    Attempt attempt = parked.get(refusal.ticket());
    if (attempt == null) {
      return;
    }
    if (refusal.reason() == No.INSUFFICIENT && held.hasAnyFor(attempt.request.account())) {
      hold(attempt, /* grant= */ false);
    } else {
      takeRefusal(attempt, refusal);
    }
  }

  private void takeRefusal(Attempt attempt, Refuse refusal) {
    Redeem request = attempt.request;
    boolean doubted = asks.mayRestOnDeclinedGrant(attempt.ticket, request.account());
    asks.close(attempt.ticket, request);
    if ((refusal.missed() & peers()) != 0 && ids.charge(request.id()) == null) {
      Errand errand = errands.computeIfAbsent(request.account(), _ -> new Errand());
      Counted counted =
          counts.getOrDefault(site.topology.stewardOf(request.account()), Counted.NOTHING);
      errand.waiting.put(attempt.ticket, new Errand.Refusal(refusal, counted));
      changedErrands.add(request.account());
    } else {
      boolean unfounded = refusal.reason() == No.INSUFFICIENT && doubted;
      passOn(attempt, unfounded ? No.UNDECIDED : refusal.reason(), refusal.lacking());
    }
  }

  /** Gives the steward's refusal to an attempt whose ask is closed, unless it is unfounded. */
  private void passOn(Attempt attempt, No reason, long lacking) {
    Redeem request = attempt.request;
    Charge charge = ids.charge(request.id());
    if (charge != null) {
      // An earlier attempt has taken a grant that the steward closed, for a site that it fenced.
      unpark(attempt.ticket);
      answer(attempt, Answer.replay(charge, request.units()));
      return;
    }
    // The steward may see a cut that this site does not, and cannot be sure what is here.
    boolean unfounded =
        reason == No.CUT_OFF
            && (!site.partitioned() || reads.heldHere(request.account()) >= request.units());
    refuse(attempt, unfounded ? No.UNDECIDED : reason, lacking);
  }

  /** Ends the errand's round if all have answered, and then begins the next. */
  private void run(Key account, Errand errand) {
    if (errand.awaited != 0) {
      return;
    }
    Stock own = holdings.stock(account, holdings.held(account));
    for (long ticket : List.copyOf(errand.sent.keySet())) {
      Errand.Refusal refusal = errand.sent.remove(ticket);
      if (refusal == null) {
        continue; // It has shared the refusal of an attempt with the same ID.
      }
      Attempt attempt = requireNonNull(parked.get(ticket));
      long cameSince = received(account) - attempt.received;
      long lacking =
          refusal.lacking() - Math.max(0, cameSince + errand.uncounted(refusal, site.self, own));
      if (lacking > 0) {
        passOn(attempt, No.CUT_OFF, lacking);
      } else if (isOverdue(attempt)
          || ids.charge(attempt.request.id()) != null // It replays, and needs no second grant.
          || recentRefusals.anySince(attempt.request, attempt.sinceMillis)) {
        passOn(attempt, No.UNDECIDED, 0);
      } else {
        askSteward(attempt);
      }
    }
    if (errand.waiting.isEmpty()) {
      errands.remove(account);
    } else {
      errand.open(++lastRound, peers());
      int missed = errand.missed();
      site.sendToAll(
          peers() & missed, new Borrow(account, lastRound, errand.lacking(), true, false));
      site.sendToAll(peers() & ~missed, new Borrow(account, lastRound, 0, false, false));
      run(account, errand); // Those sites may all have been cut off meanwhile.
    }
  }

  private void refuse(Attempt attempt, No reason, long lacking) {
    unpark(attempt.ticket);
    answer(attempt, reason);
    Redeem request = attempt.request;
    // One that was forwarded has spent its caller's patience on the way.
    boolean late = request.forwarded() || site.nowMillis - attempt.sinceMillis > PATIENCE_MILLIS;
    if (!late || !site.partitioned() || reason == No.UNDECIDED) {
      return;
    }
    No lasting = reason == No.ID_REUSED ? reason : No.CUT_OFF;
    if (lasting == No.CUT_OFF && isBound(attempt.id())) {
      return; // The ID may yet be charged here.
    }
    long reachable = Math.max(0, request.units() - lacking);
    var kept =
        new LateRefusals.Refusal(
            lasting, request.units(), reachable, attempt.sinceMillis, attempt.toppedUp);
    boolean stewardIsHere = site.topology.stewardOf(request.account()) == site.self;
    for (Attempt retry : List.copyOf(parkedById.getOrDefault(attempt.id(), List.of()))) {
      // A steward here may have just granted it, out of the rights that now look too few.
      boolean mayBeGranted = stewardIsHere && retry.request.units() < request.units();
      if (!asks.isBound(retry.ticket)
          && !mayBeGranted
          && lateRefusals.repeat(kept, retry.request)) {
        abandon(retry, lasting);
      }
    }
    lateRefusals.keep(attempt.id(), kept);
    offerLease(request);
  }

  private void offerLease(Redeem refused) {
    if (!parkedById.containsKey(refused.id().key())) {
      leases.offer(refused);
    }
  }

  private void abandon(Attempt attempt, No reason) {
    if (isAsking(attempt)) {
      asks.withdraw(attempt.ticket, attempt.request);
    }
    if (held.remove(attempt.request.account(), attempt.ticket)) {
      asks.declineGrant(attempt.ticket);
    }
    unpark(attempt.ticket);
    answer(attempt, reason);
  }

  private boolean isAsking(Attempt attempt) {
    Errand errand = errands.get(attempt.request.account());
    return !borrowing(attempt) && (errand == null || !errand.has(attempt.ticket));
  }

  private boolean borrowing(Attempt attempt) {
    Borrowing borrowing = borrowings.get(attempt.request.account());
    return borrowing != null && borrowing.tickets.contains(attempt.ticket);
  }

  /**
   * The steward's poll may be for a lookup, and what that calls uncharged must stay so.
   *
   * @return whether the lookup must not say that, because a stale attempt may yet be renewed
   */
  boolean onPoll(Poll poll) {
    Key account = poll.account();
    boolean expected = poll.id() != null && awaitsItsCaller(poll.id());
    if (poll.id() != null && !expected) {
      recentRefusals.addLookup(account, poll.id(), site.nowMillis);
    }
    Borrowing borrowing = borrowings.get(account);
    if (borrowing != null) {
      List.copyOf(borrowing.tickets)
          .forEach(ticket -> abandon(requireNonNull(parked.get(ticket)), No.UNDECIDED));
      changedBorrowings.add(account);
    }
    return expected;
  }

  private boolean awaitsItsCaller(Key id) {
    return recentRefusals.expects(id, site.nowMillis)
        || parkedById.getOrDefault(id, List.of()).stream().anyMatch(Attempt::stale);
  }

  void onTopUp(Message.ToppedUp news) {
    lateRefusals.noteTopUp(news.account(), news.units(), site.nowMillis);
    leases.review(news.account());
  }

  void onGift(int giver, Gift gift) {
    holdings.onGift(giver, gift);
    Key account = gift.account();
    Errand errand = errands.get(account);
    if (errand != null) {
      errand.answered(giver, gift);
      changedErrands.add(account);
    }
    Borrowing borrowing = borrowings.get(account);
    if (borrowing != null) {
      borrowing.answered(giver, gift);
      changedBorrowings.add(account);
      if (gift.units() > 0 && borrowing.isInsisting()) {
        payTheOldest(borrowing);
      }
    }
  }

  /** Spends a gift before the rest of its entry can take those rights too. */
  private void payTheOldest(Borrowing borrowing) {
    while (!borrowing.tickets.isEmpty()) {
      Attempt attempt = requireNonNull(parked.get(borrowing.tickets.first()));
      if (!decideLocally(attempt)) {
        return;
      }
    }
  }

  /** Answers a borrower if this site's rights and records allow, and says whether they did. */
  private boolean decideLocally(Attempt attempt) {
    Answer answer = isOverdue(attempt) ? No.UNDECIDED : answerLocally(attempt, true);
    if (answer != null) {
      unpark(attempt.ticket);
      answer(attempt, answer);
    }
    return answer != null;
  }

  /** The rights that this site's short requests keep from that borrower. */
  long keptFrom(int borrower, Borrow borrow) {
    Borrowing borrowing = borrowings.get(borrow.account());
    boolean yields = borrow.insistent() && borrower < site.self;
    return borrowing == null || yields ? 0 : borrowing.shortUnits;
  }

  /**
   * Ends the asks of stewards that are fenced, but for the bound ones: see {@link #giveUpOnCopies}.
   * No grant is held into the census that follows.
   */
  void giveUpOn(int stewards) {
    for (Attempt attempt : List.copyOf(parked.values())) {
      Key account = attempt.request.account();
      int steward = site.topology.stewardOf(account);
      boolean lost = (stewards >> steward & 1) != 0;
      if (lost && asks.isBound(attempt.ticket)) {
        asks.orphan(attempt.ticket, steward);
      } else if (lost || (attempt.stale && held.hasAnyFor(account))) {
        abandon(attempt, No.UNDECIDED);
      }
    }
  }

  /**
   * A strict site has had every member's marker for the fence, and so every copy of a lost
   * steward's grant. An ask that has none has beaten nobody.
   */
  void giveUpOnCopies() {
    asks.orphans().forEach(ticket -> abandon(requireNonNull(parked.get(ticket)), No.UNDECIDED));
  }

  void viewChanged() {
    asks.copied().forEach(this::takeIfOutOfReach);
    for (Attempt attempt : List.copyOf(parked.values())) {
      boolean stewardCut = site.stewardReach(attempt.request.account()) == Reach.CUT;
      if (borrowing(attempt) != stewardCut && !asks.isBound(attempt.ticket)) {
        abandon(attempt, No.UNDECIDED);
        if (stewardCut) {
          var ask = new Borrowing.Withdrawn(attempt.request, attempt.sinceMillis, attempt.toppedUp);
          borrowingFor(attempt.request.account()).withdrawn.put(attempt.ticket, ask);
        }
      }
    }
    errands.forEach(
        (account, errand) -> {
          errand.awaited &= peers();
          changedErrands.add(account);
        });
    borrowings.values().forEach(borrowing -> borrowing.awaitOnly(peers()));
    changedBorrowings.addAll(borrowings.keySet());
  }

  /** The other sites whose rights are in reach. A silent one may only be electing a leader. */
  private int peers() {
    return site.uncutSites() & ~(1 << site.self);
  }

  /** Spends what has come, and refuses those that the sites in reach cannot cover. */
  private void settle(Key account, Borrowing borrowing) {
    borrowing.finishRounds(site.self, () -> holdings.stock(account, holdings.held(account)));
    borrowing.shortUnits = 0;
    borrowing.examine(
        borrowing.withdrawn.navigableKeySet(),
        ticket -> {
          Borrowing.Withdrawn ask = requireNonNull(borrowing.withdrawn.get(ticket));
          if (needsNoMoreRounds(ask, inReach(account, borrowing, ticket))) {
            borrowing.withdrawn.remove(ticket);
          }
        });
    borrowing.examine(
        borrowing.tickets,
        ticket -> {
          Attempt attempt = requireNonNull(parked.get(ticket));
          if (decideLocally(attempt)) {
            return;
          }
          long units = attempt.request.units();
          long inReach = inReach(account, borrowing, ticket);
          if (units > inReach) {
            refuse(attempt, No.CUT_OFF, units - inReach);
          } else if (inReach != UNCOUNTED && units <= holdings.held(account)) {
            // The rights are here, from a purchase that the steward has yet to hear of.
            refuse(attempt, No.UNDECIDED, 0);
          } else if (inReach != UNCOUNTED) {
            borrowing.shortUnits = Units.addWants(borrowing.shortUnits, units);
          }
        });
  }

  /** At most how many units were in reach at some moment of the ticket's wait, if that is known. */
  private long inReach(Key account, Borrowing borrowing, long ticket) {
    if (peers() == 0) {
      return holdings.held(account);
    }
    return borrowing.isCountedFor(ticket)
        ? Math.max(borrowing.inReach(), holdings.held(account))
        : UNCOUNTED;
  }

  /** Settles what it can, and borrows for the newcomers and for those that are short. */
  private void advance(Key account, Borrowing borrowing) {
    settle(account, borrowing);
    long wanted = 0;
    long last = borrowing.lastAskedFor();
    for (var withdrawn : borrowing.withdrawn.tailMap(borrowing.lastAskedFor(), false).entrySet()) {
      wanted = Units.addWants(wanted, withdrawn.getValue().request().units());
      last = Math.max(last, withdrawn.getKey());
    }
    for (long ticket : borrowing.tickets.tailSet(borrowing.lastAskedFor(), false)) {
      wanted = Units.addWants(wanted, requireNonNull(parked.get(ticket)).request.units());
      last = Math.max(last, ticket);
    }
    boolean insistent = borrowing.shortUnits > 0 && !borrowing.isInsisting();
    if (borrowing.tickets.isEmpty() && borrowing.withdrawn.isEmpty()) {
      borrowings.remove(account);
    } else if (wanted > 0 || insistent) {
      boolean first = !insistent && !borrowing.hasOpenRound();
      // More may be held than is wanted, if the steward has yet to hear of its purchase.
      long units =
          insistent
              ? Units.addWants(wanted, borrowing.shortUnits)
              : Math.max(0, wanted - (first ? holdings.held(account) : 0));
      site.sendToAll(peers(), new Borrow(account, ++lastRound, units, first, insistent));
      borrowing.open(lastRound, last, insistent, peers());
    }
  }

  /**
   * Whether a withdrawn ask has its rights here, or has had its round, or is the steward's affair
   * again. If the round has shown too few units, the refusal is kept for its retry.
   */
  private boolean needsNoMoreRounds(Borrowing.Withdrawn ask, long inReach) {
    Redeem request = ask.request();
    Key account = request.account();
    if (site.stewardReach(account) != Reach.CUT || holdings.held(account) >= request.units()) {
      return true;
    }
    if (request.units() > inReach && !parkedById.containsKey(request.id().key())) {
      lateRefusals.keep(
          request.id().key(),
          new LateRefusals.Refusal(
              No.CUT_OFF, request.units(), inReach, ask.sinceMillis(), ask.toppedUp()));
    }
    return inReach != UNCOUNTED;
  }

  /** Borrows once for each account of the entry, instead of once for each request. */
  void flush() {
    if (!held.isEmpty()) {
      held.accounts().forEach(this::releaseVerdicts);
    }
    changedBorrowings.forEach(account -> advance(account, requireNonNull(borrowings.get(account))));
    changedBorrowings.clear();
    changedErrands.forEach(account -> run(account, requireNonNull(errands.get(account))));
    changedErrands.clear();
  }

  void endEntry() {
    for (Attempt attempt : newlyParked) {
      if (parked.containsKey(attempt.ticket)) {
        site.observer.waited(attempt.request);
      }
    }
    newlyParked.clear();
    lateRefusals.expire(site.nowMillis);
    recentRefusals.expire(site.nowMillis);
  }

  private void park(Attempt attempt) {
    parked.put(attempt.ticket, attempt);
    quota.take(attempt.request.account());
    parkedById.computeIfAbsent(attempt.id(), _ -> new ArrayList<>(1)).add(attempt);
  }

  private @Nullable Attempt unpark(long ticket) {
    Attempt attempt = parked.remove(ticket);
    if (attempt != null) {
      quota.release(attempt.request.account());
      held.remove(attempt.request.account(), ticket);
      List<Attempt> sameId = requireNonNull(parkedById.get(attempt.id()));
      sameId.remove(attempt);
      if (sameId.isEmpty()) {
        parkedById.remove(attempt.id());
      }
      Borrowing borrowing = borrowings.get(attempt.request.account());
      if (borrowing != null) {
        borrowing.tickets.remove(ticket);
      }
      Errand errand = errands.get(attempt.request.account());
      if (errand != null) {
        errand.remove(ticket);
      }
    }
    return attempt;
  }

  void save(Encoder out) {
    out.all(parked.values(), attempt -> attempt.save(out));
    out.all(
        borrowings.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          entry.getValue().save(out);
        });
    out.count(lastRound);
    out.all(counts.entrySet(), each -> each.getValue().encode(out.count(each.getKey())));
    out.all(
        errands.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          entry.getValue().save(out);
        });
    lateRefusals.save(out);
    recentRefusals.save(out);
    held.save(out);
  }

  void load(Decoder in) {
    in.repeat(() -> park(Attempt.load(in)));
    in.repeat(() -> borrowings.put(Key.decode(in), Borrowing.load(in)));
    lastRound = in.count();
    in.repeat(() -> counts.put(in.below(Topology.MAX_SITES), Counted.decode(in)));
    in.repeat(() -> errands.put(Key.decode(in), Errand.load(in)));
    lateRefusals.load(in);
    recentRefusals.load(in);
    held.load(in);
  }
}
