package dev.escrow.node.leader;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Loop;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.node.lookup.IdLookups;
import dev.escrow.node.lookup.IdPrefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the duplicate indexes' reports out of the entries until the IDs of their matches have been
 * looked up, so that callers never wait for that. The reports keep their order.
 */
final class ReportLookups {
  private static final class Part {
    final List<IndexReport> reports;
    final long begunNanos;
    @Nullable IdPrefetch prefetch;
    boolean missedItsEntry;

    Part(List<IndexReport> reports, long begunNanos) {
      this.reports = reports;
      this.begunNanos = begunNanos;
    }
  }

  private final Loop loop;
  private final IdLookups lookups;
  private final Runnable onReady;
  private final ArrayDeque<Part> parts = new ArrayDeque<>();

  /**
   * @param onReady called when a lookup ends that {@link #admit} did not wait for
   */
  ReportLookups(Loop loop, IdLookups lookups, Runnable onReady) {
    this.loop = loop;
    this.lookups = lookups;
    this.onReady = onReady;
  }

  /**
   * Starts to look up the new reports, and returns all that may enter the log now. Their findings
   * are added to the list.
   */
  List<IndexReport> admit(List<IndexReport> fresh, List<IdPrefetch> prefetches) {
    if (!fresh.isEmpty()) {
      lookUp(fresh);
    }
    List<IndexReport> ready = new ArrayList<>();
    while (hasReady()) {
      Part part = parts.remove();
      ready.addAll(part.reports);
      prefetches.add(requireNonNull(part.prefetch));
    }
    return ready;
  }

  private void lookUp(List<IndexReport> reports) {
    var part = new Part(reports, loop.nanos());
    parts.add(part);
    var ids = new EntryIds(List.of(), List.of(), reports);
    lookups.findAhead(
        ids,
        findings -> {
          part.prefetch = new IdPrefetch(ids, findings);
          if (part.missedItsEntry) {
            onReady.run();
          }
        });
    part.missedItsEntry = true;
  }

  boolean hasReady() {
    return !parts.isEmpty() && parts.getFirst().prefetch != null;
  }

  boolean isStuck(long nowNanos) {
    return !parts.isEmpty()
        && !hasReady()
        && nowNanos - parts.getFirst().begunNanos >= BulkLookups.STUCK_NANOS;
  }
}
