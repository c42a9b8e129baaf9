package dev.escrow.client.core;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A site's {@link Dispatcher} for each part of the accounts. Each has its own streams, and so its
 * own part's fronts and windows. Any node takes any call, so the first serves all accounts until a
 * node has said that there are more.
 */
public final class Dispatchers {
  private final List<Dispatcher> byPart = new ArrayList<>();
  private boolean closed;

  public Dispatchers(Dispatcher first) {
    byPart.add(first);
  }

  /** Takes up the number of parts that a node has told. It does nothing the second time. */
  public void divide(int parts, IntFunction<Dispatcher> ofPart) {
    if (!closed && byPart.size() == 1) {
      while (byPart.size() < Math.min(parts, Parts.MAX)) {
        byPart.add(ofPart.apply(byPart.size()));
      }
      if (parts > 1) {
        byPart.forEach(Dispatcher::noteDivided);
      }
    }
  }

  public Dispatcher first() {
    return byPart.get(0);
  }

  public Dispatcher of(Call call) {
    return byPart.get(Parts.of(call.account(), byPart.size()));
  }

  /** See {@link Dispatcher#growTo}. */
  public void growTo(int nodeCount) {
    byPart.forEach(dispatcher -> dispatcher.growTo(nodeCount));
  }

  void stopParking() {
    byPart.forEach(Dispatcher::stopParking);
  }

  void close() {
    closed = true;
    byPart.forEach(Dispatcher::close);
  }
}
