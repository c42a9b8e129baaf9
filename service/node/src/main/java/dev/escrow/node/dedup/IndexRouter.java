package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.ChargeSource.Agreement;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.SealedBatch;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.dedup.IndexMessage.Compares;
import dev.escrow.node.dedup.IndexMessage.Fetch;
import dev.escrow.node.dedup.IndexMessage.FetchAll;
import dev.escrow.node.dedup.IndexMessage.ListSources;
import dev.escrow.node.dedup.IndexMessage.Page;
import dev.escrow.node.dedup.IndexMessage.Poll;
import dev.escrow.node.dedup.IndexMessage.Report;
import dev.escrow.node.dedup.IndexMessage.Sources;
import dev.escrow.node.dedup.IndexMessage.Status;
import dev.escrow.node.dedup.IndexMessage.Survey;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a leader does for the duplicate index in one term. All letters between sites pass through
 * the two leaders, since their link already has detours, couriers and authentication.
 */
public final class IndexRouter {
  static final long POLL_NANOS = MILLISECONDS.toNanos(250);

  /** One slice's report waits this long for the others', so that one entry takes them all. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(2);

  /** The spacing of packets between a sliced site's leader and the first replica of each slice. */
  private static final long FIRST_SPACING_NANOS = MILLISECONDS.toNanos(10);

  /** The same for the other replicas, for which callers wait only while the first is stalled. */
  private static final long BACKUP_SPACING_NANOS = MILLISECONDS.toNanos(40);

  /** The same for records that a site only stores. */
  private static final long COPIES_SPACING_NANOS = MILLISECONDS.toNanos(100);

  /** A primary whose records are this far apart is busy, and could log reports no more often. */
  private static final long SLOW_GAP_NANOS = MILLISECONDS.toNanos(15);

  /** So few records cross a link in its first window, no slower than the question for them. */
  private static final long FEW_RECORDS = 128;

  /** As the author of a report, which would replace another's of the same author. */
  private static final int INHERITANCE = ReplicatedLog.NOBODY - 1;

  private final Host host;
  private final int self;
  private final long term;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Pipes pipes;
  private final Hops hops;
  private final Runnable onReport;
  private final int slots;
  private final ReplicaChoice choice;
  private final PollSchedule polls;
  private final StreamCursors cursors;
  private final BatchSplitter splitter;
  private final StreamSenders senders;
  private final PendingReports reports;
  private final Safekeeping safekeeping;
  private final Inheritance inheritance;
  private final Sparing sparing;
  private final Backlogs backlogs;
  private final IncomingBatches incoming;

  /** By slot. */
  private final Map<Integer, NextSteward> nextStewards = new HashMap<>();

  // How many hops have gone to each node, and come from it.
  private final long[] sent = new long[Long.SIZE];
  private final long[] received = new long[Long.SIZE];

  private long polledNanos;

  /** What the hops of the batch in hand will cost. */
  private long sendingNanos;

  /** When the oldest of the pending reports came. */
  private long reportedNanos;

  /** Whether a replica has asked for sources since the last poll. */
  private boolean recovering;

  /** The home nodes for which a recovery has had to wait, a bit each. */
  private long missing;

  /** The retired nodes that could not leave when the log last asked, a bit each. */
  private long detained;

  IndexRouter(
      Host host,
      ReplicatedLog log,
      Ledger ledger,
      Pipes pipes,
      RecentEnds recentEnds,
      Backlogs backlogs,
      Hops hops,
      Runnable onReport) {
    this.hops = hops;
    this.backlogs = backlogs;
    this.host = host;
    this.log = log;
    this.ledger = ledger;
    this.pipes = pipes;
    this.onReport = onReport;
    self = host.self().site();
    term = log.term();
    slots = ledger.topology().slots();
    long now = host.loop().nanos();
    choice = new ReplicaChoice(slots, log::usualLeader, now);
    cursors = new StreamCursors(ledger.indexInput());
    polls = new PollSchedule(ledger.indexInput());
    incoming = new IncomingBatches(host.loop(), ledger.indexInput(), backlogs, this::deliverBatch);
    splitter = new BatchSplitter(slots);
    senders =
        new StreamSenders(
            host.self(), slots, ledger.indexInput(), pipes, recentEnds, backlogs, host.loop());
    reports = new PendingReports(ledger.indexInput());
    safekeeping = new Safekeeping(ledger.indexInput(), choice, now);
    inheritance = new Inheritance(host, log, ledger, safekeeping, letter -> deliver(self, letter));
    sparing = new Sparing(ledger.indexInput(), host.self().number(), now);
    polledNanos = now - POLL_NANOS;
    chooseReplicas(now);
  }

  public void tick(long nowNanos) {
    if (ledger.stopped()) {
      return;
    }
    if (nowNanos - polledNanos >= POLL_NANOS) {
      polledNanos = nowNanos;
      chooseReplicas(nowNanos);
      polls.beginRound();
      for (int slot = 0; slot < slots; slot++) {
        poll(slot, nowNanos);
        pollNextSteward(slot, nowNanos);
      }
      recovering = false;
      for (IndexReport stored : safekeeping.takeReports(nowNanos)) {
        offer(ReplicatedLog.NOBODY, stored, nowNanos);
      }
    }
    inheritance.tick(nowNanos);
    sendStreams();
  }

  private void poll(int slot, long nowNanos) {
    long present = ledger.indexInput().guardsCopies() ? choice.present() : 0;
    for (int node : Bits.of(choice.replicas(slot))) {
      var poll = new Poll(choice.rangesToPoll(slot, node), spacingNanos(slot, node), present);
      if (polls.take(slot, node, poll, choice.isBackup(slot, node))
          || recovering
          || !choice.isSliced()) {
        deliver(self, Letter.toNodes(slot, host.self().number(), 1L << node, poll));
      }
    }
    long surveyed = choice.beginPoll(slot, recovering, nowNanos);
    deliver(self, Letter.toNodes(slot, host.self().number(), surveyed, new Survey()));
  }

  /**
   * Has that site fetch the streams of this steward's slots, and tells whether an order to move
   * them there need wait no longer. One that the ledger will refuse or replay does not wait.
   */
  public boolean prepareMoveTo(int site) {
    Topology topology = ledger.topology();
    if (ledger.activeVersion() < ProtocolVersion.SECOND
        || site == self
        || !topology.roster().has(site)
        || topology.isRetiring(site)) {
      return true;
    }
    boolean isPrepared = true;
    for (int slot : Bits.of(topology.slotsOf(self))) {
      if (site != topology.configuration().heirOf(slot) && hasLongStream(slot)) {
        NextSteward next =
            nextStewards.compute(
                slot,
                (_, last) -> last != null && last.site == site ? last : new NextSteward(site));
        next.onOrder(host.loop().nanos());
        isPrepared &= next.hasCaughtUp();
      }
    }
    return isPrepared;
  }

  private boolean hasLongStream(int slot) {
    return !Positions.byPayer(_ -> FEW_RECORDS).reach(cursors.compared(slot));
  }

  private void pollNextSteward(int slot, long nowNanos) {
    NextSteward next = nextStewards.get(slot);
    if (next == null) {
      return;
    }
    if (next.isGivenUp(nowNanos)
        || ledger.topology().stewardOfSlot(slot) != self
        || !ledger.topology().roster().has(next.site)) {
      nextStewards.remove(slot);
    } else if (ledger.view().up(next.site)) {
      next.onPoll(cursors.compared(slot));
      Letter letter = Letter.toReplicas(slot, host.self().number(), new FetchAll());
      pipes.write(next.site, letter.encode(), /* awaited= */ false);
    }
  }

  private void chooseReplicas(long nowNanos) {
    long inTouch = 1L << host.self().number();
    for (int follower : log.followersInTouch()) {
      inTouch |= 1L << follower;
    }
    long[] before = IntStream.range(0, slots).mapToLong(choice::replicas).toArray();
    choice.update(log.members(), IndexLayout.owning(log, ledger.indexInput()), inTouch, nowNanos);
    safekeeping.onInTouch(inTouch);
    sparing.update(log.members(), nowNanos);
    for (int slot = 0; slot < slots; slot++) {
      for (int node : Bits.of(choice.replicas(slot) & ~before[slot])) {
        sent[node]++; // It has missed the letters to the replicas, so it must see a gap.
      }
    }
  }

  private void sendStreams() {
    incoming.passOnWhatIsDue();
    senders.send(ledger.topology().configuration(), ledger.view().cut(), host.loop().nanos());
  }

  /** Whether reports need an entry now. */
  public boolean hasReports() {
    return !reports.isEmpty()
        && (host.loop().nanos() - reportedNanos >= GATHER_NANOS || !reports.awaitsSlices());
  }

  /** Takes the reports for the next entry. */
  public List<IndexReport> takeReports() {
    return reports.take();
  }

  /** Follows each entry, so that awaited charges leave with the totals that name them. */
  public void applied(List<IndexReport> logged) {
    reports.applied(logged);
    inheritance.applied(logged);
    sendStreams();
  }

  /** Takes a message from that site's pipe. */
  public void receiveFromSite(int site, byte[] message) {
    Letter letter = Letter.decode(new Decoder(message), slots);
    polls.noteBusy(letter.slot());
    if (SealedBatch.isBatch(letter.message()) && letter.audience() != Letter.Audience.LEADER) {
      incoming.add(site, letter);
    } else {
      deliver(site, letter);
    }
  }

  void receiveFromNode(int node, Hop hop) {
    if (hop.number() != received[node]) {
      sent[node]++; // The node will see a gap too, and so repeat its fetches.
    }
    received[node] = hop.number() + 1;
    if (hop.site() == self) {
      deliver(self, hop.letter());
    } else if (ledger.topology().roster().has(hop.site())) {
      pipes.write(hop.site(), hop.letter().encode(), /* awaited= */ false);
    }
  }

  private long deliverBatch(int payer, Letter letter) {
    sendingNanos = 0;
    deliver(payer, letter);
    return sendingNanos;
  }

  private void deliver(int fromSite, Letter letter) {
    switch (letter.audience()) {
      case LEADER -> open(new NodeId(fromSite, letter.author()), letter);
      case REPLICAS -> passOn(fromSite, letter, choice.replicas(letter.slot()));
      case NODES -> passOn(fromSite, letter, letter.nodes());
    }
  }

  private void passOn(int fromSite, Letter letter, long nodes) {
    StreamBatch batch = choice.isSliced() ? splitter.open(fromSite, letter) : null;
    if (batch == null) {
      send(fromSite, choice.isSliced() ? BatchSplitter.withoutRecords(letter) : letter, nodes);
    } else if (cursors.admit(batch)) {
      BatchSplitter.split(letter, batch, nodes, choice, (part, some) -> send(fromSite, part, some));
    }
  }

  private void send(int fromSite, Letter letter, long nodes) {
    for (int node : Bits.of(nodes)) {
      var hop = new Hop(/* toLeader= */ false, term, sent[node]++, fromSite, letter);
      if (Bits.has(choice.heard(), node)) {
        hops.send(node, hop, spacingNanos(letter.slot(), node));
        sendingNanos += backlogs.nanosToSend(letter.message().length);
      }
    }
  }

  private long spacingNanos(int slot, int node) {
    if (!choice.isSliced()) {
      return 0;
    }
    if (ledger.topology().stewardOfSlot(slot) != self) {
      return COPIES_SPACING_NANOS;
    }
    // It moves in steps, since a replica is polled whenever its spacing changes.
    boolean isSlow = log.cadence().map(it -> it.gapNanos() >= SLOW_GAP_NANOS).orElse(false);
    if (choice.isBackup(slot, node)) {
      return isSlow ? COPIES_SPACING_NANOS : BACKUP_SPACING_NANOS;
    }
    return isSlow ? SLOW_GAP_NANOS : FIRST_SPACING_NANOS;
  }

  private void open(NodeId author, Letter letter) {
    long now = host.loop().nanos();
    switch (IndexMessage.decode(letter.message())) {
      case Fetch fetch -> senders.onFetch(letter.slot(), author, fetch, now);
      case ListSources question -> listSources(letter.slot(), author, question);
      case Status status when author.site() == self ->
          onStatus(letter.slot(), author.number(), status, now);
      case Compares _ when author.site() == self -> onCompares(letter.slot(), author.number(), now);
      case Status status -> onFarStatus(letter.slot(), author.site(), status);
      case Report(var report) when author.site() == self && report.slot() == letter.slot() ->
          onReport(author.number(), report, now);
      case Page(var page) when author.site() == self ->
          inheritance
              .onPage(letter.slot(), author.number(), page, now)
              .ifPresent(report -> offer(INHERITANCE, report, now));
      default -> throw new MalformedException("an index message that is not for a leader");
    }
  }

  private void onCompares(int slot, int node, long nowNanos) {
    if (choice.keepsUp(slot, node)) {
      sparing.onCompares(slot, node, nowNanos);
    }
  }

  /** Whether this node's own replica of the slot need only store. */
  boolean spares(int slot) {
    return sparing.spares(slot);
  }

  private void onFarStatus(int slot, int site, Status status) {
    NextSteward next = nextStewards.get(slot);
    if (next != null && next.site == site) {
      next.onStatus(status, ledger.topology().roster().members());
    }
  }

  private void onReport(int node, IndexReport report, long nowNanos) {
    polls.noteBusy(report.slot());
    offer(node, report, nowNanos);
  }

  private void offer(int node, IndexReport report, long nowNanos) {
    boolean isFirst = reports.isEmpty();
    reportedNanos = isFirst ? nowNanos : reportedNanos;
    reports.offer(node, report);
    if (isFirst && reports.awaitsSlices()) {
      host.loop().schedule(GATHER_NANOS, this::askForEntry);
    }
    askForEntry();
  }

  private void askForEntry() {
    if (hasReports()) {
      onReport.run();
    }
  }

  private void onStatus(int slot, int node, Status status, long nowNanos) {
    boolean current = cursors.onStatus(slot, status);
    choice.onStatus(slot, node, status.ranges(), current, status.hasRoom(), nowNanos);
    safekeeping.onStatus(slot, node, status);
  }

  /** See {@link dev.escrow.raft.model.StateMachine#mayLeave}. */
  boolean mayLeave(int node) {
    boolean may =
        !ledger.indexInput().guardsCopies()
            || (choice.isDividedAmong(log.stayingMembers()) && safekeeping.mayLeave(node));
    detained = may || log.staysInSite(node) ? detained & ~(1L << node) : detained | 1L << node;
    return may;
  }

  /** See {@link StreamCursors#held}. */
  public List<StreamMark> chargesHeld(int payer) {
    return cursors.held(payer);
  }

  /** Holds another site's {@link #chargesHeld} against this site's streams. */
  public Agreement check(int reader, List<StreamMark> held) {
    return cursors.check(reader, held);
  }

  private void listSources(int slot, NodeId asker, ListSources question) {
    if (!question.configuration().equals(ledger.topology().configuration())) {
      return;
    }
    recovering = true;
    if (choice.missingForRecovery(slot) != 0) {
      missing |= choice.missingForRecovery(slot);
      return;
    }
    int fenced = ledger.topology().roster().fenced();
    Coverage stored = ledger.indexInput().stored(slot).only(ChargeRecord.ALL_RANGES, fenced);
    var sources = new Sources(question, choice.present(), stored);
    Letter answer = Letter.toNodes(slot, host.self().number(), 1L << asker.number(), sources);
    if (asker.site() == self) {
      deliver(self, answer);
    } else {
      pipes.write(asker.site(), answer.encode(), /* awaited= */ false);
    }
  }

  /** What needs an operator, each saying what to do. */
  public List<String> alarms() {
    long full = 0;
    long awaited = 0;
    for (int slot = 0; slot < slots; slot++) {
      full |= choice.full(slot, polledNanos);
      awaited |= missing & choice.missingForRecovery(slot);
    }
    List<String> alarms = new ArrayList<>();
    if (full != 0) {
      alarms.add(
          "the duplicate index on this site's nodes %s takes no more request IDs; give their disks more space"
              .formatted(Arrays.toString(Bits.of(full))));
    }
    if (awaited != 0) {
      alarms.add(
          "this site's nodes %s are down and may hold a fenced site's request IDs, so some refusals wait; start one of them, or retire them"
              .formatted(Arrays.toString(Bits.of(awaited))));
    }
    long down = detained & choice.away() & ~awaited;
    if (down != 0) {
      alarms.add(
          "this site's retired nodes %s are down and may hold the last copies of another site's request IDs, so they stay members; start them, or bring that site back"
              .formatted(Arrays.toString(Bits.of(down))));
    }
    inheritance.alarm().ifPresent(alarms::add);
    return alarms;
  }
}
