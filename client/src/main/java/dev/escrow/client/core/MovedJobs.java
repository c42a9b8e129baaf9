package dev.escrow.client.core;

import dev.escrow.api.Call;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The latest writes that this client has sent to another site than its home, and that were not
 * refused there. That site may have charged them, whatever the home site says to a retry.
 */
final class MovedJobs {
  private static final int MOST_KEPT = 100_000;

  private record Visit(Retrier site, Call.Kind kind, String account, String id) {
    Visit(Retrier site, Call call) {
      this(site, call.kind(), call.account(), call.id());
    }
  }

  private final Set<Visit> oldestFirst = new LinkedHashSet<>();

  void add(Retrier site, Call call) {
    oldestFirst.add(new Visit(site, call));
    if (oldestFirst.size() > MOST_KEPT) {
      oldestFirst.remove(oldestFirst.iterator().next());
    }
  }

  void remove(Retrier site, Call call) {
    oldestFirst.remove(new Visit(site, call));
  }

  boolean contains(Retrier site, Call call) {
    return !oldestFirst.isEmpty() && oldestFirst.contains(new Visit(site, call));
  }
}
