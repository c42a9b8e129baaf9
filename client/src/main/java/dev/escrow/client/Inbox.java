package dev.escrow.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Hands work from callers' threads to the client's, and bounds how much is unfinished.
 *
 * <p>Waking a thread costs more than all else that a call does. So while work keeps coming, the
 * client's thread looks for it once per batch, and callers do not wake it.
 */
final class Inbox {
  private final ClientThread thread;
  private final int maxUnfinished;
  private final LongSupplier batchGapNanos;
  private final AtomicLong finished = new AtomicLong();

  private List<Runnable> queued = new ArrayList<>();
  private long admitted;
  private boolean watched;
  private boolean closed;

  Inbox(ClientThread thread, int maxUnfinished, LongSupplier batchGapNanos) {
    this.batchGapNanos = batchGapNanos;
    this.thread = thread;
    this.maxUnfinished = maxUnfinished;
  }

  /** Returns false if closed or full. Work that is admitted must call {@link #finish}. */
  synchronized boolean admit(Runnable work) {
    if (closed || admitted - finished.get() >= maxUnfinished) {
      return false;
    }
    admitted++;
    queued.add(work);
    if (!watched) {
      watched = true;
      thread.execute(this::drain);
    }
    return true;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** Only the client's thread calls this. */
  void finish() {
    finished.lazySet(finished.get() + 1);
  }

  /** Admits no more, and runs {@code last} after all that was admitted. False if closed before. */
  synchronized boolean close(Runnable last) {
    if (closed) {
      return false;
    }
    closed = true;
    queued.add(last);
    thread.execute(this::drain);
    return true;
  }

  private void drain() {
    List<Runnable> taken;
    synchronized (this) {
      if (queued.isEmpty()) {
        watched = false;
        return;
      }
      taken = queued;
      queued = new ArrayList<>(taken.size());
    }
    // The wait begins once this batch has left, so that the next need not wait a second time.
    try {
      taken.forEach(Runnable::run);
    } finally {
      thread.execute(() -> thread.schedule(batchGapNanos.getAsLong(), this::drain));
    }
  }
}
