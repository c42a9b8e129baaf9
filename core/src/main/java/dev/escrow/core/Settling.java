package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The purchases that {@link Placement} is owed a second look at, oldest first. */
final class Settling {
  /** Long enough for a caller to hear of its purchase and ask for all of it from anywhere. */
  static final long MILLIS = 1_000;

  private record Purchase(Key account, long settlesMillis) {}

  private final ArrayDeque<Purchase> waiting = new ArrayDeque<>();

  void add(Key account, long settlesMillis) {
    waiting.add(new Purchase(account, settlesMillis));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void takeSettled(long nowMillis, Consumer<Key> taker) {
    while (!waiting.isEmpty() && waiting.getFirst().settlesMillis <= nowMillis) {
      taker.accept(waiting.removeFirst().account);
    }
  }

  void save(Encoder out) {
    out.all(waiting, purchase -> purchase.account.encode(out.count(purchase.settlesMillis)));
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          long settlesMillis = in.count();
          add(Key.decode(in), settlesMillis);
        });
  }
}
