package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.ledger.proto.BackpressureState;
import dev.escrow.ledger.state.Component;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps callers from queueing more in an urgent lane than its receiver can take while they wait. A
 * message cannot be taken back, so behind a longer queue every verdict would come after its caller
 * had gone, and the retries would keep the queue that long for ever.
 *
 * <p>A lane takes any burst until a message is late for waiting in its receiver's queue. From then
 * on it may hold only what its receiver has lately confirmed in the time allowed (Little's law),
 * until nobody has been turned away for a while. Receipts tell the queue from the distance.
 */
public final class Backpressure implements Component {
  /** A message that is unconfirmed for this long has made its caller late. */
  private static final long LATE_MILLIS = 450;

  /** On a route that takes most of that time or more, this much of a queue is allowed. */
  private static final long QUEUE_MILLIS = 150;

  /** No route is allowed longer. */
  public static final long STUCK_MILLIS = 2_000;

  /** A lane that is stuck, wherever that is, takes no more than its receiver can soon work off. */
  private static final int MOST_STUCK_MESSAGES = 20_000;

  /** Longer than the library's longest back-off, so that the limit outlasts the retries. */
  private static final long LIMIT_MILLIS = 2_000;

  /** The slowest steward takes this many from every site in a fraction of a second. */
  private static final int LEAST_MESSAGES = 2_048;

  /** Further room for the accounts that have few calls waiting. */
  private static final int RESERVED_MESSAGES = 1_024;

  /** Entries that follow each other so closely are counted together. */
  private static final long BATCH_MILLIS = 10;

  /** Messages that end with that record, and when they were sent or confirmed. */
  private record Batch(long messages, long end, long millis) {
    static Batch of(BackpressureState.Batch saved) {
      return new Batch(saved.getMessages(), saved.getEnd(), saved.getMillis());
    }

    BackpressureState.Batch toProto() {
      return BackpressureState.Batch.newBuilder()
          .setMessages(messages)
          .setEnd(end)
          .setMillis(millis)
          .build();
    }
  }

  private static final class Batches {
    final ArrayDeque<Batch> queue = new ArrayDeque<>();
    long messages;

    void add(Batch batch) {
      Batch last = queue.peekLast();
      if (last != null && batch.millis - last.millis < BATCH_MILLIS) {
        queue.removeLast();
        queue.add(new Batch(last.messages + batch.messages, batch.end, last.millis));
      } else {
        queue.add(batch);
      }
      messages += batch.messages;
    }

    Batch remove() {
      messages -= queue.getFirst().messages;
      return queue.removeFirst();
    }

    boolean firstEndsBy(long record) {
      return !queue.isEmpty() && queue.getFirst().end <= record;
    }

    boolean beginsBefore(long millis) {
      return !queue.isEmpty() && queue.getFirst().millis < millis;
    }
  }

  private static final class Flow {
    final Batches sent = new Batches();
    final Batches confirmed = new Batches();

    /** How many records have reached the receiver, which may have yet to apply them. */
    long arrived;

    long allowedMillis = LATE_MILLIS;
    long limitedUntilMillis;
  }

  private final LedgerContext site;

  /** Only the lanes that have lately been in use. */
  private final Map<Integer, Flow> flows = new TreeMap<>();

  Backpressure(LedgerContext site) {
    this.site = site;
  }

  /** Follows an entry's receipts. What a cut holds up says nothing of the receiver's speed. */
  public void measure(List<Receipt> receipts) {
    for (Receipt receipt : receipts) {
      Flow flow = flows.get(receipt.from());
      if (flow != null && receipt.lane() == Lane.URGENT) {
        heed(flow, receipt);
      }
    }
    flows.entrySet().removeIf(e -> site.view.of(e.getKey()) == Reach.CUT || age(e.getValue()));
  }

  private void heed(Flow flow, Receipt receipt) {
    long arrived = receipt.received() + receipt.queued();
    for (Batch batch : flow.sent.queue) {
      if (batch.end > flow.arrived && batch.end <= arrived) {
        long travelMillis = site.nowMillis - batch.millis;
        flow.allowedMillis = Math.clamp(travelMillis + QUEUE_MILLIS, LATE_MILLIS, STUCK_MILLIS);
      }
    }
    flow.arrived = arrived;
    while (flow.sent.firstEndsBy(receipt.received())) {
      Batch batch = flow.sent.remove();
      flow.confirmed.add(new Batch(batch.messages, batch.end, site.nowMillis));
    }
    if (flow.sent.firstEndsBy(arrived)
        && flow.sent.beginsBefore(site.nowMillis - flow.allowedMillis)) {
      flow.limitedUntilMillis = site.nowMillis + LIMIT_MILLIS;
    }
  }

  /** Returns whether nothing is left to remember. */
  private boolean age(Flow flow) {
    while (flow.confirmed.beginsBefore(site.nowMillis - flow.allowedMillis)) {
      flow.confirmed.remove();
    }
    if (flow.sent.messages >= MOST_STUCK_MESSAGES
        && flow.sent.beginsBefore(site.nowMillis - STUCK_MILLIS)) {
      flow.limitedUntilMillis = site.nowMillis + LIMIT_MILLIS;
    }
    return flow.sent.messages + flow.confirmed.messages == 0
        && flow.limitedUntilMillis <= site.nowMillis;
  }

  /** How long a message to that site may go unconfirmed, by what its route has lately taken. */
  public long allowedMillis(int to) {
    Flow flow = flows.get(to);
    return flow == null ? LATE_MILLIS : flow.allowedMillis;
  }

  /**
   * Whether a call may add to the lanes to all these sites. Saying no prolongs the limit.
   *
   * @param modest whether its account has few calls waiting
   */
  public boolean admits(int sites, boolean modest) {
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      int to = Integer.numberOfTrailingZeros(rest);
      Flow flow = flows.get(to);
      if (flow != null
          && flow.limitedUntilMillis > site.nowMillis
          && flow.sent.messages + site.streams.urgentMessages(to)
              >= Math.max(LEAST_MESSAGES, flow.confirmed.messages)
                  + (modest ? RESERVED_MESSAGES : 0)) {
        flow.limitedUntilMillis = site.nowMillis + LIMIT_MILLIS;
        return false;
      }
    }
    return true;
  }

  /** Follows the sealing of an entry's records. */
  public void endEntry() {
    for (int rest = site.uncutSites(); rest != 0; rest &= rest - 1) {
      int to = Integer.numberOfTrailingZeros(rest);
      int messages = site.streams.urgentMessages(to);
      if (messages > 0) {
        long end = site.streams.outbox(to, Lane.URGENT).end();
        flows
            .computeIfAbsent(to, _ -> new Flow())
            .sent
            .add(new Batch(messages, end, site.nowMillis));
      }
    }
  }

  @Override
  public BackpressureState save() {
    var state = BackpressureState.newBuilder();
    flows.forEach(
        (to, flow) ->
            state
                .addFlowsBuilder()
                .setSite(to)
                .setArrived(flow.arrived)
                .setAllowedMillis(flow.allowedMillis)
                .setLimitedUntilMillis(flow.limitedUntilMillis)
                .addAllSent(flow.sent.queue.stream().map(Batch::toProto).toList())
                .addAllConfirmed(flow.confirmed.queue.stream().map(Batch::toProto).toList()));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = BackpressureState.parseFrom(saved);
    for (BackpressureState.Flow each : state.getFlowsList()) {
      Flow flow = new Flow();
      flows.put(each.getSite(), flow);
      flow.arrived = each.getArrived();
      flow.allowedMillis = each.getAllowedMillis();
      flow.limitedUntilMillis = each.getLimitedUntilMillis();
      each.getSentList().forEach(batch -> flow.sent.add(Batch.of(batch)));
      each.getConfirmedList().forEach(batch -> flow.confirmed.add(Batch.of(batch)));
    }
  }
}
