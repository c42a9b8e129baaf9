package dev.escrow.core;

import dev.escrow.core.proto.PastCeilingProto;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;

/**
 * A book's ceiling just before each of its last few credits. A refusal is right if the balance was
 * too small at any moment of the call. Without these, every top-up that came during a barrier would
 * make the claims that it cannot pay wait until it had been spent.
 */
final class PastCeilings {
  private static final int MAX_KEPT = 16;

  private final ArrayDeque<PastCeilingProto> kept = new ArrayDeque<>();

  /**
   * @param arrivals the {@link Claim#arrival} of the next claim to come
   */
  void note(Book book, long arrivals) {
    var now = PastCeilingProto.newBuilder().setCeiling(book.ceiling()).setArrivals(arrivals);
    for (int member = 0; member < book.sites(); member++) {
      now.addCredits(book.credits(member));
    }
    if (!kept.isEmpty() && kept.getLast().getCreditsList().equals(now.getCreditsList())) {
      kept.removeLast();
    } else if (kept.size() == MAX_KEPT) {
      kept.removeFirst();
    }
    kept.add(now.build());
  }

  /**
   * The lowest since the batch came. Each is raised by the credits that members reported after it
   * and before they passed the barrier, since those may have been acknowledged in a cut.
   */
  long lowestFor(AskBatch batch) {
    long lowest = Units.PLENTY;
    for (PastCeilingProto past : kept) {
      if (past.getArrivals() > batch.firstArrival) {
        long ceiling = past.getCeiling();
        for (int member = 0; member < past.getCreditsCount(); member++) {
          ceiling += Math.max(0, batch.credits(member) - past.getCredits(member));
        }
        lowest = Math.min(lowest, ceiling);
      }
    }
    return lowest;
  }

  void clear() {
    kept.clear();
  }

  List<PastCeilingProto> toProto() {
    return List.copyOf(kept);
  }

  void load(Collection<PastCeilingProto> saved) {
    kept.addAll(saved);
  }
}
