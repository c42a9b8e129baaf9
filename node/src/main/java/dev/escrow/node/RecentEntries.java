package dev.escrow.node;

import static java.util.stream.Collectors.toSet;

import dev.escrow.core.Entry;
import dev.escrow.core.Request;
import dev.escrow.core.bytes.Decoder;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries that this node applied in the last moments. They show whether an attempt that was
 * sent twice could have been charged the first time. That is seldom asked, so they stay as bytes.
 */
final class RecentEntries {
  /** Longer than a change of leader and a trip round the world. */
  private static final long KEEP_NANOS = Millis.toNanos(1_000);

  private static final class Applied {
    final byte[] entry;
    final long nanos;
    @Nullable Set<Request> requests;

    Applied(byte[] entry, long nanos) {
      this.entry = entry;
      this.nanos = nanos;
    }

    boolean holds(Request request) {
      if (requests == null) {
        requests =
            Entry.decode(new Decoder(entry)).requests().stream()
                .map(r -> r.withAge(0, 0))
                .collect(toSet());
      }
      return requests.contains(request);
    }
  }

  private final ArrayDeque<Applied> newestFirst = new ArrayDeque<>();
  private long forgottenNanos;

  RecentEntries(long nowNanos) {
    forgottenNanos = nowNanos;
  }

  void add(byte[] entry, long nowNanos) {
    newestFirst.addFirst(new Applied(entry, nowNanos));
    while (nowNanos - newestFirst.getLast().nanos > KEEP_NANOS) {
      forgottenNanos = newestFirst.removeLast().nanos;
    }
  }

  /** The ledger has been replaced by one whose entries this node has not seen. */
  void forgetAll(long nowNanos) {
    newestFirst.clear();
    forgottenNanos = nowNanos;
  }

  /** Whether the request may be in an entry that was applied between these times. */
  boolean mayHold(Request request, long sinceNanos, long untilNanos) {
    return forgottenNanos - sinceNanos >= 0
        || newestFirst.stream()
            .dropWhile(applied -> applied.nanos - untilNanos > 0)
            .takeWhile(applied -> applied.nanos - sinceNanos >= 0)
            .anyMatch(applied -> applied.holds(request));
  }
}
