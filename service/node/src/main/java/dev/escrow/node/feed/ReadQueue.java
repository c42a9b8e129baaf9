package dev.escrow.node.feed;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.node.pace.BackgroundShare;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Gives readers turns at one background thread. The other stays free for the store, whose writes
 * must keep up with the redemptions.
 */
final class ReadQueue {
  /** A turn that took longer than this was not working all the time. */
  private static final long LONGEST_REST_NANOS = Millis.toNanos(100);

  /** Runs on the loop at the start of a turn, and returns the work that is to be done off it. */
  interface Job {
    Work prepare();
  }

  /** Runs off the loop, and returns what is to follow on it. */
  interface Work {
    Runnable run();
  }

  private final Loop loop;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  ReadQueue(Loop loop) {
    this.loop = loop;
  }

  /** What follows the last turn of a read. */
  static void end() {}

  void add(Job job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      runFirst();
    }
  }

  /**
   * A turn that had to wait, for its thread or for the loop, is followed by a rest as long as its
   * work. So readers get at most half a core of a node that is behind.
   */
  private void runFirst() {
    Work work = jobs.getFirst().prepare();
    var sequel = new AtomicReference<Runnable>();
    var workedNanos = new AtomicLong();
    long offeredNanos = loop.nanos();
    loop.offload(
        () -> {
          long begunNanos = loop.nanos();
          sequel.set(work.run());
          workedNanos.set(loop.nanos() - begunNanos);
        },
        () -> {
          long waitedNanos = loop.nanos() - offeredNanos - workedNanos.get();
          requireNonNull(sequel.get()).run();
          long restNanos = waitedNanos > BackgroundShare.TOLERATED_NANOS ? workedNanos.get() : 0;
          loop.schedule(Math.min(restNanos, LONGEST_REST_NANOS), this::endTurn);
        });
  }

  private void endTurn() {
    jobs.removeFirst();
    if (!jobs.isEmpty()) {
      runFirst();
    }
  }
}
