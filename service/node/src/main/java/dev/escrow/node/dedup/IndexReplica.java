package dev.escrow.node.dedup;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.BatchCodec;
import dev.escrow.ledger.dedup.DuplicateIndex;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.dedup.SealedBatch;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.dedup.IndexMessage.Bequeath;
import dev.escrow.node.dedup.IndexMessage.Compares;
import dev.escrow.node.dedup.IndexMessage.Custody;
import dev.escrow.node.dedup.IndexMessage.Fetch;
import dev.escrow.node.dedup.IndexMessage.FetchAgain;
import dev.escrow.node.dedup.IndexMessage.FetchAll;
import dev.escrow.node.dedup.IndexMessage.Page;
import dev.escrow.node.dedup.IndexMessage.Poll;
import dev.escrow.node.dedup.IndexMessage.ReadPage;
import dev.escrow.node.dedup.IndexMessage.Report;
import dev.escrow.node.dedup.IndexMessage.Sources;
import dev.escrow.node.dedup.IndexMessage.Status;
import dev.escrow.node.dedup.IndexMessage.Survey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects one slot's {@link DuplicateIndex} on this node to the payers and the leader.
 *
 * <p>It fetches, recovers and reports only while the leader polls it. Otherwise it keeps its
 * records until they expire, since they may be the last copies of a lost site's.
 */
final class IndexReplica {
  /**
   * It outlasts any election, since a replica that has stopped comparing needs a scan to resume.
   */
  private static final long POLL_LASTS_NANOS = ReplicaChoice.AWAY_NANOS;

  /** A feed stops before this, so only a stand-in's batches can exceed it. */
  private static final int MAX_QUEUED_BYTES = Feed.MAX_UNACKNOWLEDGED_BYTES + (1 << 20);

  /** A backlog is acknowledged at every so many bytes, so that its feed never waits for a poll. */
  private static final int ACKNOWLEDGE_BYTES = 256 << 10;

  /** A backlog has been interrupted if no batch of it has come in so many polls. */
  private static final int POLLS_TO_AWAIT_BACKLOG = 8;

  /** One payer's batches that wait for room in the index. */
  private static final class Inflow {
    final int payer;
    final Backlogs.Stream backlog;
    final ArrayDeque<byte[]> batches = new ArrayDeque<>();
    final BatchCodec codec = new BatchCodec();
    int bytes;
    int unacknowledgedBytes;
    int silentPolls;
    @Nullable Fetch lastFetch;

    Inflow(int payer, Backlogs.Stream backlog) {
      this.backlog = backlog;
      this.payer = payer;
    }
  }

  private final Loop loop;
  private final int self;
  private final int node;
  private final int slot;
  private final Supplier<Ledger> ledger;
  private final IntPredicate isSpared;
  private final ObjIntConsumer<Letter> toSite;
  private final Runnable onMalformed;
  private final DuplicateIndex index;
  private final RecoveryExchange recovery;
  private final List<Inflow> inflows;

  /** The inflows that have batches. They take turns, so that one backlog delays no other payer. */
  private final ArrayDeque<Inflow> turns = new ArrayDeque<>();

  private int epoch;
  private int rewinds;
  private long polledNanos;
  private long fetchedAllNanos;
  private long spacingNanos;

  /** The nodes that the last poll named. */
  private long present;

  /** A replica that seals its own site's charges gathers them until a poll. */
  private boolean ownStreamIsDue;

  private boolean awake;
  private @Nullable IndexReport lastReport;

  IndexReplica(
      Host host,
      int slot,
      Supplier<Ledger> ledger,
      IndexStorage storage,
      Backlogs backlogs,
      IntPredicate isSpared,
      ObjIntConsumer<Letter> toSite,
      Runnable onMalformed) {
    this.slot = slot;
    inflows =
        IntStream.range(0, Topology.MAX_SITES)
            .mapToObj(payer -> new Inflow(payer, backlogs.new Stream()))
            .toList();
    this.ledger = ledger;
    this.isSpared = isSpared;
    this.toSite = toSite;
    this.onMalformed = onMalformed;
    loop = host.loop();
    self = host.self().site();
    node = host.self().number();
    polledNanos = loop.nanos() - POLL_LASTS_NANOS;
    fetchedAllNanos = polledNanos;
    index = new DuplicateIndex(slot, storage, ledger.get().indexInput(), this::wake);
    recovery = new RecoveryExchange(loop, slot, node, index, toSite);
  }

  /** Has every payer go back to this replica's cursor, since a batch may have been lost. */
  void beginEpoch() {
    epoch = loop.random().nextInt();
  }

  /** See {@link DuplicateIndex#shed}. */
  void shed() {
    index.shed();
  }

  /** How long its letters may wait for a packet to share. */
  long spacingNanos() {
    return spacingNanos;
  }

  /** See {@link DuplicateIndex#awaitsFilling}. */
  boolean awaitsFilling() {
    return index.awaitsFilling(ledger.get().indexInput());
  }

  /** See {@link DuplicateIndex#isCatchingUp}. It begins to only once it is polled. */
  boolean isCatchingUp() {
    return !isPolled() || index.isCatchingUp();
  }

  /** See {@link DuplicateIndex#lacksRecords}. */
  boolean lacksRecords() {
    return isPolled() && index.lacksRecords();
  }

  /** A node that is no replica misses what a stand-in is sent, and no cursor would show that. */
  void markUnfilledUnlessPolled() {
    if (!isPolled()) {
      index.markUnfilled();
    }
  }

  private boolean isAtTheSteward() {
    return ledger.get().topology().stewardOfSlot(slot) == self;
  }

  private boolean isPolled() {
    return loop.nanos() - polledNanos < POLL_LASTS_NANOS;
  }

  void receive(int site, Letter letter) {
    if (SealedBatch.isBatch(letter.message())) {
      queue(inflows.get(site), letter.message());
      return;
    }
    followLedger();
    switch (IndexMessage.decode(letter.message())) {
      case Poll poll when site == self -> onPoll(poll);
      case Survey _ when site == self -> sendStatus(self);
      case FetchAgain _ -> {
        inflows.get(site).lastFetch = null;
        fetch(inflows.get(site));
      }
      case FetchAll _ -> fetchAll(site);
      case Sources sources -> recovery.onSources(site, sources, ledger.get());
      case ReadPage(var request) -> recovery.serve(site, letter.author(), request);
      case Bequeath(var request) when site == self ->
          index.bequeath(
              request,
              Inheritance.PAGE_RECORDS,
              page -> toSite.accept(Letter.toLeader(slot, node, new Page(page)), self));
      case Page(var page) -> recovery.onPage(site, letter.author(), page);
      default -> throw new MalformedException("an index message that is not for a replica");
    }
    wake();
  }

  private void queue(Inflow inflow, byte[] batch) {
    if (inflow.bytes + batch.length > MAX_QUEUED_BYTES) {
      beginEpoch();
      return;
    }
    if (inflow.batches.isEmpty()) {
      turns.add(inflow);
    }
    inflow.batches.add(batch);
    inflow.silentPolls = 0;
    inflow.bytes += batch.length;
    wake();
  }

  private void onPoll(Poll poll) {
    polledNanos = loop.nanos();
    spacingNanos = poll.spacingNanos();
    present = poll.present();
    ownStreamIsDue = true;
    if (poll.ranges() != 0) {
      index.assign(poll.ranges());
    }
    for (Inflow inflow : inflows) {
      if (inflow.payer != self
          && inflow.batches.isEmpty()
          && ++inflow.silentPolls == POLLS_TO_AWAIT_BACKLOG) {
        index.endBacklog(inflow.payer);
      }
    }
    followLedger();
    if (!index.takesRecords()) {
      takeEmptyBatches();
    }
    recovery.onPoll(ledger.get(), present);
    sendStatus(self);
    if (index.hasTakenOver() && ledger.get().indexInput().sealsBatches()) {
      toSite.accept(Letter.toLeader(slot, node, new Compares()), self);
    }
    inflows.forEach(this::fetch);
    IndexReport report = index.report();
    if (report != null) {
      send(report);
    }
  }

  private void sendStatus(int site) {
    int sites = ledger.get().topology().size();
    var status =
        new Status(
            index.ranges(),
            IntStream.range(0, sites).mapToObj(index::stated).toList(),
            index.hasRoom(),
            ledger.get().indexInput().guardsCopies()
                ? new Custody(index.saved(), isPolled() && index.isLevel() ? present : 0)
                : null);
    toSite.accept(Letter.toLeader(slot, node, status), site);
  }

  /** A slice's ranges are reported together, so the first stands for all. */
  private Watermarks logged(IndexInput input) {
    return input.logged(slot, Integer.numberOfTrailingZeros(index.ranges()));
  }

  private void fetch(Inflow inflow) {
    Topology topology = ledger.get().topology();
    int payer = inflow.payer;
    if (topology.roster().has(payer) && Bits.has(topology.readersOf(slot, payer), self)) {
      sendFetch(inflow);
    }
  }

  /** A payer serves a site that is not its reader only for as long as the fetches keep coming. */
  private void fetchAll(int steward) {
    if (isPolled()) {
      for (int payer : Bits.of(ledger.get().topology().roster().members() & ~(1 << self))) {
        inflows.get(payer).lastFetch = null;
        sendFetch(inflows.get(payer));
      }
      fetchedAllNanos = loop.nanos();
      if (index.hasOpenedBlocks()) {
        sendStatus(steward);
      }
    }
  }

  private void sendFetch(Inflow inflow) {
    int payer = inflow.payer;
    var fetch = new Fetch(epoch, index.cursor(payer));
    // A new epoch would only bring the same batches to a queue that is still full.
    if (!fetch.equals(inflow.lastFetch) && inflow.bytes <= Feed.MAX_UNACKNOWLEDGED_BYTES) {
      inflow.lastFetch = fetch;
      inflow.unacknowledgedBytes = 0;
      toSite.accept(Letter.toLeader(slot, node, fetch), payer);
    }
  }

  private void wake() {
    if (!awake) {
      awake = true;
      loop.execute(this::step);
    }
  }

  /** Takes one batch at a time, so that the loop's other work never waits for a backlog. */
  private void step() {
    awake = false;
    followLedger(); // It may use up the room, with this site's own records.
    Inflow inflow = nextTurn();
    if (inflow != null) {
      turns.remove(inflow);
      byte[] batch = inflow.batches.remove();
      inflow.bytes -= batch.length;
      if (!inflow.batches.isEmpty()) {
        turns.add(inflow);
      }
      long waiting = index.backlog(inflow.payer);
      long beganNanos = loop.nanos();
      long stored = index.stored();
      accept(inflow.payer, batch);
      noteWork(inflow, waiting, beganNanos, stored);
      inflow.unacknowledgedBytes += batch.length;
      if (inflow.unacknowledgedBytes >= ACKNOWLEDGE_BYTES && isPolled()) {
        fetch(inflow);
      }
    }
    advance();
  }

  private void noteWork(Inflow inflow, long waiting, long beganNanos, long storedBefore) {
    long laterNanos = Backlogs.nanosToIndex(index.stored() - storedBefore);
    inflow.backlog.moved(waiting, isAtTheSteward(), loop.nanos() - beganNanos + laterNanos);
  }

  private boolean holdsBack(Inflow inflow) {
    return inflow.backlog.holdsBack(index.backlog(inflow.payer), isAtTheSteward());
  }

  private @Nullable Inflow nextTurn() {
    for (Inflow inflow : turns) {
      if (!holdsBack(inflow)) {
        return index.takesRecords() ? inflow : null;
      }
    }
    return null;
  }

  /** These need no room, and move the cursors to later generations, so that old records expire. */
  private void takeEmptyBatches() {
    for (Inflow inflow : turns) {
      while (!inflow.batches.isEmpty() && accept(inflow.payer, inflow.batches.getFirst())) {
        inflow.bytes -= inflow.batches.remove().length;
      }
    }
    turns.removeIf(inflow -> inflow.batches.isEmpty());
  }

  /** Returns false if the index has no room for the batch, or its payer is not a member here. */
  private boolean accept(int payer, byte[] encoded) {
    SealedBatch sealed;
    StreamBatch batch = null;
    boolean seals;
    try {
      BatchCodec.Header.of(encoded).checkStream(payer, slot);
      sealed = SealedBatch.of(encoded);
      seals = index.takesSealed(sealed);
      if (!seals) {
        batch = inflows.get(payer).codec.decode(encoded);
      } else if (index.refuses(sealed)) {
        return false;
      }
    } catch (MalformedException _) {
      onMalformed.run();
      return true;
    }
    if (batch != null && Ranges.include(batch.ranges(), index.ranges())) {
      return index.accept(batch);
    }
    // A batch beyond the cursor follows a loss, for which an epoch has begun already.
    long cursor = index.cursor(payer);
    if (!(seals && index.seal(sealed))
        && sealed.outline().after() <= cursor
        && cursor < sealed.outline().through()) {
      beginEpoch();
    }
    return true;
  }

  private void followLedger() {
    if (isPolled()) {
      long stored = index.stored();
      long beganNanos = loop.nanos();
      long waiting = index.backlog(self);
      long cursor = index.cursor(self);
      index.setExpectsSlot(loop.nanos() - fetchedAllNanos < POLL_LASTS_NANOS);
      index.setSpared(isSpared.test(slot));
      IndexInput input = ledger.get().indexInput();
      boolean gathers = input.sealsBatches() && !index.compares() && !ownStreamIsDue;
      index.advance(input, !gathers && !holdsBack(inflows.get(self)));
      ownStreamIsDue &= index.lacksOwnRecords();
      if (index.cursor(self) > cursor) {
        noteWork(inflows.get(self), waiting, beganNanos, stored);
      }
    } else {
      index.standBy(ledger.get().indexInput());
    }
    if (rewinds != index.rewinds()) {
      rewinds = index.rewinds();
      beginEpoch();
    }
  }

  /** Catches up with the ledger, and reports at once whatever a caller may be waiting for. */
  void advance() {
    IndexInput input = ledger.get().indexInput();
    followLedger();
    if (nextTurn() != null) {
      wake();
    }
    IndexReport report = isPolled() ? index.report() : null;
    if (report != null && !report.equals(lastReport) && !canWaitForPoll(report, input)) {
      send(report);
    }
  }

  /**
   * Whether the report tells only of this site's own charges, and nobody waits for those. Otherwise
   * each entry with a charge would cause a second entry.
   */
  private boolean canWaitForPoll(IndexReport report, IndexInput input) {
    Watermarks logged = logged(input);
    Watermarks next = report.watermarks();
    for (int payer : Bits.of(input.topology().roster().members() & ~(1 << self))) {
      if (next.of(payer) > logged.of(payer)) {
        return false;
      }
    }
    return report.matches().isEmpty()
        && report.recount() == null
        && input.openAskCount(slot) == 0
        && input.ownStreams().awaited(slot) <= logged.of(self)
        && Position.generation(next.of(self)) == Position.generation(logged.of(self));
  }

  private void send(IndexReport report) {
    lastReport = report;
    toSite.accept(Letter.toLeader(slot, node, new Report(report)), self);
  }
}
