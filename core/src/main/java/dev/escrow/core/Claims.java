package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Claim.Asker;
import dev.escrow.core.Clocks.Dating;
import dev.escrow.core.Clocks.Made;
import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Found;
import dev.escrow.core.Message.Grant;
import dev.escrow.core.Message.GrantCopy;
import dev.escrow.core.Message.Payment;
import dev.escrow.core.Message.Race;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Refuse;
import dev.escrow.core.Message.Taken;
import dev.escrow.core.Message.Yield;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a steward has been asked to pay for, and the rule that each ID costs once.
 *
 * <p>An ID costs the larger of its recorded charge and its open grant. Every event books the change
 * in that cost, so whatever a site paid beyond it returns to the pool, exactly once.
 *
 * <p>A grant counts as spent from the moment it is made, though a cut can still make its asker
 * withdraw. So nobody is refused on the strength of it until it is confirmed, or else bound (see
 * {@link Asks}). In the second case the refusal takes a copy of the grant along, which the loser's
 * site passes on, so the winner gets it even if this steward is lost. A refusal at this site could
 * take it nowhere, so that always waits for the confirmation.
 */
final class Claims {
  /** The room for waiting claims, which bounds the work of reviewing every line at a tick. */
  private static final int SHARED_WAITING = 100_000;

  /**
   * When a claim comes to nothing, its rivals ask again, so the work grows with the square of their
   * number. Only a caller that misuses an ID has any, and further ones are told to retry.
   */
  private static final int MAX_RIVALS = 8;

  /** The promised 500 ms, less the commits on a refusal's way. */
  private static final long LOSERS_PATIENCE_MILLIS = 460;

  final Map<Key, Line> lines = new LinkedHashMap<>();

  private final Site site;
  private final RequestIds ids;
  private final Payments payments;
  private final Inquiries inquiries;
  private final Keepers keepers;
  private final Refunds refunds;
  private final Map<Key, Claim> byId = new LinkedHashMap<>();

  /**
   * By ID, the open grants that a cut has kept unconfirmed until their IDs were used again, or
   * asked for with other units. Each counts in full, so what it repeats returns when it is taken.
   */
  private final Map<Key, List<Claim>> outdated = new LinkedHashMap<>();

  private final Map<Asker, Claim> byAsker = new HashMap<>();
  private final Map<Key, Long> untallied = new HashMap<>();
  private final LooseGrants loose = new LooseGrants();
  private final Quota waiting = new Quota(SHARED_WAITING);

  /** The units of each ID's {@linkplain #forfeit forfeited} grant, until the census has ended. */
  private final Map<Key, Long> forfeited = new LinkedHashMap<>();

  Claims(Site site, RequestIds ids, Payments payments, Inquiries inquiries, Keepers keepers) {
    this.site = site;
    this.ids = ids;
    this.payments = payments;
    this.inquiries = inquiries;
    this.keepers = keepers;
    refunds = new Refunds(ids);
  }

  boolean isOpen(Key id) {
    return (!byId.isEmpty() && byId.containsKey(id)) || outdated.containsKey(id);
  }

  @Nullable Claim of(Asker asker) {
    return byAsker.get(asker);
  }

  /** Whether an asker who lacks this many units would have them if loose grants were undone. */
  boolean couldStillWin(Claim claim, int askerSite, long lacking) {
    return lacking <= 0
        || lacking <= loose.couldGoTo(askerSite, claim.account, askerSite == site.self);
  }

  /** Whether that ceiling is too low for each of the claim's askers, even with those undone. */
  boolean isRuledOut(Claim claim, long ceiling) {
    for (int rest = claim.askerSites; rest != 0; rest &= rest - 1) {
      if (couldStillWin(claim, Integer.numberOfTrailingZeros(rest), claim.lacking(ceiling))) {
        return false;
      }
    }
    return true;
  }

  /** What the account's open grants add to the cost of the payments made so far. */
  long untalliedUnits(Key account) {
    return untallied.getOrDefault(account, 0L);
  }

  private void addUntallied(Claim claim, long units) {
    if (claim.granted) {
      untallied.merge(claim.account, units, Math::addExact);
      untallied.remove(claim.account, 0L);
    }
  }

  List<Claim> all() {
    return Stream.concat(outdated.values().stream().flatMap(List::stream), byId.values().stream())
        .toList();
  }

  /** The ID's claim, unless it is a grant that was last asked for before that moment. */
  private @Nullable Claim claimSince(Key id, long lapsedSecond) {
    Claim claim = byId.isEmpty() ? null : byId.get(id);
    if (claim == null || !claim.granted || claim.minted || isAskedSince(claim, lapsedSecond)) {
      return claim;
    }
    byId.remove(id);
    setAside(claim);
    return null;
  }

  private boolean isAskedSince(Claim claim, long second) {
    return site.timeline.latest(claim.askedMillis / 1000 + 1) >= second;
  }

  /** A grant that has made way for a rival is still shared by those who ask for its own units. */
  private @Nullable Claim claimFor(Ask ask, long lapsedSecond) {
    for (Claim grant : outdated.getOrDefault(ask.id(), List.of())) {
      if (grant.units == ask.units() && isAskedSince(grant, lapsedSecond)) {
        return grant;
      }
    }
    return claimSince(ask.id(), lapsedSecond);
  }

  private void setAside(Claim claim) {
    outdated.computeIfAbsent(claim.id, _ -> new ArrayList<>(1)).add(claim);
  }

  /** The open grant from which the site has made this payment, unless another has confirmed it. */
  private @Nullable Claim grantOf(int payer, Taken taken) {
    for (Claim claim : outdated.getOrDefault(taken.id(), List.of())) {
      if (claim.isGrantedTo(payer, taken.units())) {
        return claim;
      }
    }
    Claim claim = byId.get(taken.id());
    return claim != null && claim.isGrantedTo(payer, taken.units()) ? claim : null;
  }

  void onAsk(int from, Ask ask) {
    Asker asker = new Asker(from, ask.ticket());
    long lapsedSecond = site.clocks.lapsedFor(from, Lane.URGENT);
    Charge charge = ask.minted() ? null : ids.anywhere(ask.id(), lapsedSecond);
    if (charge == null && !ask.minted() && site.hasFencedLately() && !isOpen(ask.id())) {
      charge = ids.paidByLostHolder(ask.id(), lapsedSecond);
    }
    if (charge != null) {
      replay(asker, ask.units(), charge.units(), charge.site());
      return;
    }
    Claim claim = claimFor(ask, lapsedSecond);
    long dueMillis = site.nowMillis - site.topology.rttMillis(from, site.self);
    if (claim == null) {
      if (!waiting.hasRoomFor(ask.account())) {
        site.send(from, new Refuse(ask.ticket(), No.UNDECIDED));
        return;
      }
      claim = new Claim(ask.account(), ask.id(), ask.minted(), ask.units(), dueMillis);
      claim.lapsedSecond = lapsedSecond;
      byId.put(claim.id, claim);
      Line line = enqueue(claim);
      line.newAskers |= 1 << from;
      line.newClaims++;
      if (!claim.minted && mayPredateAFence(claim.account, lapsedSecond)) {
        claim.idRound = inquiries.inquire(claim.account, claim.id, lapsedSecond);
      }
      awaitInquiries(claim, inquiries.lastRoundFor(claim.account));
    }
    claim.askedMillis = site.nowMillis;
    claim.lapsedSecond = Math.min(claim.lapsedSecond, lapsedSecond);
    if (claim.units == ask.units()) {
      claim.addAsker(asker);
      bringForward(claim, dueMillis);
      claim.boughtTooLate = 0;
      byAsker.put(asker, claim);
      if (claim.granted) {
        site.send(from, new Grant(ask.ticket(), from, true));
      }
    } else if (claim.rivals.size() >= MAX_RIVALS) {
      site.send(from, new Refuse(ask.ticket(), No.UNDECIDED));
    } else {
      // Even a grant may yet be withdrawn, for a cut that only its asker has seen.
      claim.rivals.put(asker, ask.units());
      byAsker.put(asker, claim);
      int first = claim.askers.getFirst().site();
      if (claim.waiting() && first != from && from != site.self) {
        site.send(first, new Race(claim.account));
      }
      settleRivals(claim);
    }
  }

  private void awaitInquiries(Claim claim, long round) {
    claim.round = round;
    claim.doubtSettled = requireNonNull(lines.get(claim.account)).inDoubt;
  }

  private void doubt(Key account, long units) {
    Line line = lines.get(account);
    if (line != null) {
      line.inDoubt += units;
    }
  }

  private Line enqueue(Claim claim) {
    waiting.take(claim.account);
    Line line = lines.computeIfAbsent(claim.account, _ -> new Line());
    line.add(claim);
    return line;
  }

  private void dequeue(Claim claim) {
    waiting.release(claim.account);
    requireNonNull(lines.get(claim.account)).remove(claim);
  }

  private void bringForward(Claim claim, long dueMillis) {
    if (claim.waiting() && dueMillis < claim.dueMillis) {
      dequeue(claim);
      claim.dueMillis = dueMillis;
      enqueue(claim);
    }
  }

  private void replay(Asker asker, long askedUnits, long chargedUnits, int chargedAt) {
    site.send(
        asker.site(),
        askedUnits == chargedUnits
            ? new Grant(asker.ticket(), chargedAt, false)
            : new Refuse(asker.ticket(), No.ID_REUSED));
  }

  void grant(Book book, Claim claim) {
    book.charge(claim.units, 0);
    if (!inquiries.isAnswered(claim.idRound, claim.id)) {
      inquiries.doubtUntil(claim.account, claim.idRound);
      doubt(claim.account, claim.units);
    }
    dequeue(claim);
    claim.granted = true;
    addUntallied(claim, claim.units);
    loose.add(claim);
    site.countTransfer(claim.askers.getFirst().site(), claim.account, claim.units);
    // Each says yes in its own name, since any other may yet withdraw.
    for (Asker asker : claim.askers) {
      tell(claim, asker, new Grant(asker.ticket(), asker.site(), true));
    }
    settleRivals(claim);
  }

  void refuse(Claim claim, No reason, long lacking) {
    int missed = site.view.cut();
    claim.askers.forEach(
        asker -> tell(claim, asker, new Refuse(asker.ticket(), reason, lacking, missed)));
    close(claim);
  }

  /**
   * Refuses each attempt at a waiting claim for which the balance is sure to be too small. An
   * heir's ceiling is too low by any duplicate that its inquiries have yet to find, so it adds what
   * has been booked since the claim's round. If only that saves the claim, it waits for one more
   * round.
   */
  void refuseTheBeaten(Claim claim, Line line, long ceiling) {
    if (!inquiries.isAnswered(claim.round) || !inquiries.isAnswered(claim.idRound, claim.id)) {
      return;
    }
    long doubt = doubtSinceItsRound(claim, line);
    refuseBelow(claim, ceiling + doubt);
    if (doubt > 0 && !claim.closed && claim.lacking(ceiling) > 0) {
      awaitInquiries(claim, inquiries.openRound());
    }
  }

  /**
   * The same in a partition: whether the claim must wait, since the members in reach may yet tell
   * an heir of duplicates that make up what it lacks.
   */
  boolean awaitsInquiries(Claim claim, Line line, long lacking) {
    if (!inquiries.isAnsweredBy(site.uncutSites(), claim.round)) {
      return true;
    }
    boolean maySuffice = lacking <= doubtSinceItsRound(claim, line);
    if (maySuffice) {
      awaitInquiries(claim, inquiries.openRound());
    }
    return maySuffice;
  }

  private static long doubtSinceItsRound(Claim claim, Line line) {
    long booked = line.inDoubt - claim.doubtSettled;
    return booked < 0 ? Units.MAX : Math.min(booked, Units.MAX);
  }

  private void refuseBelow(Claim claim, long ceiling) {
    if (!claim.rivals.isEmpty()) {
      claim
          .rivals
          .entrySet()
          .removeIf(e -> refuseIfBeaten(claim, e.getKey(), e.getValue() - ceiling));
    }
    long lacking = claim.lacking(ceiling);
    if (lacking > 0 && isBeatenAtSomeSite(claim, lacking)) {
      claim.removeAskers(asker -> refuseIfBeaten(claim, asker, lacking));
      claim.promiser = null; // The promise may have been theirs.
      if (claim.askers.isEmpty()) {
        close(claim);
      }
    }
  }

  /** A claim may have a thousand askers, but all those at one site fare alike. */
  private boolean isBeatenAtSomeSite(Claim claim, long lacking) {
    for (int rest = claim.askerSites; rest != 0; rest &= rest - 1) {
      if (!couldStillWin(claim, Integer.numberOfTrailingZeros(rest), lacking)) {
        return true;
      }
    }
    return false;
  }

  private boolean refuseIfBeaten(Claim claim, Asker asker, long lacking) {
    if (couldStillWin(claim, asker.site(), lacking)) {
      return false;
    }
    if (lacking <= loose.couldGoTo(asker.site(), claim.account, /* evenBound= */ true)) {
      loose.takeUncopied(asker.site(), claim.account).forEach(won -> sendCopy(won, asker.site()));
    }
    byAsker.remove(asker);
    tell(claim, asker, new Refuse(asker.ticket(), No.INSUFFICIENT));
    return true;
  }

  private void sendCopy(Claim won, int loser) {
    Asker winner = requireNonNull(won.promiser);
    won.copiedTo |= 1 << loser;
    if (winner.site() != loser) {
      site.send(loser, new GrantCopy(winner.site(), winner.ticket()));
    }
  }

  /**
   * Asks a stale winner to give way, if the claim that it has beaten would be refused too late.
   * Another site is asked only in a race of two, since any other loser would then have to wait for
   * the units to come back and for their new winner's confirmation too.
   */
  void askToYield(Claim beaten, Line line, long lacking) {
    boolean ofTwo = line.claims().size() == 1 && loose.count(beaten.account) == 1;
    for (Claim won : loose.stale(beaten.account)) {
      Asker winner = won.askers.getFirst();
      long yieldsMillis = site.nowMillis + site.topology.rttMillis(site.self, winner.site());
      if (lacking <= won.units
          && won.askers.size() == 1
          && (winner.site() == site.self || ofTwo)
          && won.confirmsMillis - beaten.dueMillis > LOSERS_PATIENCE_MILLIS
          && won.confirmsMillis > yieldsMillis) {
        refile(won, () -> won.yielded = true);
        tell(beaten, winner, new Yield(winner.ticket()));
        return;
      }
    }
  }

  void noteStale(Claim claim, Asker asker, long waitMillis) {
    if (claim.askers.equals(List.of(asker))) {
      refile(claim, () -> claim.confirmsMillis = site.nowMillis + waitMillis);
    }
  }

  private void refile(Claim claim, Runnable change) {
    loose.remove(claim);
    change.run();
    loose.add(claim);
  }

  private void tell(Claim claim, Asker asker, Message verdict) {
    site.send(asker.site(), verdict);
    site.rushIfFar(asker.site(), site.nowMillis - claim.dueMillis);
  }

  /** A rival's promise is of no use, as it may yet be withdrawn for being a rival. */
  void bind(Claim claim, Asker asker) {
    if (!claim.rivals.containsKey(asker) && claim.promiser == null) {
      refile(claim, () -> claim.promiser = asker);
      settleRivals(claim);
    }
  }

  /**
   * Rivals wait to see what comes of the claim, unless that is sure, or hidden by a cut. An own ID
   * may be charged on both sides of a cut, so a hidden grant makes way for the rivals in reach.
   */
  private void settleRivals(Claim claim) {
    if (claim.rivals.isEmpty()) {
      return;
    }
    boolean hidden = (claim.askerSites & ~site.view.cut()) == 0;
    for (Asker rival : List.copyOf(claim.rivals.keySet())) {
      boolean sure = claim.granted && claim.promiser != null && rival.site() != site.self;
      if (sure) {
        sendCopy(claim, rival.site());
      }
      boolean inReach = !claim.minted && (site.view.cut() >> rival.site() & 1) == 0;
      if (sure || (hidden && !inReach)) {
        byAsker.remove(rival);
        claim.rivals.remove(rival);
        site.send(rival.site(), new Refuse(rival.ticket(), sure ? No.ID_REUSED : No.CUT_OFF));
      }
    }
    if (hidden && claim.granted && !claim.rivals.isEmpty()) {
      byId.remove(claim.id);
      setAside(claim);
      askAgainForRivals(claim);
    }
  }

  /** Undoes a grant but for its rights, which the census writes off unless a sharer takes them. */
  void forfeit(Book book, Claim claim) {
    book.moveCeiling(claim.beyondPayments());
    forfeited.merge(claim.id, claim.beyondPayments(), Math::addExact);
    close(claim);
  }

  /** By the end of a census, every site that shared a forfeited grant has taken or declined it. */
  void forgetForfeitedGrants() {
    forfeited.clear();
  }

  void withdraw(Book book, Claim claim, Asker asker) {
    byAsker.remove(asker);
    claim.rivals.remove(asker);
    refile(claim, () -> claim.removeAskers(asker::equals));
    if (claim.askers.isEmpty()) {
      if (claim.granted) {
        book.charge(-claim.beyondPayments(), 0);
      }
      close(claim);
    }
  }

  /** Books a charge that a site made from its own rights, and tells whether any return. */
  boolean onCharged(Book book, int from, Charged charged) {
    inquireAbout(from, charged);
    // A postponed report can outlive its site, and be booked behind a member's later charge.
    int receiver = site.topology.roster().has(from) ? from : payerOnRecord(charged.id());
    long extra = paidTwice(from, charged, site.clocks.arrival(from));
    book.charge(charged.units() - extra, charged.units());
    site.returns.passOn(book, receiver, extra);
    return extra > 0;
  }

  /**
   * Books a payment from a grant. The ceiling fell when the grant was made, so it falls now only if
   * the grant was forfeited. Any other units that no open grant covers were paid by a site that
   * shared the grant, so long ago that the ID's record has lapsed. They are void.
   */
  void onTaken(Book book, int from, Taken taken) {
    inquireAbout(from, taken);
    Claim grant = grantOf(from, taken);
    long paidBefore = grant == null ? 0 : grant.paid;
    long uncovered = taken.units() - paidTwice(from, taken, site.clocks.arrival(from));
    if (grant != null) {
      coverRivalsGrant(book, from, grant, grant.paid - paidBefore);
    }
    if (grant != null && grant.beyondPayments() > 0) {
      // It repeats a rival's payment, or one that seemed too far from the ask to be of one use.
      book.charge(-grant.beyondPayments(), 0);
      site.returns.passOn(book, from, grant.beyondPayments());
      cover(grant, grant.beyondPayments());
    }
    long fromForfeit = Math.min(uncovered, forfeited.getOrDefault(taken.id(), 0L));
    forfeited.computeIfPresent(taken.id(), (_, units) -> units - fromForfeit);
    book.moveCeiling(-fromForfeit);
    if (uncovered > fromForfeit) {
      payments.makeVoid(from, taken, uncovered - fromForfeit);
    }
  }

  /**
   * A payment from a grant that has made way covers its rival's open grant, as a charge would. Or a
   * refusal could rest on both.
   */
  private void coverRivalsGrant(Book book, int payer, Claim grant, long units) {
    Claim rival = byId.get(grant.id);
    if (rival != null
        && !rival.equals(grant)
        && rival.granted
        && isAskedSince(grant, rival.lapsedSecond)) {
      long covered = Math.min(units, rival.beyondPayments());
      cover(rival, covered);
      book.charge(-covered, 0);
      site.returns.passOn(book, payer, covered);
    }
  }

  /** Whether a request of that date may repeat a payment that only a lost steward had heard of. */
  private boolean mayPredateAFence(Key account, long lapsedSecond) {
    return site.inheritedLately(account)
        || (site.topology.isInherited(account)
            && site.timeline.secondAt(lapsedSecond) < site.fencedMillis / 1000);
  }

  private void inquireAbout(int payer, Payment payment) {
    long lapsedSecond = site.clocks.lapsedForArrival(payer);
    if (mayPredateAFence(payment.account(), lapsedSecond)) {
      doubt(payment.account(), payment.units());
      if (payments.isFirst(payer, payment)) {
        long round = inquiries.inquire(payment.account(), payment.id(), lapsedSecond);
        inquiries.doubtUntil(payment.account(), round);
      }
    }
  }

  /**
   * Learns of a payment from before a fence by an inquiry, which is made only for an ID that has
   * none on record. What it duplicates was therefore paid to this steward, which can return it.
   * Only the first counts, since the lost steward may have returned any other.
   *
   * <p>For the same reason it is never matched with a use of the ID that had lapsed when the
   * inquiry was made, and with one that has since been set aside only if no date is in doubt. A
   * site that heard of the fence late may also tell of a later use, which is left to the census.
   */
  void onFound(Book book, Found payment, Made made) {
    Key id = payment.id();
    var dating = new Dating(made, payment.lapsedSecond());
    boolean isOfLaterUse =
        ids.anywhere(id, payment.lapsedSecond()) != null
            && ids.anywhere(id, site.clocks.datingOf(made).lapsedSecond()) == null;
    Key use = ids.useRepeatedBy(id, made);
    boolean isOfUseInQuestion =
        use.equals(id)
            ? !isOfLaterUse && !ids.isInUseSinceBefore(id, payment.lapsedSecond(), made)
            : ids.isSurelyOfPresentUse(use, made)
                && ids.madeBetween(use).earliestSecond() >= payment.lapsedSecond();
    if (isOfUseInQuestion
        && made.latestSecond() >= payment.lapsedSecond()
        && !payments.isKnown(payment.payer(), payment, payment.age(), dating)
        && !ids.wasPaidBeforeFence(id)) {
      ids.markPaidBeforeFence(id);
      int laterPayer = payerOnRecord(use);
      long extra = paidTwice(payment.payer(), payment, dating);
      book.charge(-extra, 0);
      site.returns.passOn(book, laterPayer, extra);
    }
  }

  private int payerOnRecord(Key id) {
    Charge counted = ids.anywhere(id, 0);
    return counted == null ? site.self : counted.site();
  }

  /**
   * Learns of a payment from before a fence. It is in a tally, so only a duplicate is booked. That
   * makes no rights if the lost steward may have returned and spent it: the census finds it
   * missing, and lists it. {@link Refunds} says when that cannot be.
   */
  void onRecounted(Book book, int from, Recounted payment) {
    Dating dating = site.clocks.arrival(from, payment.age());
    recount(book, from, payment, dating);
    for (RequestIds.Use copy : ids.copiesOf(payment.id(), payment.lost())) {
      Made made = copy.made();
      if (made.latestSecond() >= dating.lapsedSecond()) {
        recountLost(
            book,
            payment.id(),
            copy.payer(),
            copy.units(),
            made.latestSecond() < 0 ? new Made(0, 0) : made);
      }
    }
  }

  /** The same for a payment whose own site is lost. */
  void recountLost(Book book, Key id, int payer, long units, Made made) {
    var theirs =
        new Recounted(book.account, id, units, new Age(0, Age.UNBOUNDED), false, false, 0, 0);
    recount(book, payer, theirs, site.clocks.datingOf(made));
  }

  /**
   * A payment that is older than the records here may be one that the steward had made void. A
   * withheld one can have been booked only since the fence. One that has overtaken the reply to an
   * inquiry does that reply's work first.
   */
  private void recount(Book book, int payer, Recounted payment, Dating dating) {
    long bookedSecond = dating.made().latestSecond();
    if (payment.withheld() && Integer.bitCount(site.topology.roster().fenced()) == 1) {
      bookedSecond = Math.max(bookedSecond, site.timeline.earliest(site.fencedMillis / 1000));
    }
    if (ids.haveBeenForgotten(bookedSecond)) {
      return;
    }
    if (payer != site.self && (isOpen(payment.id()) || ids.anywhere(payment.id(), 0) != null)) {
      ids.inquiredSince(payment.id())
          .ifPresent(second -> onFound(book, payment.asReply(payer, second), dating.made()));
    }
    boolean isFirst = ids.anywhere(payment.id(), 0) == null;
    int otherPayer = payerOnRecord(payment.id());
    long voided = 0;
    if (!payments.isKnown(payer, payment, payment.age(), dating)) {
      ids.markPaidBeforeFence(payment.id());
      voided = paidTwice(payer, payment, dating);
    }
    book.moveCeiling(voided);
    if (!isFirst || voided > 0) {
      long refund = refunds.onRecounted(payer, payment, dating.made(), voided);
      book.giveBack(refund);
      site.returns.passOn(book, otherPayer, refund);
    } else if (payment.unreturned()) {
      ids.markUnreturnedCharge(payment.id(), payer, payment.units());
    }
  }

  /** How much of a payment had been paid already. Those who wait for its ID are answered. */
  private long paidTwice(int payer, Payment payment, Dating dating) {
    if (payment instanceof Charged || payment instanceof Taken) {
      keepers.onHeardOf(payment.id(), payment.units(), payer, site.self, dating.made());
    }
    long voided = payments.add(payer, payment, dating);
    Claim grant = payment instanceof Taken taken ? grantOf(payer, taken) : null;
    Claim claim =
        grant == null ? claimSince(payment.id(), dating.lapsedSecond()) : byId.get(payment.id());
    if (claim != null && dating.made().latestSecond() >= claim.lapsedSecond) {
      if (claim.waiting()) {
        for (Asker asker : claim.askers) {
          replay(asker, claim.units, payment.units(), payer);
        }
        close(claim);
      } else if (grant == null) {
        grant = claim;
      }
    }
    if (grant == null) {
      return voided;
    }
    long covered = Math.clamp(payment.units() - voided, 0, grant.beyondPayments());
    cover(grant, covered);
    return voided + covered;
  }

  private void cover(Claim grant, long units) {
    grant.paid += units;
    addUntallied(grant, -units);
  }

  void close(Claim claim) {
    if (claim.waiting()) {
      dequeue(claim);
    }
    claim.closed = true;
    addUntallied(claim, -claim.beyondPayments());
    loose.remove(claim);
    if (!byId.remove(claim.id, claim)) {
      outdated.computeIfPresent(
          claim.id, (_, old) -> old.remove(claim) && old.isEmpty() ? null : old);
    }
    claim.askers.forEach(byAsker::remove);
    askAgainForRivals(claim);
  }

  private void askAgainForRivals(Claim claim) {
    claim.rivals.forEach(
        (rival, units) -> {
          byAsker.remove(rival);
          onAsk(
              rival.site(), new Ask(claim.account, rival.ticket(), claim.id, claim.minted, units));
        });
    claim.rivals.clear();
  }

  void save(Encoder out) {
    out.all(forfeited.entrySet(), entry -> entry.getKey().encode(out.count(entry.getValue())));
    out.all(all(), claim -> claim.save(out));
    out.count(all().size() - byId.size());
    out.all(
        lines.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          out.word(entry.getValue().inDoubt).count(entry.getValue().nextDrainMillis);
          entry.getValue().latest.save(out);
          entry.getValue().awaited.save(out);
          entry.getValue().audits.save(out);
          out.word(entry.getValue().leastUnits);
          Arrays.stream(entry.getValue().recalled).forEach(out::count);
          out.all(entry.getValue().claims(), claim -> claim.id.encode(out));
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          long units = in.count();
          forfeited.put(Key.decode(in), units);
        });
    List<Claim> all = in.all(() -> Claim.load(in));
    int outdatedCount = in.below(all.size() + 1);
    all.subList(0, outdatedCount).forEach(this::setAside);
    all.subList(outdatedCount, all.size()).forEach(claim -> byId.put(claim.id, claim));
    for (Claim claim : all) {
      claim.askers.forEach(asker -> byAsker.put(asker, claim));
      claim.rivals.keySet().forEach(rival -> byAsker.put(rival, claim));
      loose.add(claim);
      addUntallied(claim, claim.beyondPayments());
    }
    in.repeat(
        () -> {
          Line line = new Line();
          lines.put(Key.decode(in), line);
          line.inDoubt = in.word();
          line.nextDrainMillis = in.count();
          line.latest = Snapshot.load(in);
          line.awaited = Snapshot.load(in);
          line.audits.load(in);
          line.leastUnits = in.word();
          Arrays.setAll(line.recalled, _ -> in.count());
          in.repeat(() -> enqueue(requireNonNull(byId.get(Key.decode(in)))));
        });
  }
}
