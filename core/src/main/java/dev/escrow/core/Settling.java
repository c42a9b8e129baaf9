package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The purchases that {@link Placement} is owed a second look at, oldest first. A look may send a
 * loan to every site, so they are let through at a rate that grows until some link queues.
 */
final class Settling {
  /** Long enough for a caller to hear of its purchase and ask for all of it from anywhere. */
  static final long MILLIS = 1_000;

  private static final int MIN_PER_TICK = 100;

  /** Beyond this many, memory matters more than the links. */
  private static final int MAX_WAITING = 100_000;

  private record Purchase(Key account, long settlesMillis) {}

  private final ArrayDeque<Purchase> waiting = new ArrayDeque<>();
  private long allowedThisTick = MIN_PER_TICK;
  private long takenThisTick;
  private long tickMillis;

  void add(Key account, long settlesMillis) {
    waiting.add(new Purchase(account, settlesMillis));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void takeSettled(long nowMillis, boolean congested, Consumer<Key> taker) {
    if (nowMillis - tickMillis >= Ledger.TICK_MILLIS) {
      allowedThisTick = Math.max(MIN_PER_TICK, takenThisTick + takenThisTick / 2);
      takenThisTick = 0;
      tickMillis = nowMillis;
    }
    while (waiting.size() > MAX_WAITING
        || (!congested && takenThisTick < allowedThisTick && firstHasSettled(nowMillis))) {
      taker.accept(waiting.removeFirst().account);
      takenThisTick++;
    }
  }

  private boolean firstHasSettled(long nowMillis) {
    return !waiting.isEmpty() && waiting.getFirst().settlesMillis <= nowMillis;
  }

  void save(Encoder out) {
    out.count(allowedThisTick).count(takenThisTick).count(tickMillis);
    out.all(waiting, purchase -> purchase.account.encode(out.count(purchase.settlesMillis)));
  }

  void load(Decoder in) {
    allowedThisTick = in.count();
    takenThisTick = in.count();
    tickMillis = in.count();
    in.repeat(
        () -> {
          long settlesMillis = in.count();
          add(Key.decode(in), settlesMillis);
        });
  }
}
