package dev.escrow.workload.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Each account's requests that were given up. What is learnt of one later shrinks its doubt. */
final class Doubts {
  private final Int2ObjectMap<List<Request>> byAccount = new Int2ObjectOpenHashMap<>();

  void add(Request request) {
    if (!request.isGivenUp) {
      request.isGivenUp = true;
      byAccount.computeIfAbsent(request.account, _ -> new ArrayList<>()).add(request);
    }
  }

  List<Request> requestsOf(int account) {
    return byAccount.getOrDefault(account, List.of());
  }

  Doubt sumOf(int account) {
    return requestsOf(account).stream().map(Doubt::of).reduce(Doubt.NONE, Doubt::plus);
  }
}
