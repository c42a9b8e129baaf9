package dev.escrow.node.leader;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Loop;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.node.config.Millis;
import dev.escrow.node.lookup.IdLookups;
import dev.escrow.node.lookup.IdPrefetch;
import dev.escrow.node.wan.Inbox;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the IDs of the bulk lane's next frames before any entry is drafted for them. Many small
 * lookups run at once, and an entry takes only frames whose lookup has ended, so callers never wait
 * for the disk to serve a backlog.
 */
final class BulkLookups {
  /** Nobody waits for these lookups, so only one that takes this long shows a failing disk. */
  static final long STUCK_NANOS = Millis.toNanos(5_000);

  private static final long SLOW_NANOS = Millis.toNanos(10);

  private static final class Part {
    final List<Frame> frames;
    final int ids;
    final long begunNanos;
    @Nullable IdPrefetch prefetch;

    Part(List<Frame> frames, long begunNanos) {
      this.frames = frames;
      this.begunNanos = begunNanos;
      ids = Inbox.idsIn(frames);
    }
  }

  private final Loop loop;
  private final IdLookups lookups;
  private final Inbox inbox;
  private final Runnable onReady;
  private final ArrayDeque<Part> ready = new ArrayDeque<>();

  /** These follow the ready ones in their streams. The first is still being looked up. */
  private final ArrayDeque<Part> unready = new ArrayDeque<>();

  private int ids;
  private int readyIds;
  private boolean slow;

  BulkLookups(Loop loop, IdLookups lookups, Inbox inbox, Runnable onReady) {
    this.loop = loop;
    this.lookups = lookups;
    this.inbox = inbox;
    this.onReady = onReady;
  }

  /** Takes frames until it has so many IDs. While the disk is quick it leaves a few to an entry. */
  void fill(int mostIds) {
    while (ids < mostIds && inbox.hasIds(/* many= */ !slow)) {
      var part = new Part(inbox.takeBulkPiece(), loop.nanos());
      ids += part.ids;
      unready.add(part);
      var keys = new EntryIds(part.frames, List.of(), List.of());
      lookups.findAhead(keys, found -> finish(part, new IdPrefetch(keys, found)));
    }
  }

  /** A backlog may begin with a small frame, and no lookup has shown lately what that costs. */
  void expectBacklog() {
    slow = true;
  }

  private void finish(Part part, IdPrefetch found) {
    part.prefetch = found;
    slow = loop.nanos() - part.begunNanos >= SLOW_NANOS;
    while (!unready.isEmpty() && unready.getFirst().prefetch != null) {
      ready.add(unready.remove());
      readyIds += ready.getLast().ids;
    }
    onReady.run();
  }

  boolean isEmpty() {
    return ids == 0;
  }

  int readyIds() {
    return readyIds;
  }

  boolean isStuck(long nowNanos) {
    return !unready.isEmpty() && nowNanos - unready.getFirst().begunNanos >= STUCK_NANOS;
  }

  /**
   * Adds ready frames with about so many IDs to the first list, and their findings to the other.
   */
  void take(int mostIds, List<Frame> frames, List<IdPrefetch> prefetches) {
    for (int left = mostIds; left > 0 && !ready.isEmpty(); ) {
      Part part = ready.remove();
      frames.addAll(part.frames);
      prefetches.add(requireNonNull(part.prefetch));
      left -= part.ids;
      readyIds -= part.ids;
      ids -= part.ids;
    }
  }

  /** Returns its frames to the inbox. */
  void abandon() {
    unready.reversed().forEach(part -> inbox.putBack(part.frames));
    ready.reversed().forEach(part -> inbox.putBack(part.frames));
  }
}
