package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Counted;
import dev.escrow.ledger.model.Message.GrantCopy;
import dev.escrow.ledger.model.Message.Passed;
import dev.escrow.ledger.model.Message.Ping;
import dev.escrow.ledger.model.Message.Refuse;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.RefusalsProto;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A steward's three ways to say no. A claim is {@code insufficient} by an {@link
 * InsufficiencyProof}, {@code cut_off} if a partition leaves too few rights in reach, and undecided
 * once it has waited for too long.
 */
public final class Refusals implements Component {
  /** A claim that only a backlog of IDs can decide is not kept for longer than this. */
  private static final long MAX_WAIT_MILLIS = 3_000;

  /** A ceiling is noted at every review, which must not take long. */
  private static final int MAX_GRANTS_TO_NOTE = 512;

  private final LedgerContext site;
  private final Claims claims;
  private final RemainderHints hints;
  private final WithdrawnGrants withdrawn = new WithdrawnGrants();
  private final int[] unansweredPings = new int[Topology.MAX_SITES];

  /** The sites that have been sent a {@link Counted} since the last {@link #endReviews}. */
  private int toldWhatIsCounted;

  Consumer<Key> onRunShort = _ -> {};

  public Refusals(LedgerContext site, Claims claims, RemainderHints hints) {
    this.site = site;
    this.claims = claims;
    this.hints = hints;
  }

  /** These sites are back in reach, and may have gained rights that they have yet to report. */
  void catchUpWith(int sites) {
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      unansweredPings[Integer.numberOfTrailingZeros(rest)]++;
    }
    site.sendToAll(sites, new Ping());
  }

  void onPong(int from) {
    unansweredPings[from] = Math.max(0, unansweredPings[from] - 1);
  }

  /** Comes before the claim is dropped. */
  void onWithdraw(Claim claim) {
    if (site.upgrade.active() >= ProtocolVersion.FOURTH
        && site.partitioned()
        && isOpenGrantInReach(claim)) {
      long barrier = claims.barrierWaits.sendBarrier(claim.account, claim.site());
      withdrawn.add(claim.site(), claim.account, claim.units, barrier);
    }
  }

  /** Names the accounts whose withdrawn grants that member has now reported. */
  void onPassed(int member, Passed reply, Consumer<Key> changed) {
    if (reply.origin() == site.self) {
      withdrawn.forget(member, reply.number(), changed);
    }
  }

  void viewChanged() {
    withdrawn.keepOnlyThoseAt(site.uncutSites());
  }

  @Override
  public void onReconfigured(Topology before) {
    viewChanged();
  }

  /** Refuses what it can of a line, oldest batch first, until the line is down to that size. */
  void review(Book book, ClaimQueue line, int leastLeft) {
    BooleanSupplier hasTime = () -> line.size() > leastLeft;
    if (line.mayHavePassedBatch) {
      refuseAsInsufficient(book, line, hasTime);
    }
    if (site.maySayCutOff()) {
      refuseAsCutOff(book, line, hasTime);
    }
    while (!line.batches.isEmpty() && hasTime.getAsBoolean()) {
      AskBatch oldest = line.batches.firstEntry().getValue();
      if (!isOverdue(oldest)) {
        return;
      }
      refuseAbove(0, oldest, hasTime, claim -> Refuse.undecided(claim.asker.ticket()));
    }
  }

  /** An own ID is first compared, since a site in reach may have charged it already. */
  private void refuseAsCutOff(Book book, ClaimQueue line, BooleanSupplier hasTime) {
    long counted = book.within(site.uncutSites());
    if (line.mostUnits <= counted) {
      return;
    }
    long uncounted = uncounted(book);
    line.awaitsIndex |= uncounted > 0;
    long inReach = counted + uncounted + mayComeBack(book);
    if (line.mostUnits <= inReach) {
      return;
    }
    int catchingUp = catchingUp();
    for (AskBatch batch : List.copyOf(line.batches.values())) {
      if ((catchingUp & ~batch.passed()) == 0
          && !refuseAbove(inReach, batch, hasTime, claim -> cutOff(claim, inReach))) {
        line.awaitsIndex = true;
        return;
      }
    }
    if (catchingUp == 0 && hasTime.getAsBoolean()) {
      line.mostUnits = inReach;
    }
  }

  /**
   * The most that the sites in reach may have beyond the book's rights. Spending that the index has
   * yet to compare may be a duplicate, and a new steward knows only what has been restated to it.
   */
  private long uncounted(Book book) {
    if (site.upgrade.active() < ProtocolVersion.SECOND) {
      return 0;
    }
    Topology topology = site.topology;
    int slot = topology.slotOf(book.account);
    boolean tookOver =
        topology.firstStewardOf(book.account) != site.self
            || (topology.movedSlots() >> slot & 1) != 0;
    return tookOver && !site.reconfiguration.isRestatedBy(slot, site.uncutSites())
        ? Units.PLENTY
        : book.uncheckedAmong(site.uncutSites());
  }

  /**
   * The units in reach that the book takes for gone, but that no caller is sure to have had. As for
   * an {@link InsufficiencyProof}, a hold counts only once it is declared, since any other closes
   * without a word, and a grant only once it is bound or confirmed.
   */
  private long mayComeBack(Book book) {
    if (site.upgrade.active() < ProtocolVersion.FOURTH) {
      return 0;
    }
    int inReach = site.uncutSites();
    long units =
        book.inHoldsAt(inReach)
            - book.declaredAt(inReach & ~site.view.notUp() & ~catchingUp())
            + withdrawn.units(book.account);
    for (Claim grant : claims.grants.unconfirmed(book.account)) {
      units += isOpenGrantInReach(grant) && !grant.bound ? grant.units : 0;
    }
    return units;
  }

  private boolean isOpenGrantInReach(Claim claim) {
    return !claim.waiting() && !claim.confirmed && (site.uncutSites() >> claim.site() & 1) != 0;
  }

  /**
   * Whether the line has no claim to pay, and the index has yet to reach any that could be refused.
   * It reads no book, since every report asks it of every line that waits.
   */
  boolean isAheadOfIndex(ClaimQueue line) {
    if (line.size() == 0 || line.coveredCount() > 0 || site.partitioned()) {
      return false;
    }
    for (AskBatch batch : line.batches.values()) {
      if (!batch.minted.isEmpty()
          || InsufficiencyProof.isCompared(site, batch.own.first(), batch)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the line is ahead of the index, and has no claim to give up or barrier to send. */
  boolean isIdle(ClaimQueue line) {
    return isAheadOfIndex(line)
        && !isOverdue(line.batches.firstEntry().getValue())
        && line.batches.lastEntry().getValue().stewardsBarrier != 0;
  }

  private boolean isOverdue(AskBatch batch) {
    return site.nowMillis - batch.dueMillis > MAX_WAIT_MILLIS;
  }

  /** Remembers the present ceilings for the claims whose barriers are still under way. */
  void noteCeilings(Book book, ClaimQueue line) {
    if (line.largestUncovered() > 0
        && !site.partitioned()
        && claims.grants.ofAccount(book.account).size() <= MAX_GRANTS_TO_NOTE
        && site.reconfiguration.isComplete(site.topology.slotOf(book.account))) {
      var proof = new InsufficiencyProof(site, book, claims.grants);
      for (int asker = 0; asker < book.sites(); asker++) {
        claims.noteCeiling(line, asker, proof.ceilingFor(asker) + doubtfulHolds(book));
      }
    }
  }

  /**
   * Sends this steward's barrier for the batches that have had none. The asker's may be held up, or
   * may have missed a member. In a partition it would only wait in an outbox.
   */
  void sendBarriers(ClaimQueue line) {
    if (site.partitioned()) {
      return;
    }
    for (AskBatch batch : line.batches.sequencedValues().reversed()) {
      if (batch.stewardsBarrier != 0) {
        return;
      }
      claims.barrierWaits.sendBarrier(batch);
    }
  }

  private void refuseAsInsufficient(Book book, ClaimQueue line, BooleanSupplier hasTime) {
    int members = site.topology.roster().members();
    List<AskBatch> passed =
        line.batches.values().stream().filter(batch -> batch.isPassedBy(members)).toList();
    line.mayHavePassedBatch = !passed.isEmpty();
    InsufficiencyProof proof = null;
    for (AskBatch batch : passed) {
      if (InsufficiencyProof.booksAreComplete(site, batch) && hasTime.getAsBoolean()) {
        proof = proof != null ? proof : new InsufficiencyProof(site, book, claims.grants);
        long pastCeiling = claims.lowestCeiling(line, batch);
        refuseAsInsufficient(book, proof, pastCeiling, batch, batch.minted, hasTime);
        refuseAsInsufficient(book, proof, pastCeiling, batch, batch.own, hasTime);
        line.awaitsIndex |= batch.mostUnits() > Math.min(pastCeiling, proof.leastCeiling());
      }
    }
  }

  private void refuseAsInsufficient(
      Book book,
      InsufficiencyProof proof,
      long pastCeiling,
      AskBatch batch,
      NavigableSet<Claim> largestFirst,
      BooleanSupplier hasTime) {
    int asker = batch.site();
    long ceiling = Math.min(pastCeiling, proof.ceilingFor(asker) + doubtfulHolds(book));
    if (largestFirst.isEmpty() || largestFirst.first().units <= ceiling) {
      return;
    }
    int waited = largestFirst.size();
    boolean copied = false;
    for (Claim claim = largestFirst.first();
        claim != null
            && hasTime.getAsBoolean()
            && claim.units > ceiling
            && InsufficiencyProof.isCompared(site, claim, batch);
        claim = largestFirst.higher(claim)) {
      if (proof.hasOpenGrant(claim)) {
        continue;
      }
      if (!copied && claim.units <= proof.ceilingWithoutCopies(asker)) {
        copied = true;
        claims.grants.ofAccount(book.account).forEach(won -> sendCopy(won, asker));
      }
      claims.decide(claim, Refuse.insufficient(claim.asker.ticket()));
    }
    if (largestFirst.size() < waited) {
      hints.renew(book);
      onRunShort.accept(book.account);
    }
  }

  private void sendCopy(Claim won, int loser) {
    if (won.bound
        && !won.confirmed
        && won.site() != loser
        && loser != site.self
        && (won.copiedTo >> loser & 1) == 0) {
      won.copiedTo |= 1 << loser;
      site.send(loser, new GrantCopy(won.site(), won.asker.ticket()));
    }
  }

  /**
   * The declared holds that may have closed unheard. A member that has lost this steward closes its
   * holds at once, even if it has passed a barrier. It is silent here long before it does so.
   */
  public long doubtfulHolds(Book book) {
    return book.declaredAt(site.view.notUp() | catchingUp());
  }

  /** The sites in reach whose rights the books may understate. */
  private int catchingUp() {
    int sites = 0;
    for (int other = 0; other < site.topology.size(); other++) {
      sites |= unansweredPings[other] > 0 ? 1 << other : 0;
    }
    return sites & site.uncutSites();
  }

  /** Returns false if it stops at a claim that the index is still comparing. */
  private boolean refuseAbove(
      long units, AskBatch batch, BooleanSupplier hasTime, Function<Claim, Refuse> verdict) {
    for (NavigableSet<Claim> largestFirst : List.of(batch.minted, batch.own)) {
      while (!largestFirst.isEmpty()
          && largestFirst.first().units > units
          && hasTime.getAsBoolean()) {
        Claim claim = largestFirst.first();
        if (claims.isBeingCompared(claim)) {
          return false;
        }
        claims.decide(claim, verdict.apply(claim));
      }
    }
    return true;
  }

  /** An {@code Errand} must first be told which reports the verdict rests on. */
  private Refuse cutOff(Claim claim, long inReach) {
    int asker = claim.site();
    if (asker != site.self && (toldWhatIsCounted >> asker & 1) == 0) {
      toldWhatIsCounted |= 1 << asker;
      site.send(asker, new Counted(site.streams.urgentCursors()));
    }
    return Refuse.cutOff(claim.asker.ticket(), claim.units - inReach, site.view.cut());
  }

  void endReviews() {
    toldWhatIsCounted = 0;
  }

  @Override
  public RefusalsProto save() {
    var saved = RefusalsProto.newBuilder();
    Arrays.stream(unansweredPings, 0, site.topology.size()).forEach(saved::addUnansweredPings);
    withdrawn.save(saved);
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    RefusalsProto saved = RefusalsProto.parseFrom(bytes);
    withdrawn.load(saved.getWithdrawnGrantsList());
    for (int other = 0; other < saved.getUnansweredPingsCount(); other++) {
      unansweredPings[other] = saved.getUnansweredPings(other);
    }
  }
}
