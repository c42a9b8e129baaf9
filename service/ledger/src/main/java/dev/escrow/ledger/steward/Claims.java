package dev.escrow.ledger.steward;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.model.BarrierId;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Ask;
import dev.escrow.ledger.model.Message.Grant;
import dev.escrow.ledger.model.Message.Passed;
import dev.escrow.ledger.model.Message.Refuse;
import dev.escrow.ledger.model.Message.Replay;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.AskBatchProto;
import dev.escrow.ledger.proto.ClaimsProto;
import dev.escrow.ledger.proto.LineProto;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.steward.Claim.Asker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that this steward has been asked to pay for, from their asks until they are closed.
 * It only keeps them: {@link Gathering} chooses which to grant, and {@link Refusals} which to
 * refuse.
 */
public final class Claims implements Component {
  /** The room for waiting claims, which bounds the work of reviewing every line at a tick. */
  private static final int SHARED_WAITING = 100_000;

  /**
   * Confirmed grants pile up while the index is behind. Forgetting one only raises the ceiling
   * until its charge has been checked.
   */
  private static final int MAX_CONFIRMED = 16_384;

  /** A working index compares an ask within an entry or two. */
  private static final long COMPARING_MILLIS = 50;

  /**
   * The room for unconfirmed claims, and again for confirmed ones, on nearly full disks. A claim
   * takes more of a checkpoint than its ask takes of a lane, and a site that cannot save a
   * checkpoint cannot trim its log. See journal/bug-full-index.md.
   */
  public static final int MAX_ON_CRITICAL_DISKS = 128;

  final Map<Key, ClaimQueue> lines = new LinkedHashMap<>();
  public final Grants grants = new Grants();
  public final OpenAsks openAsks;
  final Twins twins = new Twins();
  final BarrierWaits barrierWaits;

  private final LedgerContext site;

  private final Map<Asker, Claim> byAsker = new HashMap<>();

  private final Quota waiting = new Quota(SHARED_WAITING);
  private long arrivals;

  /** No ceiling counts that was noted by this arrival, since it may have missed some purchases. */
  private long lastDoubt;

  public Claims(LedgerContext site, BarrierWaits barrierWaits) {
    this.site = site;
    openAsks = new OpenAsks(site);
    this.barrierWaits = barrierWaits;
  }

  /** Whether the index may be about to find a charge of the claim's ID. */
  boolean isBeingCompared(Claim claim) {
    long cameMillis = claim.dueMillis + site.topology.rttMillis(claim.site(), site.self);
    return !claim.minted()
        && site.nowMillis - cameMillis < COMPARING_MILLIS
        && claim.position
            > site.comparisons.of(site.topology.slotOf(claim.account), claim.id).asks();
  }

  void noteCeiling(ClaimQueue line, int asker, long ceiling) {
    long oldest = line.batches.firstEntry().getValue().firstArrival;
    line.pastCeilings.note(asker, ceiling, arrivals, oldest);
  }

  /** The lowest that has been noted since the batch came, and that no reply has put in doubt. */
  long lowestCeiling(ClaimQueue line, AskBatch batch) {
    return line.pastCeilings.lowestSince(Math.max(batch.firstArrival, lastDoubt), batch.site());
  }

  /**
   * Takes a grant out of the past ceilings that may have counted it. That is due if it may go
   * unspent, or if another ask for its ID could now be refused without meeting its charge. A grant
   * that was neither bound nor confirmed has counted only for its own site.
   */
  void uncount(Claim grant) {
    ClaimQueue line = lines.get(grant.account);
    for (int asker = 0; line != null && asker < site.topology.size(); asker++) {
      if (grant.bound || grant.confirmed || asker == grant.site()) {
        line.pastCeilings.raiseFrom(grant.grantedAt, asker, grant.units);
      }
    }
  }

  @Nullable Claim of(int asker, long ticket) {
    return byAsker.get(new Asker(asker, ticket));
  }

  void onAsk(Book book, int from, Ask ask) {
    Key account = ask.account();
    if (site.topology.stewardOf(account) != site.self || !hasRoomFor(account)) {
      site.send(from, Refuse.undecided(ask.ticket()));
      return;
    }
    long dueMillis = site.nowMillis - site.topology.rttMillis(from, site.self);
    ClaimQueue line = lines.computeIfAbsent(account, _ -> new ClaimQueue());
    var barrier = new BarrierId(from, ask.barrier());
    AskBatch batch = line.batches.get(barrier);
    if (batch == null) {
      batch = open(line, new AskBatch(account, barrier, dueMillis, arrivals));
      barrierWaits.passEarlyReplies(batch, ask.barrierSites(), book);
      line.mayHavePassedBatch |= batch.isPassedBy(site.topology.roster().members());
    }
    long position =
        ask.minted() ? Position.START : openAsks.open(site.topology.slotOf(account), ask.id());
    var asker = new Asker(from, ask.ticket());
    var claim = new Claim(account, ask.id(), asker, ask.units(), position, arrivals++, dueMillis);
    claim.covered = claim.units <= book.rights();
    enqueue(line, batch, claim);
    if (!claim.minted()) {
      grants.ofId(claim.id).forEach(grant -> refer(claim, grant));
    }
    line.newAskers |= claim.covered ? 1 << from : 0;
    line.newClaims++;
  }

  private boolean hasRoomFor(Key account) {
    int unconfirmed = byAsker.size() - grants.confirmed.size();
    return waiting.hasRoomFor(account) && unconfirmed < roomOnDisks();
  }

  private int roomOnDisks() {
    return site.disks == Entry.Disks.CRITICAL ? MAX_ON_CRITICAL_DISKS : Integer.MAX_VALUE;
  }

  private AskBatch open(ClaimQueue line, AskBatch batch) {
    line.batches.put(batch.barrier, batch);
    barrierWaits.add(batch);
    return batch;
  }

  /** No claim that is waiting may be refused by a ceiling from before now. */
  void doubtPastCeilings(Key account) {
    if (lines.containsKey(account)) {
      lastDoubt = arrivals++;
    }
  }

  /** Names the accounts that have claims for which this was the last member to pass. */
  void onPassed(int member, Passed reply, Consumer<Key> completed) {
    if (reply.wasCut()) {
      lastDoubt = arrivals++;
    }
    barrierWaits.onPassed(
        member,
        reply,
        account -> {
          requireNonNull(lines.get(account)).mayHavePassedBatch = true;
          completed.accept(account);
        });
  }

  private void enqueue(ClaimQueue line, AskBatch batch, Claim claim) {
    waiting.take(claim.account);
    line.add(claim, batch);
    twins.add(claim);
    byAsker.put(claim.asker, claim);
  }

  private void dequeue(Claim claim) {
    AskBatch batch = requireNonNull(claim.batch);
    waiting.release(claim.account);
    requireNonNull(lines.get(claim.account)).remove(claim);
    twins.remove(claim);
    if (batch.isEmpty()) {
      barrierWaits.remove(batch);
    }
  }

  private void stopComparing(Claim claim) {
    if (!claim.minted()) {
      openAsks.close(site.topology.slotOf(claim.account), claim.position);
    }
  }

  /** Transfers the claim's units from the pool to its asker. */
  void grant(Book book, Claim claim) {
    book.grant(claim.site(), claim.units);
    dequeue(claim);
    claim.grantedAt = ++arrivals;
    grants.add(claim);
    site.countTransfer(claim.site(), claim.account, claim.units);
    tell(claim, new Grant(claim.account, claim.asker.ticket(), claim.units));
    if (!claim.minted()) {
      twins.of(claim.id).forEach(twin -> refer(twin, claim));
    }
  }

  /**
   * Asks the winner to send its charge straight to the twin's site, which saves the way through
   * this steward. The twin waits on here, so nothing is lost if the winner declines its grant.
   */
  private void refer(Claim twin, Claim won) {
    if (!won.confirmed
        && won.site() != twin.site()
        && won.site() != site.self
        && twin.site() != site.self) {
      var expected =
          new ChargeRecord(
              ChargeRecord.Kind.REDEMPTION,
              won.id,
              won.account,
              won.units,
              won.site(),
              Position.START,
              0);
      site.send(won.site(), new Replay(twin.site(), twin.asker.ticket(), expected));
      twin.referred = true;
      site.streams.rush(won.site(), 0);
    }
  }

  /** Closes a waiting claim with any verdict but a grant. */
  void decide(Claim claim, Message verdict) {
    tell(claim, verdict);
    close(claim);
  }

  private void tell(Claim claim, Message verdict) {
    site.send(claim.site(), verdict);
    site.rushIfFar(claim.site(), site.nowMillis - claim.dueMillis);
  }

  void confirm(Claim grant) {
    grants.confirm(grant);
    if (grant.minted() || grant.matched) {
      close(grant);
      return;
    }
    grants.confirmed.add(grant);
    if (grants.confirmed.size() > Math.min(MAX_CONFIRMED, roomOnDisks())) {
      drop(grants.confirmed.first());
    }
  }

  /**
   * The index has found a charge of the ID, and that answers every claim that waits for it. The
   * replica may not have seen them all, and one that was left could be refused by a past ceiling
   * that had counted the grant from which this charge was made.
   *
   * @param changed told of each claim that this concerns
   */
  void match(AskMatch match, Consumer<Claim> changed) {
    ChargeRecord charge = match.charge();
    for (Claim claim : List.copyOf(twins.of(charge.id()))) {
      if (charge.generation() >= Position.generation(claim.position) - ChargeRecord.WINDOW) {
        decide(claim, new Replay(claim.site(), claim.asker.ticket(), charge));
        changed.accept(claim);
      }
    }
    for (Claim grant : List.copyOf(grants.ofId(charge.id()))) {
      if (grant.position == match.ask() && !grant.matched) {
        matchGrant(grant, charge);
        changed.accept(grant);
      }
    }
  }

  /** Whether a match of the ID would be replayed to that site. */
  public boolean awaitsVerdict(int asker, Key id) {
    return twins.of(id).stream().anyMatch(claim -> claim.site() == asker);
  }

  private void matchGrant(Claim claim, ChargeRecord charge) {
    if (site.generations.current() - charge.generation() > ChargeRecord.WINDOW) {
      uncount(claim);
    }
    if (claim.confirmed) {
      close(claim);
    } else {
      claim.matched = true;
      stopComparing(claim);
    }
  }

  /** Closes a claim whose outcome is not known. */
  void drop(Claim claim) {
    // A grant stopped counting when it was asked to yield, unless its asker has kept it after all.
    if (!claim.waiting() && (!claim.yielded || claim.bound || claim.confirmed)) {
      uncount(claim);
    }
    close(claim);
  }

  private void close(Claim claim) {
    if (claim.waiting()) {
      dequeue(claim);
    } else {
      grants.remove(claim);
    }
    byAsker.remove(claim.asker);
    stopComparing(claim);
  }

  /**
   * Drops the claims of fenced sites, and those for slots that have moved. The others need a new
   * barrier, since a site may have joined.
   */
  @Override
  public void onReconfigured(Topology before) {
    List<Claim> all = new ArrayList<>(grants.all());
    for (ClaimQueue line : lines.values()) {
      line.mayHavePassedBatch = true;
      line.pastCeilings.clear();
      for (AskBatch batch : line.batches.values()) {
        barrierWaits.forgetStewardsBarrier(batch);
        all.addAll(batch.minted);
        all.addAll(batch.own);
      }
    }
    int changed = site.topology.slotsChangedSince(before);
    for (Claim claim : all) {
      if (site.topology.roster().has(claim.site())
          && (changed >> site.topology.slotOf(claim.account) & 1) == 0) {
        continue;
      }
      if (claim.waiting()) {
        tell(claim, Refuse.undecided(claim.asker.ticket()));
      }
      close(claim);
    }
  }

  @Override
  public boolean wantsTicks() {
    return !lines.isEmpty();
  }

  @Override
  public ClaimsProto save() {
    int sites = site.topology.size();
    var saved = ClaimsProto.newBuilder().setArrivals(arrivals).setLastDoubt(lastDoubt);
    openAsks.save(saved);
    grants.all().forEach(grant -> saved.addGrants(grant.toProto()));
    lines.forEach(
        (account, line) -> {
          LineProto.Builder each = saved.addLinesBuilder().setAccount(account.toProto());
          Arrays.stream(line.recalled, 0, sites).forEach(each::addRecalled);
          each.addAllPastCeilings(line.pastCeilings.toProto());
          line.batches.values().forEach(batch -> each.addBatches(batch.toProto(sites)));
        });
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    ClaimsProto saved = ClaimsProto.parseFrom(bytes);
    arrivals = saved.getArrivals();
    lastDoubt = saved.getLastDoubt();
    openAsks.load(saved);
    for (Claim grant : saved.getGrantsList().stream().map(Claim::of).toList()) {
      grants.add(grant);
      byAsker.put(grant.asker, grant);
    }
    saved.getLinesList().forEach(this::load);
  }

  private void load(LineProto saved) {
    Key account = Key.of(saved.getAccount());
    ClaimQueue line = new ClaimQueue();
    lines.put(account, line);
    line.pastCeilings.load(saved.getPastCeilingsList());
    for (int holder = 0; holder < saved.getRecalledCount(); holder++) {
      line.recalled[holder] = saved.getRecalled(holder);
    }
    for (AskBatchProto each : saved.getBatchesList()) {
      AskBatch batch = open(line, AskBatch.of(account, each));

      each.getClaimsList().forEach(claim -> enqueue(line, batch, Claim.of(claim)));
    }
  }
}
