package dev.escrow.server.grpc;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The replies that wait in this node for one stream's caller to read them. A stream may hold only
 * as much as all streams leave free, so those that are stuck never crowd out one that is just slow.
 */
final class Unread {
  private static final long MAX_TOTAL_BYTES = 64 << 20;

  private final AtomicLong totalBytes;
  private final Runnable hangUp;
  private long bytes;

  /**
   * @param hangUp closes the stream's connection. Merely ending a stream would free nothing
   */
  Unread(AtomicLong totalBytes, Runnable hangUp) {
    this.totalBytes = totalBytes;
    this.hangUp = hangUp;
  }

  void add(int more) {
    bytes += more;
    if (totalBytes.addAndGet(more) + bytes > MAX_TOTAL_BYTES) {
      hangUp.run();
    }
  }

  void clear() {
    totalBytes.addAndGet(-bytes);
    bytes = 0;
  }
}
