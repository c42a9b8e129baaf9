package dev.escrow.simulator;

import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.store.lsm.WorkListener;
import dev.escrow.world.Activity;
import dev.escrow.world.Processor;
import java.util.function.BooleanSupplier;

/**
 * Charges a node's processor for what the node's code does. The figures are those of a small
 * virtual machine: see journal/charging-for-work.md.
 */
final class Work implements Observer, WorkListener {
  /** A door's thread reads, checks and fingerprints a call, and later writes its reply. */
  private static final long DOOR_CALL_NANOS = 3_000;

  private static final long DOOR_REPLY_NANOS = 1_000;
  private static final int CALL_BYTES = 70;
  private static final int REPLY_BYTES = 12;

  /** The loop times a call, and queues it or passes it on. */
  private static final long ADMISSION_NANOS = 1_500;

  /** Every replica pays these. An ID is one that another site reports. */
  private static final long ENTRY_NANOS = 200_000;

  private static final long REDEMPTION_NANOS = 1_700;
  private static final long OTHER_REQUEST_NANOS = 10_000;
  private static final long ID_NANOS = 1_700;
  private static final int BYTES_PER_ID = 16;

  /** Writing and merging the files of IDs take this share of the time for applying. */
  private static final double BACKGROUND_SHARE = 0.45;

  /** A leader also looks IDs up, encodes the entry and answers. */
  private static final double LEADER_FACTOR = 1.5;

  /** Testing one ID against a day's 32 runs, with the reads that false matches cause. */
  private static final long LOOKUP_NANOS = 6_000;

  /** Reading a page of each of those runs, for an ID whose filters are not in memory. */
  private static final long UNFILTERED_LOOKUP_NANOS = 32 * 10_000;

  /** Writing and merging one record of a duplicate index. */
  private static final long INDEX_RECORD_NANOS = 2_600;

  /** Merging one such record with the other runs, in place of a lookup. */
  private static final long SCREENED_RECORD_NANOS = 1_000;

  private final Processor processor;
  private final BooleanSupplier leads;
  private final Observer next;

  /** Passes on to {@code next} all that it observes. */
  Work(Processor processor, BooleanSupplier leads, Observer next) {
    this.processor = processor;
    this.leads = leads;
    this.next = next;
  }

  /** Whether anything takes time on this machine. */
  boolean isCharged() {
    return processor.charges();
  }

  /** Charges for reading a batch of calls, and then runs {@code read}. */
  void readCalls(Object connection, int calls, Runnable read) {
    processor.receiveFrom(connection, calls * CALL_BYTES);
    processor.workOffLoop(Activity.CALLS, times(calls, DOOR_CALL_NANOS));
    processor.onceReceived(read);
  }

  void admitCalls(int calls) {
    processor.work(Activity.CALLS, times(calls, ADMISSION_NANOS));
  }

  /** Charges for writing a batch of replies, and then runs {@code leave}. */
  void writeReplies(Object connection, int replies, Runnable leave) {
    processor.workOffLoop(Activity.CALLS, times(replies, DOOR_REPLY_NANOS));
    processor.sendTo(connection, replies * REPLY_BYTES, leave);
  }

  @Override
  public void searchedIds(int keys) {
    processor.workOffLoop(Activity.LOOKUPS, times(keys, LOOKUP_NANOS));
  }

  @Override
  public void searchedWithoutFilters(int keys) {
    processor.workOffLoop(Activity.LOOKUPS, times(keys, UNFILTERED_LOOKUP_NANOS));
  }

  @Override
  public void searchedIndex(int keys) {
    processor.workOffLoop(Activity.DUPLICATE_INDEX, times(keys, LOOKUP_NANOS));
  }

  @Override
  public void indexed(int records) {
    processor.workInBackground(Activity.DUPLICATE_INDEX, times(records, INDEX_RECORD_NANOS));
  }

  @Override
  public void screened(int records) {
    processor.workInBackground(Activity.DUPLICATE_INDEX, times(records, SCREENED_RECORD_NANOS));
  }

  @Override
  public void applying(long number, Entry entry) {
    if (processor.charges()) {
      long nanos = nanosToApply(entry) * processor.weight();
      processor.work(
          Activity.APPLYING,
          (long) ((ENTRY_NANOS + nanos) * (leads.getAsBoolean() ? LEADER_FACTOR : 1)));
      processor.workInBackground(Activity.ID_FILES, (long) (nanos * BACKGROUND_SHARE));
    }
    next.applying(number, entry);
  }

  private long times(int count, long eachNanos) {
    return eachNanos * count * processor.weight();
  }

  private static long nanosToApply(Entry entry) {
    long nanos = 0;
    for (Request request : entry.requests()) {
      nanos += request instanceof Request.Redeem ? REDEMPTION_NANOS : OTHER_REQUEST_NANOS;
    }
    for (Frame frame : entry.frames()) nanos += frame.bytes() * ID_NANOS / BYTES_PER_ID;
    return nanos;
  }

  @Override
  public void applied() {
    next.applied();
  }

  @Override
  public void answered(long ticket, Answer answer) {
    next.answered(ticket, answer);
  }

  @Override
  public void transferred(int to, Key account, long units) {
    next.transferred(to, account, units);
  }

  @Override
  public void waited(Request.Redeem request) {
    next.waited(request);
  }
}
