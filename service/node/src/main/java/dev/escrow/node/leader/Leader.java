package dev.escrow.node.leader;

import dev.escrow.api.Behind;
import dev.escrow.api.Priority;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestWriter;
import dev.escrow.ledger.model.View;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Teams;
import dev.escrow.node.dedup.IndexHost;
import dev.escrow.node.dedup.IndexRouter;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.lookup.IdLookups;
import dev.escrow.node.pace.EntryBudget;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.wan.Challenges;
import dev.escrow.node.wan.Couriers;
import dev.escrow.node.wan.Inbox;
import dev.escrow.node.wan.SiteLink;
import dev.escrow.node.wan.SiteLinks;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Packet;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does for one term as its site's leader: it gathers requests and frames into entries.
 *
 * <p>One entry is in flight at a time, and whatever arrives meanwhile shares the next. So batches
 * grow with the load, and a light load waits for nothing. A full entry goes at once, so that the
 * nodes work side by side instead of in turn. A large site overlaps its entries, and so does a
 * leader with a {@linkplain EntryBatcher backlog}.
 */
public final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** How long receipts and IDs wait for an entry that is needed anyway. */
  private static final long LEISURE_NANOS = Millis.toNanos(50);

  private record Proposal(
      Entry entry, EntryBatcher.Draft draft, List<Attempt> attempts, long nanos) {}

  private final Host host;
  private final Loop loop;
  private final int self;
  private final int sites;
  private final boolean isUndivided;

  /** Most of the nodes only keep this part's entries, and their bytes cost more than hashing. */
  private final boolean savesBytes;

  private final long term;
  private final long electedNanos;
  private final long electedMillis;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Store store;
  private final Attempts attempts;
  private final SeenEntries seen;
  private final Inbox inbox;
  private final Admission admission;
  private final EntryBatcher batcher;
  private final SiteLinks links;
  private final IndexHost indexes;
  private final IndexRouter router;
  private final Challenges challenges;
  private final StaleAttempts stale;
  private final TopUpDelays topUps;
  private final PendingReplies pendingReplies;
  private final LinkTrouble trouble;
  private final LeaderFitness fitness;
  private final ReplicaComparison replicas;
  private final VersionAcceptance acceptance;
  private final BooleanSupplier stopped;
  private final BooleanSupplier awaitsOtherParts;
  private final EntryGap entryGap;
  private final EntryBudget budget = new EntryBudget();
  private final Encoder out = new Encoder();

  private final ArrayDeque<Proposal> inFlight = new ArrayDeque<>();

  /** After a long stall, only a commit shows that its majority is still there. */
  private boolean mayBeDeserted;

  /** Whether its majority had answered lately at the last tick. */
  private boolean inTouch;

  /** See {@link Packet#departed}. It is read at each tick, since every packet needs it. */
  private long departed;

  /** The orders to move that wait for the next steward's index. */
  private final ArrayDeque<Attempt> moves = new ArrayDeque<>();

  private long holdUntilNanos;
  private boolean hasTakenCalls;
  private long proposedNanos;
  private long ledgerClockNanos;
  private long appliedClockNanos;
  private boolean proposalScheduled;
  private boolean deposed;

  /** Whether a caller has been refused since the last entry, which every follower must hear. */
  private boolean hasRefused;

  /** See {@link Entry#followsLoss}. */
  private boolean followsLoss;

  private View proposedView;

  /** Whether the next entry follows an election or a long stall: see {@link Entry#wasAway}. */
  private boolean wasAway = true;

  /**
   * @param afterAbsence whether the site has been without a leader for long
   * @param firstLedNanos when this process first knew of any leader
   * @param stopped whether the site has stopped, in this part or another
   */
  public Leader(
      Host host,
      Cluster cluster,
      ReplicatedLog log,
      Ledger ledger,
      Store store,
      Attempts attempts,
      SeenEntries seen,
      RecentCharges recent,
      LinkStateTable linkStates,
      Couriers couriers,
      IndexHost indexes,
      IdLookups lookups,
      boolean afterAbsence,
      long firstLedNanos,
      BooleanSupplier stopped,
      BooleanSupplier awaitsOtherParts) {
    this.stopped = stopped;
    this.awaitsOtherParts = awaitsOtherParts;
    this.host = host;
    this.log = log;
    this.ledger = ledger;
    this.store = store;
    this.attempts = attempts;
    this.seen = seen;
    this.indexes = indexes;
    loop = host.loop();
    replicas = new ReplicaComparison(log, ledger, cluster.topology(), loop.nanos());
    acceptance = new VersionAcceptance(log, ledger);
    self = host.self().site();
    sites = cluster.topology().size();
    isUndivided = cluster.parts() == 1;
    savesBytes =
        !isUndivided
            && cluster.members().get(self).size() >= 2 * Teams.SIZE
            && !loop.hasSpareProcessors();
    term = log.term();
    entryGap = new EntryGap(loop, cluster.members().get(self).size());
    inbox = new Inbox(self, sites, ledger);
    admission = new Admission(loop, ledger, attempts, budget, this::view);
    batcher =
        new EntryBatcher(
            loop,
            ledger,
            store,
            attempts,
            admission,
            inbox,
            budget,
            lookups,
            entryGap,
            this::proposeSoon);
    stale =
        new StaleAttempts(
            loop, ledger, attempts, this::ageMillis, this::enqueue, this::proposeSoon);

    topUps = new TopUpDelays(ledger, self, sites, site -> links().notices(site));
    pendingReplies =
        new PendingReplies(
            loop,
            self,
            ledger,
            attempts,
            recent,
            stale,
            topUps,
            admission,
            this::accept,
            this::forward,
            this::doubtNanos);
    proposedView = ledger.view();
    links =
        new SiteLinks(
            host,
            cluster,
            term,
            ledger.streams(),
            stopped,
            ledger::hasToldAllTopUpsTo,
            () -> departed,
            ledger::entries,
            inbox,
            linkStates,
            couriers,
            log::followersInTouch,
            afterAbsence ? allSilent() : ledger.view(),
            attempts,
            this::enqueue,
            new Indexes());
    router = indexes.lead(links, this::proposeSoon);
    indexes.heed(budget::isDelayed);
    challenges = new Challenges(host, ledger, links, router);
    electedNanos = loop.nanos();
    trouble = new LinkTrouble(self, ledger, links, electedNanos);
    fitness = new LeaderFitness(log, electedNanos);
    electedMillis = ledger.nowMillis();
    appliedClockNanos = electedNanos;
    departed = log.departed();
    ledgerClockNanos = electedNanos;
    proposedNanos = electedNanos;
    // If the whole site has gone back in time, let the others say so before it spends anything.
    // That binds the first leader's successors too.
    long holdNanos = afterAbsence || !log.joinedWorkingSite() ? Reachability.AWAY_NANOS : 0;
    holdUntilNanos = (afterAbsence ? electedNanos : firstLedNanos) + holdNanos;
  }

  private View allSilent() {
    return new View(
        ~(1 << self),
        proposedView.cut(),
        proposedView.watched(),
        proposedView.blocked(),
        proposedView.addedMillis());
  }

  private final class Indexes implements SiteLink.Indexes {
    @Override
    public void receive(int site, byte[] message) {
      router.receiveFromSite(site, message);
    }

    @Override
    public List<StreamMark> chargesHeld(int site) {
      return router.chargesHeld(site);
    }

    @Override
    public void onChargesHeld(int site, List<StreamMark> cursors) {
      challenges.receiveChargesHeld(site, cursors);
    }
  }

  public IndexRouter router() {
    return router;
  }

  public SiteLinks links() {
    return links;
  }

  public ReplicaComparison replicas() {
    return replicas;
  }

  public VersionAcceptance acceptance() {
    return acceptance;
  }

  public View view() {
    return ledger.viewOf(links.reachability().view());
  }

  /** See {@link EntryBatcher#behind}. */
  public Behind behind() {
    return batcher.behind();
  }

  /** What the ledger's clock showed as this term began. It has lost no time since. */
  public long electedMillis() {
    return electedMillis;
  }

  /** What it would show after an entry that began now. */
  public long ledgerMillis(long nowNanos) {
    return ledger.nowMillis() + (nowNanos - appliedClockNanos) / Millis.toNanos(1);
  }

  /**
   * By the ledger's clock, at most how long ago the attempt's caller may have given up. The attempt
   * is as old as its date says, and no newer than the first entry that its sender had not seen.
   */
  private long ageMillis(Attempt attempt, long nowNanos) {
    long nowMillis = ledgerMillis(nowNanos);
    long unseenMillis = nowMillis;
    if (attempt.seenEntries < ledger.entries()) {
      unseenMillis = seen.millisAfter(attempt.seenEntries);
    } else if (attempt.seenEntries != Attempt.DATED_HERE && !inFlight.isEmpty()) {
      unseenMillis = ledger.nowMillis() + inFlight.getFirst().entry.elapsedMillis();
    }
    return Math.max(attempt.ageMillis(nowNanos), nowMillis - unseenMillis);
  }

  public boolean hasTakenCalls() {
    return hasTakenCalls;
  }

  public EntryBudget budget() {
    return budget;
  }

  public EntryGap entryGap() {
    return entryGap;
  }

  public boolean mayBePartitioned() {
    return view().cut() != 0
        || links.reachability().mayBePartitioned(ledger.topology().roster().members());
  }

  private long doubtNanos() {
    return links.reachability().doubtNanos(loop.nanos());
  }

  public void depose() {
    deposed = true;
    links.close();
    indexes.stopLeading();
    batcher.abandon();
    stale.abandon();
    int successor = log.successor();
    if (successor != ReplicatedLog.NOBODY) {
      boolean briefs = isInGoodOrder();
      new Packet.Envelope(Packet.Envelope.Kind.BRIEFING, self, self).encode(out);
      // The successor waits for this packet, so it gets one even if that covers no site.
      out.count(term + 1).count(HandoverState.FORMAT).count(briefs ? sites : 0);
      if (briefs) {
        links.brief(out);
      }
      host.network().send(new NodeId(self, successor), Channel.SITES, out.take());
    }
  }

  /** Whether it knows what became of all its entries, and has missed no news of the links. */
  private boolean isInGoodOrder() {
    noticeStall();
    return inTouch && !mayBeDeserted && inFlight.isEmpty() && links.canBrief();
  }

  public void takeBriefing(HandoverState handoverState) {
    // The other node may run another release, or its cluster file name more or fewer sites.
    if (handoverState.in().count() == HandoverState.FORMAT && handoverState.in().count() == sites) {
      links.takeBriefing(handoverState);
      inTouch = true; // It may have to pass the briefing on before its first tick.
      LOG.info("Took over the last leader's links and open calls");
    }
  }

  public void accept(Attempt attempt) {
    if (!admission.admitsRead(attempt)) {
      return;
    }
    if (attempt.stamp != null) {
      attempt.placeAt(attempt.stamp, term);
    } else if (attempt.source == Attempt.Source.CALLER) {
      long sinceNanos = attempt.surelyAwaitedNanos();
      attempt.seenEntries =
          sinceNanos - electedNanos > 0 ? Attempt.DATED_HERE : seen.before(sinceNanos);
    }
    int decider = attempt.request.decidedBy(ledger.topology(), self);
    if (awaitsNextSteward(attempt)) {
      moves.add(attempt);
    } else if (decider == self || mayBeRefusedHere(attempt, decider)) {
      enqueue(attempt);
    } else {
      links.forward(decider, attempt);
    }
  }

  private boolean awaitsNextSteward(Attempt attempt) {
    return attempt.request instanceof Request.Move move && !router.prepareMoveTo(move.to());
  }

  /** An order that cannot be carried out soon is told why. */
  private void reviewMoves(long nowNanos) {
    for (int left = moves.size(); left > 0; left--) {
      Attempt order = moves.remove();
      if (order.done) {
        continue;
      }
      if (!awaitsNextSteward(order)) {
        enqueue(order);
      } else if (order.deadlineNanos - nowNanos <= PendingReplies.LAST_WORD_NANOS) {
        attempts.answer(order, Answer.No.UNSETTLED);
      } else {
        moves.add(order);
      }
    }
  }

  /** One that has been there already, or has time to go, gets the deciding site's own answer. */
  private boolean mayBeRefusedHere(Attempt attempt, int decider) {
    return attempt.request instanceof Request.Redeem
        && !attempt.isResent()
        && !attempt.awaitsDecision
        && ledger.mayRefuseFor(decider);
  }

  private void forward(Attempt attempt, int decider) {
    links.forward(decider, attempt);
  }

  private void enqueue(Attempt attempt) {
    if (attempt.ticket == Attempt.NO_TICKET || !pendingReplies.adopt(attempt)) {
      if (batcher.add(attempt) && !attempt.done) {
        proposeSoon();
      }
    }
  }

  public void receive(NodeId from, NodeId origin, Packet.Envelope envelope, Decoder packet) {
    noticeStall();
    switch (envelope.kind()) {
      case FENCED -> challenges.receiveFenced(envelope.from());
      case CHALLENGE -> challenges.receiveChallenge(envelope.from(), packet);
      case RESPONSE -> challenges.receiveResponse(envelope.from(), packet);
      default -> links.receive(from, origin, envelope, packet);
    }
    pendingReplies.settleRepeatedRefusals();
    batcher.lookAhead();
    if (attempts.takeFarRefusals()) {
      // An entry with a later date shows the followers that their next calls came after those.
      hasRefused = true;
      loop.schedule(1, this::proposeSoon);
    }
    if (inbox.pressing() || challenges.needAnEntry()) {
      proposeSoon();
    }
  }

  public void tick() {
    long now = noticeStall();
    boolean backed = log.backed() && !mayBeDeserted;
    long overdueNanos = log.majorityOverdueNanos();
    departed = log.departed();
    inTouch = backed;
    router.tick(now);
    reviewMoves(now);
    links.tick(now, backed && !stopped.getAsBoolean(), overdueNanos);
    admission.tick(now, log.syncNanos());
    trouble.tick(now);
    challenges.tick(now);
    if (view().cut() != 0) {
      batcher.expectBacklog();
    }
    batcher.watchSpace(replicas.space(), log.marginBytes(), log.isTrimmed());
    replicas.tick(now);
    acceptance.tick();
    if (batcher.lookupsAreSlow(now)) {
      fitness.onSlowLookups(now);
    }
    stale.tick(now);
    fitness.handOverIfStallsRecur(isIsolated(backed), now);
    pendingReplies.settleEarlyRefusals(view().cut() != 0);
    pendingReplies.settleRepeatedRefusals();
    pendingReplies.forgetExpired();
    pendingReplies.settleDueBalances(now);
    batcher.forgetExpired();
    long idleNanos = now - proposedNanos;
    if (pressing()
        || replicas.needsAnEntry()
        || acceptance.needsAnEntry()
        || inbox.isDueAtTick()
        || (idleNanos >= LEISURE_NANOS
            && (!inbox.isEmpty() || !links.departuresUnknownTo(ledger).isEmpty()))
        || idleNanos / Millis.toNanos(1) >= ledger.maxIdleMillis()) {
      proposeSoon();
    }
  }

  /** See {@link LinkTrouble#holdsUp}. */
  public boolean isHeldUp(Attempt attempt, long nowNanos) {
    return trouble.holdsUp(attempt, nowNanos);
  }

  /** Returns the time. Silence during a stall of this node says nothing about other sites. */
  private long noticeStall() {
    long now = loop.nanos();
    long stalledNanos = fitness.noteRunning(now);
    if (stalledNanos >= Reachability.AWAY_NANOS) {
      links.startOver(allSilent(), now);
      wasAway = true;
      mayBeDeserted = true;
    } else if (stalledNanos >= LeaderFitness.STALL_NANOS) {
      links.reachability().excuse(stalledNanos, now);
    }
    return now;
  }

  /** Whether the site has others, and this leader has yet to meet any since it last stalled. */
  private boolean isIsolated(boolean backed) {
    int others = ledger.topology().roster().members() & ~(1 << self);
    return others != 0 && !(backed && (others & ~view().notUp()) != 0);
  }

  private boolean pressing() {
    return challenges.needAnEntry()
        || stale.needAnEntry()
        || batcher.pressing()
        || router.hasReports()
        || wasAway
        || !view().equals(proposedView);
  }

  private void proposeSoon() {
    boolean full = batcher.freshCallsFillAnEntry();
    int unhurried = Math.max(entryGap.mostInFlight(), batcher.shouldOverlap() ? 2 : 1);
    if (proposalScheduled
        || batcher.isLookingUp()
        || inFlight.size() >= (full ? budget.mostInFlight() : unhurried)) {
      return;
    }
    proposalScheduled = true;
    long waitNanos = entryGap.dueNanos() - loop.nanos();
    if (waitNanos > 0 && !full) {
      loop.schedule(waitNanos, this::propose);
    } else {
      loop.execute(this::propose);
    }
  }

  private void propose() {
    proposalScheduled = false;
    if (deposed || log.paused()) {
      return;
    }
    long now = noticeStall();
    EntryBatcher.Draft draft = batcher.takeReady(now);
    if (draft != null) {
      append(draft, now);
    } else if (!isHeldByOtherParts() || challenges.needAnEntry() || inbox.holdsAContradiction()) {
      boolean holding = isHeldByOtherParts() || (holdUntilNanos - now > 0 && !links.heardFromAll());
      log.cadence().ifPresentOrElse(it -> entryGap.keep(it, now), () -> entryGap.entryBegan(now));
      batcher.begin(!holding, router.takeReports(), now, this::propose);
    }
  }

  /** Its ledger then sends nothing new, so it gets only the entries that concern objections. */
  private boolean isHeldByOtherParts() {
    return (awaitsOtherParts.getAsBoolean() || stopped.getAsBoolean()) && !ledger.stopped();
  }

  /** The lookup may have been slow, so everything that depends on the time is decided only now. */
  private void append(EntryBatcher.Draft ready, long now) {
    List<Attempt> batch = admit(ready, now);
    int calls = Attempt.callsOf(batch);
    int fresh = 0;
    int version = acceptance.propose();
    boolean omitsKeys =
        savesBytes && Math.min(version, ledger.activeVersion()) >= ProtocolVersion.FOURTH;
    var writer = new RequestWriter(calls, out, omitsKeys);
    for (Attempt attempt : batch) {
      fresh += attempt.priority == Priority.FRESH ? attempt.calls() : 0;
      attempt.enter(writer, ageMillis(attempt, now), ledger.activeVersion());
    }
    List<Request> requests = writer.take();

    long elapsedMillis = (now - ledgerClockNanos) / Millis.toNanos(1);
    Entry entry =
        new Entry(
            elapsedMillis,
            loop.wallMillis(),
            ledger.linksOf(links.reachability().view()),
            wasAway,
            challenges.propose(),
            replicas.takeTiming(),
            inbox.takeReceipts(),
            ready.frames(),
            requests,
            batcher.disks(),
            replicas.takeAgreedDigest(),
            links.departuresUnknownTo(ledger),
            ready.reports(),
            stale.takeConfirmations(now),
            replicas.feedBytes(),
            version,
            followsLoss);
    proposedView = view();
    followsLoss = false;
    wasAway = false;
    hasTakenCalls |= !batch.isEmpty();
    ledgerClockNanos += Millis.toNanos(elapsedMillis);
    proposedNanos = now;
    inFlight.add(new Proposal(entry, ready, batch, now));
    budget.proposed(
        new EntryBudget.Work(fresh, calls - fresh, Inbox.idsIn(ready.frames())), ready.left(), now);
    ready.prefetch().encode(entry.encode(out));
    byte[] bytes = out.all(RecentCharges.Run.allOf(batch), run -> run.encode(out)).take();
    if (isThrifty() && !hasRefused) {
      log.appendInTurns(bytes);
    } else {
      log.append(bytes);
    }
    hasRefused = false;
    if ((!batch.isEmpty() && batcher.queued() > 0) || batcher.backlogFillsItsShare()) {
      proposeSoon();
    }
  }

  /** Has the first entry say that the log may have lost committed ones before it. */
  public void noteLoss() {
    followsLoss = ledger.activeVersion() >= ProtocolVersion.FOURTH;
  }

  /** Returns those of the draft's attempts that may enter the log now, and answers the rest. */
  private List<Attempt> admit(EntryBatcher.Draft draft, long now) {
    List<Attempt> admitted = new ArrayList<>(draft.attempts().size());
    Consumer<Attempt> judge =
        attempt -> {
          if (admission.admitsToEntry(attempt, draft.prefetch().findings())) {
            attempt.passedOn = true;
            admitted.add(attempt);
          }
        };
    for (Attempt attempt : draft.attempts()) {
      if (now - attempt.deadlineNanos >= 0) {
        attempts.answer(attempt, Answer.No.UNDECIDED);
      } else if (!attempt.done) {
        attempts.divide(attempt, admission::callsJudgedAlike, judge);
      }
    }
    return admitted;
  }

  /** Applies the oldest entry in flight, which has just been committed. */
  public void applyCommitted() {
    Proposal proposal = inFlight.remove();
    mayBeDeserted = false;
    appliedClockNanos += Millis.toNanos(proposal.entry.elapsedMillis());
    long startNanos = loop.nanos();
    boolean wasStopped = ledger.stopped();
    proposal.draft.prefetch().of(proposal.entry).prime(store);
    pendingReplies.apply(proposal.entry, proposal.attempts, proposal.nanos, startNanos);
    if (wasStopped && !ledger.stopped()) {
      inbox.forgetFrames();
    }
    challenges.committed();
    batcher.applied(proposal.draft);
    budget.applied(startNanos, loop.nanos());
    links.applied(loop.nanos());
    pendingReplies.settleRepeatedRefusals();
    attempts.flush();
    router.applied(proposal.entry.indexReports());
    links.hurry(ledger.streams().hurriedSites(), ledger.streams()::spareMillis);
    // Followers learn of a commit from the next entry. Until then they date a retry before it.
    boolean refuses = ledger.takeNewRefusals();
    hasRefused |= refuses;
    if (refuses || pressing()) {
      proposeSoon();
    }
  }

  /** Callers in a cut have no time to spare, and parts may share a loop and do share a log. */
  private boolean isThrifty() {
    return entryGap.isThrifty() && isUndivided && proposedView.cut() == 0 && !ledger.isCounting();
  }

  public void answered(long ticket, Answer answer) {
    pendingReplies.answered(ticket, answer);
  }

  /** See {@link PendingReplies#charged}. */
  public void charged(int from, int to) {
    pendingReplies.charged(from, to);
  }

  public void toppedUp(Key subject) {
    topUps.toppedUp(subject, loop.nanos());
  }
}
