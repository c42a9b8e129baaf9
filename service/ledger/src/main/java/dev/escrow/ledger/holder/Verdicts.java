package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Invariants;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Borrow;
import dev.escrow.ledger.model.Message.Confirm;
import dev.escrow.ledger.model.Message.Counted;
import dev.escrow.ledger.model.Message.Gift;
import dev.escrow.ledger.model.Message.Grant;
import dev.escrow.ledger.model.Message.GrantCopy;
import dev.escrow.ledger.model.Message.Refuse;
import dev.escrow.ledger.model.Message.Replay;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Stock;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.RechecksProto;
import dev.escrow.ledger.proto.VerdictsProto;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Acts on stewards' verdicts. A grant is a plain transfer of rights, which its attempt spends in
 * the same step. If the attempt has ended meanwhile, the site keeps the rights.
 */
public final class Verdicts implements Component {
  /** How long a grant is held for a {@link Confirmation}, which takes a round trip. */
  private static final long HOLD_MILLIS = 1_000;

  public final Rechecks rechecks;

  private final LedgerContext site;
  private final Holdings holdings;
  private final RequestIds ids;
  private final Asks asks;
  private final ParkedAttempts parked;
  private final Outcomes outcomes;
  private final ToLongFunction<Key> localRights;

  /** The last from each steward. */
  private final Map<Integer, Counted> counts = new TreeMap<>();

  /** By ticket, the stewards of the grants that were taken from copies and have yet to arrive. */
  private final Map<Long, Integer> takenFromCopies = new TreeMap<>();

  /** This lasts only until the end of an entry. */
  private final Set<Key> changedErrands = new LinkedHashSet<>();

  Verdicts(
      LedgerContext site,
      Holdings holdings,
      RequestIds ids,
      Asks asks,
      ParkedAttempts parked,
      Outcomes outcomes,
      ToLongFunction<Key> localRights) {
    this.site = site;
    this.holdings = holdings;
    this.ids = ids;
    this.asks = asks;
    this.parked = parked;
    this.outcomes = outcomes;
    this.localRights = localRights;
    rechecks = new Rechecks(site, parked);
  }

  /** Asks the steward for its verdict on a parked attempt. */
  void await(Attempt attempt) {
    long received = received(attempt.account());
    if (received != attempt.received()) {
      parked.replace(attempt.withReceived(received));
    }
    asks.ask(attempt);
  }

  private long received(Key account) {
    return holdings.gifts.received(account, site.topology.size());
  }

  public void onGrant(int steward, Grant grant) {
    Attempt attempt = parked.find(grant.ticket());
    if (attempt == null) {
      if (takenFromCopies.remove(grant.ticket()) == null) {
        asks.doubtRefusals(grant.account());
        outcomes.keepGrant(steward, grant.account(), grant.units());
      }
    } else if (!take(steward, attempt)) {
      hold(steward, attempt, /* grant= */ true);
    }
  }

  public void onGrantCopy(GrantCopy copy) {
    if (copy.winner() != site.self) {
      site.send(copy.winner(), copy);
    } else if (asks.isBound(copy.ticket())) {
      Attempt attempt = parked.get(copy.ticket());
      int steward = asks.stewardOf(attempt);
      if (site.topology.roster().has(steward)) {
        takenFromCopies.put(attempt.ticket(), steward);
      }
      Invariants.check(take(steward, attempt), "a bound attempt is not stale");
    }
  }

  /**
   * Takes the attempt's grant, unless every caller that it could serve may have gone. All parked
   * attempts with the same ID are then answered too.
   */
  private boolean take(int steward, Attempt granted) {
    Answer earlier = ids.replay(granted.request());
    if (earlier != null) {
      outcomes.abandon(granted, earlier);
      asks.doubtRefusals(granted.account());
      outcomes.keepGrant(steward, granted.account(), granted.units());
      return true;
    }
    Attempt served = servedBy(granted);
    if (served == null) {
      return false;
    }
    // The steward must hear that these are withdrawn before the confirmation frees them.
    for (Attempt other : parked.withId(granted.id())) {
      if (other.ticket() != granted.ticket()) {
        outcomes.abandon(other, answerFor(other, served));
      }
    }
    asks.close(granted);
    holdings.take(steward, served.request(), new Confirm(granted.ticket()));
    asks.onConfirmed(granted.account());
    outcomes.finish(granted, answerFor(granted, served));
    return true;
  }

  /** A stale attempt's grant can pay only for a retry that is not stale. */
  private @Nullable Attempt servedBy(Attempt granted) {
    return granted.stale() ? parked.twinOf(granted.request(), twin -> !twin.stale()) : granted;
  }

  private Answer answerFor(Attempt attempt, Attempt served) {
    return attempt.units() == served.units()
        ? served.request().yes(site.self, attempt.ticket() != served.ticket())
        : No.ID_REUSED;
  }

  private void hold(int steward, Attempt attempt, boolean grant) {
    var verdict = new HeldVerdicts.Verdict(attempt.ticket(), grant, steward, site.nowMillis);
    parked.held.hold(attempt.account(), verdict);
  }

  private void release(Key account) {
    boolean behindAGrant = false;
    for (HeldVerdicts.Verdict verdict : parked.held.of(account)) {
      Attempt attempt = parked.find(verdict.ticket());
      if (attempt == null || (behindAGrant && !verdict.grant())) {
        continue;
      }
      if (!verdict.grant()) {
        takeRefusal(attempt, Refuse.insufficient(attempt.ticket()));
      } else if (servedBy(attempt) != null || ids.replay(attempt.request()) != null) {
        parked.held.remove(account, attempt.ticket());
        take(verdict.steward(), attempt);
      } else if (site.nowMillis - verdict.sinceMillis() > HOLD_MILLIS) {
        outcomes.abandon(attempt, No.STALE);
      } else {
        behindAGrant = true;
      }
    }
  }

  /**
   * Gives back a held grant, so that a request which it has beaten need not wait. The steward bases
   * no refusal on it from now on, and any earlier one that it has based on it is held here too.
   */
  public void onYield(long ticket) {
    Attempt attempt = parked.find(ticket);
    if (attempt == null || servedBy(attempt) != null) {
      return;
    }
    Key account = attempt.account();
    boolean holdsRefusals = !parked.held.of(account).stream().allMatch(HeldVerdicts.Verdict::grant);
    HeldVerdicts.Verdict grant = holdsRefusals ? null : parked.held.remove(account, ticket);
    if (grant == null) {
      return;
    }
    asks.withdraw(attempt);
    asks.noteWanted(account);
    outcomes.keepGrant(grant.steward(), account, attempt.units());
    // Asking again now lets its barrier overlap the wait for its caller. A grant from this very
    // entry could go to and fro for ever.
    if (grant.sinceMillis() < site.nowMillis) {
      await(attempt);
    } else {
      outcomes.finish(attempt, No.STALE);
    }
  }

  public void onReplay(int from, Replay replay) {
    if (replay.asker() != site.self) {
      passOnCharge(replay);
      return;
    }
    Attempt attempt = parked.find(replay.ticket());
    if (attempt == null) {
      return;
    }
    if (parked.isAsking(attempt) && from == asks.stewardOf(attempt)) {
      takeStewardsReplay(attempt, replay.charge());
    } else {
      takePayersReplay(attempt, replay.charge());
    }
  }

  /**
   * The grant came ahead of this, so the charge has been made unless the grant was declined or
   * held.
   */
  private void passOnCharge(Replay referral) {
    ChargeRecord expected = referral.charge();
    Charge charge = ids.find(RequestId.own(expected.id()));
    if (charge != null
        && charge.site() == site.self
        && site.topology.roster().has(referral.asker())) {
      ChargeRecord made =
          site.chargeStreams.recordAt(site.topology.slotOf(expected.account()), charge.position());
      site.send(referral.asker(), new Replay(referral.asker(), referral.ticket(), made));
      site.streams.rush(referral.asker(), 0);
    }
  }

  /**
   * The steward still has the claim, and may have granted it. A bound ask has promised a charge of
   * its own amount, so a charge of another amount cannot end it.
   */
  private void takePayersReplay(Attempt attempt, ChargeRecord charge) {
    if (ids.replay(attempt.request()) != null) {
      return;
    }
    if (charge.units() == attempt.units()) {
      ids.noteReplay(charge);
      outcomes.abandon(attempt, new Answer.Yes(charge.units(), charge.payer(), true));
    } else if (!asks.isBound(attempt.ticket())) {
      outcomes.abandon(attempt, No.ID_REUSED);
    }
  }

  /** The duplicate index has found the charge, and the steward has closed the claim. */
  private void takeStewardsReplay(Attempt attempt, ChargeRecord charge) {
    asks.close(attempt);
    if (charge.units() == attempt.units() && ids.replay(attempt.request()) == null) {
      ids.noteReplay(charge);
      outcomes.finish(attempt, new Answer.Yes(charge.units(), charge.payer(), true));
    } else {
      passOn(attempt, No.ID_REUSED, 0);
    }
  }

  public void onCounted(int steward, Counted counted) {
    counts.put(steward, counted);
  }

  public void onRefuse(int steward, Refuse refusal) {
    Attempt attempt = parked.find(refusal.ticket());
    if (attempt == null) {
      return;
    }
    if (refusal.reason() == No.INSUFFICIENT && parked.held.hasAnyFor(attempt.account())) {
      hold(steward, attempt, /* grant= */ false);
    } else {
      takeRefusal(attempt, refusal);
    }
  }

  private void takeRefusal(Attempt attempt, Refuse refusal) {
    boolean unfounded = refusal.reason() == No.INSUFFICIENT && asks.isRefusalDoubted(attempt);
    Counted counted = counts.getOrDefault(asks.stewardOf(attempt), Counted.NOTHING);
    asks.close(attempt);
    if ((refusal.missed() & site.uncutOthers()) != 0 && ids.replay(attempt.request()) == null) {
      Errand errand = parked.errands.computeIfAbsent(attempt.account(), _ -> new Errand());
      errand.waiting.put(attempt.ticket(), new Errand.Refusal(refusal, counted));
      changedErrands.add(attempt.account());
    } else {
      passOn(attempt, unfounded ? No.UNDECIDED : refusal.reason(), refusal.lacking());
    }
  }

  /**
   * Gives the steward's refusal to an attempt whose ask is closed, unless this site knows better.
   */
  private void passOn(Attempt attempt, No reason, long lacking) {
    Answer replay = ids.replay(attempt.request());
    if (replay != null) {
      outcomes.finish(attempt, replay);
      return;
    }
    // The steward may see a cut that this site does not, and cannot be sure what is here.
    boolean unfounded =
        reason == No.CUT_OFF
            && (!site.maySayCutOff()
                || localRights.applyAsLong(attempt.account()) >= attempt.units());
    if (reason == No.INSUFFICIENT) {
      rechecks.onRefused(attempt);
    }
    outcomes.refuse(attempt, unfounded ? No.UNDECIDED : reason, lacking);
  }

  void onGift(int giver, Gift gift) {
    Errand errand = parked.errands.get(gift.account());
    if (errand != null) {
      errand.answered(giver, gift);
      changedErrands.add(gift.account());
    }
  }

  void viewChanged() {
    rechecks.viewChanged();
    parked.errands.values().forEach(errand -> errand.awaited &= site.uncutOthers());
    changedErrands.addAll(parked.errands.keySet());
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
      Attempt attempt = parked.get(ticket);
      long cameSince = received(account) - attempt.received();
      long lacking =
          refusal.lacking() - Math.max(0, cameSince + errand.uncounted(refusal, site.self, own));
      if (lacking > 0) {
        passOn(attempt, No.CUT_OFF, lacking);
      } else if (ids.replay(attempt.request()) != null || outcomes.isOvertaken(attempt)) {
        passOn(attempt, No.UNDECIDED, 0);
      } else {
        await(attempt);
      }
    }
    if (errand.waiting.isEmpty()) {
      parked.errands.remove(account);
      return;
    }
    long round = parked.nextRound();
    int peers = site.uncutOthers();
    errand.open(round, peers);
    int missed = errand.missed();
    site.sendToAll(peers & missed, new Borrow(account, round, errand.lacking(), true, false));
    site.sendToAll(peers & ~missed, new Borrow(account, round, 0, false, false));
    run(account, errand); // Those sites may all have been cut off meanwhile.
  }

  void flush() {
    if (!parked.held.isEmpty()) {
      parked.held.accounts().forEach(this::release);
    }
    changedErrands.forEach(account -> run(account, requireNonNull(parked.errands.get(account))));
    changedErrands.clear();
    rechecks.flush().forEach(this::refuseAgain);
  }

  /** A retry that may yet be charged, or that follows one which may, awaits its own verdict. */
  private void refuseAgain(Attempt retry) {
    if (parked.withId(retry.id()).getFirst().ticket() == retry.ticket()
        && parked.isAsking(retry)
        && !outcomes.isBound(retry.id())
        && !parked.held.hasAnyFor(retry.account())
        && ids.settled(retry.request()) == null) {
      outcomes.abandon(retry, No.INSUFFICIENT);
    }
  }

  /**
   * Ends the attempts whose accounts have a new steward. A bound one waits on, since a copy of its
   * grant may be on its way.
   */
  @Override
  public void onReconfigured(Topology before) {
    rechecks.endWatches();
    takenFromCopies.values().removeIf(site.topology.roster()::isFenced);
    for (Attempt attempt : parked.all()) {
      int asked = before.stewardOf(attempt.account());
      if (asked != site.topology.stewardOf(attempt.account())) {
        if (parked.isAsking(attempt)) {
          asks.orphan(attempt.ticket(), asked);
        }
        if (!asks.isBound(attempt.ticket())) {
          outcomes.abandon(attempt, No.UNDECIDED);
        }
      }
    }
  }

  /** Whether a grant that was taken from its copy has yet to arrive. */
  public boolean isAheadOfGrants() {
    return !takenFromCopies.isEmpty();
  }

  /** Whether a bound ask at a fenced steward may yet be paid by a copy of its grant. */
  public boolean awaitsGrantCopies() {
    return !asks.atFencedStewards().isEmpty();
  }

  /**
   * Every member has shown the fence, and so has passed on all of its copies. An ask that has had
   * none has beaten nobody.
   */
  public void giveUpOnCopies() {
    asks.atFencedStewards().forEach(ticket -> outcomes.abandon(parked.get(ticket), No.UNDECIDED));
  }

  @Override
  public VerdictsProto save() {
    var saved = VerdictsProto.newBuilder();
    counts.forEach(
        (steward, count) ->
            saved.addCountsBuilder().setSteward(steward).addAllCursors(count.cursors()));
    takenFromCopies.forEach(
        (ticket, steward) ->
            saved.addTakenFromCopiesBuilder().setTicket(ticket).setSteward(steward));
    RechecksProto watches = rechecks.save();
    return (watches.getSerializedSize() == 0 ? saved : saved.setRechecks(watches)).build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    VerdictsProto saved = VerdictsProto.parseFrom(bytes);
    rechecks.load(saved.getRechecks());
    for (VerdictsProto.Count count : saved.getCountsList()) {
      counts.put(count.getSteward(), new Counted(List.copyOf(count.getCursorsList())));
    }
    for (VerdictsProto.CopiedGrant grant : saved.getTakenFromCopiesList()) {
      takenFromCopies.put(grant.getTicket(), grant.getSteward());
    }
  }
}
