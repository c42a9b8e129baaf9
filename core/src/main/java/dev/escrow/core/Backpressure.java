package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps callers from queueing more in an urgent lane than its receiver can take while they wait. A
 * message cannot be taken back, so behind a longer queue every verdict would come after its caller
 * had gone, and the retries would keep the queue that long for ever.
 *
 * <p>A lane takes any burst until a message in it is late. From then on it may hold only what its
 * receiver has lately confirmed in the same time (Little's law), until nobody has been turned away
 * for a while.
 */
final class Backpressure {
  /** A message that is unconfirmed for this long has made its caller late. */
  private static final long LATE_MILLIS = 450;

  /** What a far site is allowed beyond its round trip, for heartbeats and commits. */
  private static final long MARGIN_MILLIS = 150;

  /** Longer than the library's longest back-off, so that the limit outlasts the retries. */
  private static final long LIMIT_MILLIS = 2_000;

  /** The slowest steward takes this many from every site in a fraction of a second. */
  private static final int LEAST_MESSAGES = 2_048;

  /** Further room for the accounts that have few calls waiting. */
  private static final int RESERVED_MESSAGES = 1_024;

  /** Entries that follow each other so closely are counted together. */
  private static final long BATCH_MILLIS = 10;

  /** Messages that end with that record, and when they were sent or confirmed. */
  private record Batch(long messages, long end, long millis) {}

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

    boolean beginsBefore(long millis) {
      return !queue.isEmpty() && queue.getFirst().millis < millis;
    }

    void save(Encoder out) {
      out.all(queue, batch -> out.count(batch.messages).count(batch.end).count(batch.millis));
    }

    void load(Decoder in) {
      in.repeat(() -> add(new Batch(in.count(), in.count(), in.count())));
    }
  }

  private static final class Flow {
    final Batches sent = new Batches();
    final Batches confirmed = new Batches();
    long limitedUntilMillis;
  }

  private final Site site;

  /** Only the lanes that have lately been in use. */
  private final Map<Integer, Flow> flows = new TreeMap<>();

  Backpressure(Site site) {
    this.site = site;
  }

  /** Follows an entry's receipts. What a cut holds up says nothing of the receiver's speed. */
  void measure() {
    flows.entrySet().removeIf(e -> site.view.of(e.getKey()) == Reach.CUT || settle(e));
  }

  /** Returns whether nothing is left to remember. */
  private boolean settle(Map.Entry<Integer, Flow> lane) {
    Flow flow = lane.getValue();
    long start = site.streams.outbox(lane.getKey(), Lane.URGENT).start();
    while (!flow.sent.queue.isEmpty() && flow.sent.queue.getFirst().end <= start) {
      Batch batch = flow.sent.remove();
      flow.confirmed.add(new Batch(batch.messages, batch.end, site.nowMillis));
    }
    long rttMillis = site.topology.rttMillis(site.self, lane.getKey());
    long lateMillis = site.nowMillis - Math.max(LATE_MILLIS, rttMillis + MARGIN_MILLIS);
    while (flow.confirmed.beginsBefore(lateMillis)) {
      flow.confirmed.remove();
    }
    if (flow.sent.beginsBefore(lateMillis)) {
      flow.limitedUntilMillis = site.nowMillis + LIMIT_MILLIS;
    }
    return flow.sent.messages + flow.confirmed.messages == 0
        && flow.limitedUntilMillis <= site.nowMillis;
  }

  /**
   * Whether a call may add to the lanes to all these sites. Saying no prolongs the limit.
   *
   * @param modest whether its account has few calls waiting
   */
  boolean admits(int sites, boolean modest) {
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
  void endEntry() {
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

  void save(Encoder out) {
    out.all(
        flows.entrySet(),
        lane -> {
          out.count(lane.getKey()).count(lane.getValue().limitedUntilMillis);
          lane.getValue().sent.save(out);
          lane.getValue().confirmed.save(out);
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          Flow flow = new Flow();
          flows.put(in.below(Topology.MAX_SITES), flow);
          flow.limitedUntilMillis = in.count();
          flow.sent.load(in);
          flow.confirmed.load(in);
        });
  }
}
