package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.Congestion;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.BooksState;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The purchases that {@link Placement} is owed a second look at, oldest first. A look may send a
 * loan to every site, so they are let through in batches, one a lap, that grow until a link queues.
 */
public final class Settling {
  /** Long enough for a caller to hear of its purchase and ask for all of it from anywhere. */
  public static final long MILLIS = 1_000;

  private static final int MIN_BATCH = 100;

  /** Every request in an entry waits for its batch. */
  private static final int MAX_BATCH = 4_000;

  /** Beyond this many, memory matters more than the links. */
  private static final int MAX_WAITING = 40_000;

  private record Purchase(Key account, long settlesMillis) {}

  private final ArrayDeque<Purchase> waiting = new ArrayDeque<>();
  private long lastBatch;

  void add(Key account, long settlesMillis) {
    waiting.add(new Purchase(account, settlesMillis));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void takeSettled(long nowMillis, Congestion congestion, Consumer<Key> taker) {
    if (congestion.lapIsOver() && firstHasSettled(nowMillis)) {
      long allowed =
          Math.clamp(congestion.queued() ? lastBatch / 2 : lastBatch * 3 / 2, MIN_BATCH, MAX_BATCH);
      for (lastBatch = 0; lastBatch < allowed && firstHasSettled(nowMillis); lastBatch++) {
        taker.accept(waiting.removeFirst().account);
      }
    }
    while (waiting.size() > MAX_WAITING && firstHasSettled(nowMillis)) {
      taker.accept(waiting.removeFirst().account);
    }
  }

  private boolean firstHasSettled(long nowMillis) {
    return !waiting.isEmpty() && waiting.getFirst().settlesMillis <= nowMillis;
  }

  void save(BooksState.Builder state) {
    state.setLastSettlingBatch(lastBatch);
    for (Purchase purchase : waiting) {
      state.addSettling(
          BooksState.TimedAccount.newBuilder()
              .setAccount(purchase.account.toProto())
              .setMillis(purchase.settlesMillis));
    }
  }

  void load(BooksState state) {
    lastBatch = state.getLastSettlingBatch();
    state.getSettlingList().forEach(each -> add(Key.of(each.getAccount()), each.getMillis()));
  }
}
