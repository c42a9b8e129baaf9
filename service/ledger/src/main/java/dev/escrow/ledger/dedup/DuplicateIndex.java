package dev.escrow.ledger.dedup;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.dedup.IndexStorage.Eviction;
import dev.escrow.ledger.dedup.IndexStorage.Opening;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of some {@link Ranges} of one slot's duplicate index. It stores those ranges of the
 * payers' streams and, while its site is the slot's steward, compares them and reports what it
 * finds. From version 13 on, it reads only the batches that it compares as they come. It keeps the
 * others {@linkplain SealedBatch sealed}, and its storage opens those in bulk if need be.
 *
 * <p>It has no clock and sends nothing. Its host calls {@link #advance} after each entry and each
 * wake-up, brings it other sites' batches, and carries each {@link #report} to the log. After a
 * crash the host makes a new one on the same storage.
 */
public final class DuplicateIndex {
  private static final int OWN_RECORDS_PER_STEP = BatchCodec.MAX_RECORDS;

  /** Records that so many others follow are compared by a scan, and not looked up one by one. */
  public static final long LONG_BACKLOG = 1 << 18;

  /** From version 13 on, a backlog is sealed from when it is this long until it is short. */
  private static final long SEALED_BACKLOG = 1 << 16;

  private static final long SHORT_BACKLOG = 1 << 12;

  /**
   * How far the storage had got with ranges that it has since left. Their records are still there.
   */
  private record Progress(
      int ranges, List<StreamMark> cursors, @Nullable Configuration recoveredUnder) {}

  private final int slot;
  private final IndexStorage storage;
  private final Runnable wake;
  private final long[] backlogs = new long[Topology.MAX_SITES];
  private IndexInput input;
  private Recovery recovery;
  private Filling filling;
  private @Nullable Matcher matcher;
  private @Nullable LoneMatcher loneMatcher;
  private @Nullable Recounter recounter;
  private @Nullable Overflow overflow;
  private @Nullable Progress earlier;
  private boolean hasOverflowed;
  private boolean expectsSlot;
  private boolean isSpared;

  /** The payers whose last batch was sealed as part of a backlog, a bit each. */
  private int sealedBacklogs;

  private int rewinds;
  private long stored;

  /**
   * @param wake asks the host to call {@link #advance} and {@link #report} soon. It may be run
   *     during any call, so it must not call back at once
   */
  public DuplicateIndex(int slot, IndexStorage storage, IndexInput input, Runnable wake) {
    this.slot = slot;
    this.storage = storage;
    this.input = input;
    this.wake = wake;
    recovery = new Recovery(input.topology().configuration(), storage);
    filling = new Filling(slot, storage);
    storage.whenLost(this::startAgain);
  }

  public int ranges() {
    return storage.ranges();
  }

  /**
   * Makes this a replica of these ranges. It must fetch them from the start unless it has them
   * already, or is returning to those that it had before its last change.
   */
  public void assign(int ranges) {
    if (ranges == ranges()) {
      return;
    }
    List<StreamMark> cursors = IntStream.range(0, roster().size()).mapToObj(this::held).toList();
    Progress left =
        missing() == null ? new Progress(ranges(), cursors, storage.recoveredUnder()) : null;
    Coverage had = wholeCoverage();
    storage.setRanges(ranges);
    if (earlier != null && Ranges.include(earlier.ranges, ranges)) {
      resume(earlier);
    }
    if (input.guardsCopies()) {
      storage.cover(had);
    }
    startAgain();
    earlier = left;
  }

  /** The storage's coverage, unless it has evicted some of those records. */
  private Coverage wholeCoverage() {
    return missing() == null ? storage.coverage() : Coverage.NONE;
  }

  private void resume(Progress progress) {
    for (int payer = 0; payer < progress.cursors.size(); payer++) {
      storage.advance(payer, progress.cursors.get(payer));
    }
    if (progress.recoveredUnder != null && storage.recoveredUnder() == null) {
      storage.markRecovered(progress.recoveredUnder);
    }
  }

  private void startAgain() {
    earlier = null;
    recovery = new Recovery(recovery.configuration(), storage);
    filling = new Filling(slot, storage);
    setMatcher(null);
    recounter = null;
    rewinds++;
    wake.run();
  }

  private void setMatcher(@Nullable Matcher next) {
    endOverflow();
    matcher = next;
    loneMatcher = null;
  }

  /** Catches up with the node's ledger, own stream included, and does a bounded step of work. */
  public void advance(IndexInput latest) {
    advance(latest, /* readsOwnStream= */ true);
  }

  /** The same, for a host that spaces out the steps through a backlog of its own site's. */
  public void advance(IndexInput latest, boolean readsOwnStream) {
    follow(latest);
    if (input.sealsBatches() && roster().size() == 1) {
      advanceAlone();
      return;
    }
    storage.setOpening(opening());
    if (input.topology().stewardOfSlot(slot) != input.self() || isSpared) {
      setMatcher(null);
    } else if (matcher == null || matcher.isAheadOf(input)) {
      setMatcher(new Matcher(slot, storage, input, () -> recovery.finishedUnder(), wake));
    }
    if (matcher != null) {
      matcher.advance(input);
    }
    followRoom();
    if (readsOwnStream && lacksOwnRecords()) {
      // Without room, the cursor still follows the generations, or no record would ever expire.
      int most = takesRecords() ? OWN_RECORDS_PER_STEP : 0;
      StreamBatch own = input.ownStreams().read(slot, ranges(), cursor(input.self()), most);
      if (accept(own) && most > 0 && own.through() > own.after() && lacksOwnRecords()) {
        wake.run();
      }
    }
    recount();
    evict();
  }

  private void advanceAlone() {
    if (loneMatcher == null || loneMatcher.isAheadOf(input)) {
      setMatcher(null);
      loneMatcher = new LoneMatcher(slot, ranges(), input);
    }
    if (loneMatcher.advance(input)) {
      wake.run();
    }
  }

  /** The heir opens blocks ahead of time, so that it can take over quickly. */
  private Opening opening() {
    if (isSpared) {
      return Opening.NEVER;
    }
    if (input.topology().stewardOfSlot(slot) == input.self() || expectsSlot) {
      return Opening.AT_ONCE;
    }
    boolean isHeir = input.topology().configuration().heirOf(slot) == input.self();
    return isHeir ? Opening.AT_LEISURE : Opening.NEVER;
  }

  /** Says whether this replica only stores, since others at its site do whatever else is due. */
  public void setSpared(boolean spared) {
    isSpared = spared;
  }

  public boolean compares() {
    return matcher != null;
  }

  /** Whether it compares, and has finished with all that it had stored before it began to. */
  public boolean hasTakenOver() {
    return matcher != null && matcher.hasTakenOver();
  }

  /** Whether so little is sealed that it could take over at once. */
  public boolean hasOpenedBlocks() {
    return !storage.hasEndedBlocks();
  }

  /** A steward's index reads on for as long as its storage is full. */
  private void followRoom() {
    if (matcher == null || !storage.isFull()) {
      endOverflow();
    } else if (overflow == null) {
      matcher.endBacklogs(~0);
      if (storage.sealedRecords() == 0) {
        overflow = new Overflow(matcher, storage);
        hasOverflowed = true;
      }
    }
  }

  private void endOverflow() {
    if (overflow != null) {
      overflow = null;
      rewinds++;
    }
  }

  private void evict() {
    if (overflow != null && recovery.isFinished() && input.knowsAllPayers(slot)) {
      long generation = overflow.evictable(roster().members());
      if (generation > forgotten()) {
        earlier = null;
        storage.evict(new Eviction(generation, recovery.configuration()));
      }
    }
  }

  private long forgotten() {
    return input.settled(slot) - ChargeRecord.WINDOW;
  }

  /** The last eviction, unless all of its records would have been forgotten by now. */
  private @Nullable Eviction missing() {
    Eviction evicted = storage.evicted();
    return evicted != null && evicted.generation() > forgotten() ? evicted : null;
  }

  private void recount() {
    RecountInput books = input.awaitedRecount(slot, ranges());
    if (books == null || isSpared) {
      recounter = null;
    } else if (recovery.isFinished()
        && (recounter != null || storage.sealedRecords() == 0)
        && storage.cursors().reach(books.leastCursors(slot), roster().members())) {
      if (recounter == null) {
        recounter =
            new Recounter(storage, recovery.configuration(), input.settled(slot), books, wake);
      }
      recounter.advance(books);
    }
  }

  /**
   * Takes the place of {@link #advance} on a node that is not one of the slot's replicas now. It
   * compares nothing, but still serves what it has stored, and forgets it in time.
   */
  public void standBy(IndexInput latest) {
    follow(latest);
    storage.setOpening(Opening.NEVER);
    setMatcher(null);
    recounter = null;
  }

  /**
   * Frees its newest generation, which the payers still have and which it will fetch again. It
   * never gives up a fenced payer's records, since those may be the last copies.
   */
  public void shed() {
    Configuration recovered = storage.recoveredUnder();
    int fenced = roster().fenced() | (recovered == null ? 0 : recovered.roster().fenced());
    if (storage.shedNewestGeneration(~fenced)) {
      startAgain();
    }
  }

  private void follow(IndexInput latest) {
    input = latest;
    Configuration configuration = input.topology().configuration();
    if (!configuration.equals(recovery.configuration())) {
      recovery = new Recovery(configuration, storage);
      filling = new Filling(slot, storage);
      recounter = null;
      endOverflow();
    }
    Eviction missing = missing();
    if (missing != null && !missing.configuration().equals(configuration)) {
      // A recount reads every unsettled record, so the evicted ones must be fetched again.
      storage.rewind();
      startAgain();
    }
    storage.forgetThrough(forgotten());
  }

  private boolean reads(int payer) {
    return (input.topology().readersOf(slot, payer) >> input.self() & 1) != 0;
  }

  /** Says whether the slot is about to be moved to this site. */
  public void setExpectsSlot(boolean expects) {
    expectsSlot = expects;
  }

  /** The steward's successors index their own streams too, so that they can take over quickly. */
  public boolean lacksOwnRecords() {
    int steward = input.topology().stewardOfSlot(slot);
    return (steward == input.self() || reads(steward) || expectsSlot)
        && stated(input.self()).position() < input.ownStreams().end(slot);
  }

  /**
   * The position after which to fetch the payer's stream. It falls at each of the {@link #rewinds}.
   */
  public long cursor(int payer) {
    return read(payer).position();
  }

  private StreamMark read(int payer) {
    return overflow == null ? held(payer) : overflow.cursor(payer);
  }

  /** How far it has stored the payer's stream, and which history of it. */
  public StreamMark held(int payer) {
    return storage.cursor(payer);
  }

  /** What it tells its leader of that. A lone site stores nothing, but still follows its stream. */
  public StreamMark stated(int payer) {
    return loneMatcher == null
        ? held(payer)
        : new StreamMark(loneMatcher.cursor(), StreamMark.UNKNOWN);
  }

  /** How often the cursors may have fallen. Batches that it has taken are then needed again. */
  public int rewinds() {
    return rewinds;
  }

  /** Whether it stores records now. If not, it is waiting for its disk or for the log. */
  public boolean hasRoom() {
    return storage.hasRoom() && (matcher == null || matcher.hasRoom());
  }

  /** Whether it takes a batch of records now, if only to compare them. */
  public boolean takesRecords() {
    return hasRoom() || (overflow != null && storage.isFull() && requireNonNull(matcher).hasRoom());
  }

  /**
   * Stores a member's batch, which may overlap earlier ones. One that begins beyond the cursor, as
   * a stand-in reader's does, is stored without moving the cursor.
   *
   * @return false if it was dropped: for lack of room, because it lacks some of this replica's
   *     ranges, because its payer is not a member, or because its payer has gone back in time. The
   *     cursor then keeps the proof of that
   */
  public boolean accept(StreamBatch offered) {
    followRoom();
    StreamBatch batch = offered.part(ranges());
    int payer = batch.payer();
    if (!roster().has(payer)
        || batch.ranges() != ranges()
        || !(batch.records().isEmpty() || takesRecords())
        || (payer != input.self() && offered.contradicts(read(payer)))) {
      return false;
    }
    if (hasOverflowed && batch.after() > cursor(payer)) {
      return false; // It was on its way when a pass ended, and would take the backlog's room.
    }
    long held = held(payer).position();
    if (overflow != null) {
      overflow.take(batch);
    } else if (seals(batch) && batch.records().size() <= BatchCodec.MAX_RECORDS) {
      return seal(SealedBatch.of(batch));
    } else {
      store(batch, held);
    }
    if (batch.after() <= held && (overflow == null || batch.records().isEmpty())) {
      storage.advance(payer, batch.end());
    }
    return true;
  }

  /** Whether it would keep the batch sealed, so that the host need not read it. */
  public boolean takesSealed(SealedBatch batch) {
    followRoom();
    return batch.floor() != SealedBatch.UNKNOWN_FLOOR
        && batch.outline().ranges() == ranges()
        && overflow == null
        && seals(batch.outline());
  }

  private boolean seals(StreamBatch batch) {
    if (!input.sealsBatches() || matcher == null) {
      return input.sealsBatches();
    }
    boolean goesOn = (sealedBacklogs >> batch.payer() & 1) != 0;
    return batch.after() <= held(batch.payer()).position()
        && batch.backlog() >= (goesOn ? SHORT_BACKLOG : SEALED_BACKLOG);
  }

  /** Whether a replica that compares may seal only one of two consecutive batches. */
  public static boolean mayTurn(long backlog, long nextBacklog) {
    return (backlog < SEALED_BACKLOG && nextBacklog >= SEALED_BACKLOG)
        || (backlog >= SHORT_BACKLOG && nextBacklog < SHORT_BACKLOG);
  }

  /** Whether {@link #accept(StreamBatch)} would drop a batch that it {@link #takesSealed}. */
  public boolean refuses(SealedBatch batch) {
    int payer = batch.outline().payer();
    return !roster().has(payer)
        || (batch.size() > 0 && !hasRoom())
        || batch.contradicts(held(payer))
        || (hasOverflowed && batch.outline().after() > cursor(payer));
  }

  /**
   * Stores a batch that it {@link #takesSealed} and does not {@linkplain #refuses refuse}.
   *
   * @return false if it was dropped, since it points at records that this replica has not sealed
   */
  public boolean seal(SealedBatch batch) {
    StreamBatch outline = batch.outline();
    int payer = outline.payer();
    long held = held(payer).position();
    if (!storage.seal(batch, held)) {
      return false;
    }
    if (matcher != null) {
      matcher.compareLater(payer, List.of());
      sealedBacklogs |= 1 << payer;
    }
    if (outline.after() <= held) {
      backlogs[payer] = outline.backlog();
      storage.advance(payer, outline.end());
    }
    return true;
  }

  private void store(StreamBatch batch, long held) {
    List<ChargeRecord> records = batch.recordsAfter(held);
    boolean continues = batch.after() <= held && held < batch.through();
    stored += records.size();
    if (continues) {
      backlogs[batch.payer()] = batch.backlog();
    }
    if (matcher == null || !continues) {
      store(records);
    } else if (batch.backlog() >= LONG_BACKLOG) {
      matcher.compareLater(batch.payer(), records);
      storage.add(records);
    } else {
      sealedBacklogs &= ~(1 << batch.payer());
      matcher.endBacklogs(1 << batch.payer());
      store(records);
    }
  }

  /** How many records followed the last batch that it stored of the payer's stream. */
  public long backlog(int payer) {
    return backlogs[payer];
  }

  /** How many records it has stored from batches that it did not seal. */
  public long stored() {
    return stored;
  }

  /** Compares what it has of the payer's backlog, of which no more is coming for now. */
  public void endBacklog(int payer) {
    backlogs[payer] = 0;
    sealedBacklogs &= ~(1 << payer);
    if (matcher != null) {
      matcher.endBacklogs(1 << payer);
    }
  }

  private void store(List<ChargeRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    endOverflow();
    if (matcher != null) {
      matcher.compare(records);
    }
    storage.add(records);
  }

  /**
   * What the log lacks, or null if there is nothing. It says the same again until this node has
   * applied a report that covers it, so the host need not remember a report in order to resend it.
   */
  public @Nullable IndexReport report() {
    if (loneMatcher != null) {
      return loneMatcher.report();
    }
    IndexReport compared = matcher == null ? null : matcher.report();
    RecountPage page = recounter == null ? null : recounter.page();
    if (page == null) {
      return compared;
    }
    return (compared == null ? IndexReport.empty(slot) : compared).with(page);
  }

  /**
   * Whether {@link #advance} has work left. The host should then call it every few milliseconds,
   * since no wake-up follows a wait for room or for this site's stream to be read.
   */
  public boolean isBusy() {
    return lacksOwnRecords() || (matcher != null && matcher.isBusy());
  }

  /** Whether this site reads fenced payers' records, and this replica may still lack some. */
  public boolean isRecovering() {
    return !recovery.isFinished() && reads(Integer.numberOfTrailingZeros(roster().fenced()));
  }

  /**
   * Names the nodes of a member, a bit each, from which to recover under the present configuration.
   * Recovery ends once every member has a list, this site too, and each listed node is finished. A
   * list may be empty, and replaces the member's last.
   *
   * @param stored that member's {@link IndexInput#stored}, all of which recovery must find
   */
  public void expectSources(int member, long nodes, Coverage stored) {
    recovery.expect(member, nodes, stored);
  }

  /** See {@link Recovery#lacksRecords}. */
  public boolean lacksRecords() {
    return recovery.lacksRecords();
  }

  /** See {@link Recovery#searchAgain}. */
  public void searchAgain() {
    recovery.searchAgain();
  }

  /** Names this site's other nodes that are up, a bit each, and reviews its {@link Filling}. */
  public void expectNeighbours(long nodes) {
    filling.review(input, nodes);
  }

  /** Whether it is reading its neighbours. Recovery waits meanwhile, to spare the wide area. */
  public boolean readsNeighbours() {
    return filling.unfinishedReads(input) != null;
  }

  /** See {@link Filling#isLevel}. */
  public boolean isLevel() {
    return filling.isLevel(input);
  }

  /** Whether it has yet to catch up with its site, and has the room for that. */
  public boolean awaitsFilling(IndexInput latest) {
    return latest.guardsCopies() && filling.hasWork(latest) && !storage.isFull();
  }

  /** Whether it has yet to make up for the time in which its node was down, and has room to. */
  public boolean isCatchingUp() {
    int inReach = roster().members() & ~input.absentPayers();
    Watermarks logged = input.logged(slot, Integer.numberOfTrailingZeros(ranges()));
    boolean cannotReport =
        matcher != null
            && !(matcher.hasTakenOver() && storage.cursors().reach(logged.payers(), inReach));
    return (cannotReport || !filling.hasFetched(input)) && !storage.isFull();
  }

  /** Notes that it is missing records which only the site's replicas get. */
  public void markUnfilled() {
    storage.setFilled(false);
    filling = new Filling(slot, storage);
  }

  /** How far it has its ranges on its disk. */
  public Positions saved() {
    return storage.savedCoverage().least(ranges());
  }

  /** What to ask that node next, or null if it is finished or nothing is to be recovered. */
  public @Nullable RecoveryRequest recoveryRequest(int member, int node) {
    SourceReads nearby = filling.unfinishedReads(input);
    if (nearby != null) {
      return member == input.self() ? nearby.requestFor(member, node, true) : null;
    }
    return isRecovering() ? recovery.requestFor(member, node, input.guardsCopies()) : null;
  }

  /** Takes that node's answer. If it is stale or finds no room, the same request is due again. */
  public void accept(int member, int node, RecoveryPage page) {
    if (!page.records().isEmpty() && !hasRoom()) {
      return;
    }
    SourceReads nearby = filling.unfinishedReads(input);
    if (nearby != null) {
      nearby.take(member, node, page, this::store);
    } else if (isRecovering()) {
      recovery.take(member, node, page, this::store);
    }
  }

  /**
   * Reads a page of about so many records for another replica.
   *
   * @return false if there will be no answer, because the two differ in their configuration
   */
  public boolean serve(RecoveryRequest request, int records, Consumer<RecoveryPage> done) {
    if (!request.configuration().equals(recovery.configuration())) {
      return false;
    }
    Coverage coverage = wholeCoverage().max(input.inherited(slot));
    Positions floors = request.floors();
    Consumer<IndexStorage.Page> answer =
        page -> done.accept(new RecoveryPage(request, coverage, page.records(), page.next()));
    if (request.from() < 0) {
      answer.accept(withReplayed(List.of(), request.ranges(), floors, ~request.from(), records));
    } else {
      storage.scan(
          request.ranges(),
          floors,
          request.from(),
          records,
          page ->
              answer.accept(
                  page.next() < IndexStorage.SCAN_END
                      ? page
                      : withReplayed(page.records(), request.ranges(), floors, 0, records)));
    }
    return true;
  }

  /** Reads a page of only what the storage has, for the log, which has the rest already. */
  public void bequeath(RecoveryRequest request, int records, Consumer<RecoveryPage> done) {
    Coverage coverage = wholeCoverage();
    storage.scan(
        request.ranges(),
        request.floors(),
        Math.max(0, request.from()),
        records,
        page -> done.accept(new RecoveryPage(request, coverage, page.records(), page.next())));
  }

  /** The charges that this site has replayed follow the stored ones, at negative points. */
  private IndexStorage.Page withReplayed(
      List<ChargeRecord> stored, int ranges, Positions floors, long from, int records) {
    IndexStorage.Page replayed = input.replayedCharges(slot, floors, from, records - stored.size());
    return new IndexStorage.Page(
        Stream.concat(
                stored.stream(),
                replayed.records().stream().filter(charge -> Ranges.contain(ranges, charge.id())))
            .toList(),
        replayed.next() < IndexStorage.SCAN_END ? ~replayed.next() : IndexStorage.SCAN_END);
  }

  private Roster roster() {
    return recovery.configuration().roster();
  }
}
