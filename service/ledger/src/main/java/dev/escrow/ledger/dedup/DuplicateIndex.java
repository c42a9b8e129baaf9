package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Roster;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one slot's duplicate index. It stores the payers' streams and, while its site is
 * the slot's steward, compares them and reports what it finds.
 *
 * <p>It has no clock and sends nothing. Its host calls {@link #advance} after each entry and each
 * wake-up, brings it other sites' batches, and carries each {@link #report} to the log. After a
 * crash the host makes a new one on the same storage.
 */
public final class DuplicateIndex {
  private static final int OWN_RECORDS_PER_STEP = 4096;

  private final int slot;
  private final IndexStorage storage;
  private final Runnable wake;
  private IndexInput input;
  private Recovery recovery;
  private @Nullable Matcher matcher;
  private @Nullable Recounter recounter;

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
    storage.whenLost(this::startAgain);
  }

  private void startAgain() {
    recovery = new Recovery(recovery.configuration(), storage);
    matcher = null;
    recounter = null;
    wake.run();
  }

  /** Catches up with the node's ledger, own stream included, and does a bounded step of work. */
  public void advance(IndexInput latest) {
    follow(latest);
    if (input.topology().stewardOfSlot(slot) != input.self()) {
      matcher = null;
    } else if (matcher == null || matcher.isAheadOf(input)) {
      matcher = new Matcher(slot, storage, input, () -> recovery.finishedUnder(), wake);
    }
    if (matcher != null) {
      matcher.advance(input);
    }
    if (lacksOwnRecords()) {
      // Without room, the cursor still follows the generations, or no record would ever expire.
      int most = hasRoom() ? OWN_RECORDS_PER_STEP : 0;
      StreamBatch own = input.ownStreams().read(slot, cursor(input.self()), most);
      if (accept(own) && !own.records().isEmpty() && lacksOwnRecords()) {
        wake.run();
      }
    }
    recount();
  }

  private void recount() {
    RecountInput books = input.awaitedRecount(slot);
    if (books == null) {
      recounter = null;
    } else if (recovery.isFinished()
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
    matcher = null;
    recounter = null;
  }

  private void follow(IndexInput latest) {
    input = latest;
    Configuration configuration = input.topology().configuration();
    if (!configuration.equals(recovery.configuration())) {
      recovery = new Recovery(configuration, storage);
      recounter = null;
    }
    storage.forgetThrough(input.settled(slot) - ChargeRecord.WINDOW);
  }

  private boolean reads(int payer) {
    return (input.topology().readersOf(slot, payer) >> input.self() & 1) != 0;
  }

  /** The steward's successors index their own streams too, so that they can take over quickly. */
  private boolean lacksOwnRecords() {
    int steward = input.topology().stewardOfSlot(slot);
    return (steward == input.self() || reads(steward))
        && cursor(input.self()) < input.ownStreams().end(slot);
  }

  /** The position after which to fetch the payer's stream. It falls if the storage is lost. */
  public long cursor(int payer) {
    return storage.cursors().of(payer);
  }

  /** How far it has stored the payer's stream, and which history of it. */
  public StreamMark held(int payer) {
    return storage.cursor(payer);
  }

  /** Whether it takes records now. If not, it is waiting for its disk or for the log. */
  public boolean hasRoom() {
    return storage.hasRoom() && (matcher == null || matcher.hasRoom());
  }

  /**
   * Stores a member's batch, which may overlap earlier ones. One that begins beyond the cursor, as
   * a stand-in reader's does, is stored without moving the cursor.
   *
   * @return false if it was dropped: for lack of room, because its payer is not a member, or
   *     because its payer has gone back in time. The cursor then keeps the proof of that
   */
  public boolean accept(StreamBatch batch) {
    if (!roster().has(batch.payer()) || !(batch.records().isEmpty() || hasRoom())) {
      return false;
    }
    if (batch.payer() != input.self() && batch.contradicts(held(batch.payer()))) {
      return false;
    }
    long cursor = cursor(batch.payer());
    store(
        batch.after() >= cursor
            ? batch.records()
            : batch.records().stream().filter(record -> record.position() > cursor).toList());
    if (batch.after() <= cursor) {
      storage.advance(batch.payer(), batch.end());
    }
    return true;
  }

  private void store(List<ChargeRecord> records) {
    if (records.isEmpty()) {
      return;
    }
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
   */
  public void expectSources(int member, long nodes) {
    recovery.expect(member, nodes);
  }

  /** What to ask that node next, or null if it is finished or nothing is to be recovered. */
  public @Nullable RecoveryRequest recoveryRequest(int member, int node) {
    return isRecovering() ? recovery.requestFor(member, node) : null;
  }

  /** Takes that node's answer. If it is stale or finds no room, the same request is due again. */
  public void accept(int member, int node, RecoveryPage page) {
    if (isRecovering() && (page.records().isEmpty() || hasRoom())) {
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
    Positions cursors = storage.cursors();
    Positions floors =
        Positions.byPayer(
            payer -> roster().isFenced(payer) ? request.held().of(payer) : Long.MAX_VALUE);
    Consumer<IndexStorage.Page> answer =
        page -> done.accept(new RecoveryPage(request, cursors, page.records(), page.next()));
    if (request.from() < 0) {
      answer.accept(withReplayed(List.of(), floors, ~request.from(), records));
    } else {
      storage.scan(
          floors,
          request.from(),
          records,
          page ->
              answer.accept(
                  page.next() < IndexStorage.SCAN_END
                      ? page
                      : withReplayed(page.records(), floors, 0, records)));
    }
    return true;
  }

  /** The charges that this site has replayed follow the stored ones, at negative points. */
  private IndexStorage.Page withReplayed(
      List<ChargeRecord> stored, Positions floors, long from, int records) {
    IndexStorage.Page replayed = input.replayedCharges(slot, floors, from, records - stored.size());
    return new IndexStorage.Page(
        Stream.concat(stored.stream(), replayed.records().stream()).toList(),
        replayed.next() < IndexStorage.SCAN_END ? ~replayed.next() : IndexStorage.SCAN_END);
  }

  private Roster roster() {
    return recovery.configuration().roster();
  }
}
