package dev.escrow.client;

import dev.escrow.api.Code;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.v1.FeedGrpc;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feed on a connection of its own, so that no redemption waits behind a page. It keeps to
 * one node, and moves to the next when that gives no answer. Thread-safe.
 */
final class FeedCalls {
  /** A full page of the longest accounts and IDs takes a little over 4 MiB. */
  private static final int MAX_PAGE_BYTES = 8 << 20;

  /** A node that has lost its leader says so after two seconds. */
  private static final long ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A node that is recommended may be down, and the list of addresses may be in another order. */
  private static final long MOVE_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final GrpcConnector connector;
  private final NodeAddresses addresses;
  private int node;
  private @Nullable ManagedChannel channel;
  private boolean isClosed;
  private long movedNanos = System.nanoTime() - MOVE_EVERY_NANOS;

  FeedCalls(GrpcConnector connector, NodeAddresses addresses, int firstNode) {
    this.connector = connector;
    this.addresses = addresses;
    node = firstNode;
  }

  /** One attempt, in which the node may be asked to wait for so long. */
  interface Read<T> {
    T from(FeedGrpc.FeedBlockingStub stub, int waitSeconds);
  }

  /**
   * Blocks until there is an answer, the time is up or the thread is interrupted.
   *
   * @param waitSeconds how long nodes may be asked to wait in all, which does not count against the
   *     timeout. An attempt that fails uses up as much of it as it took
   */
  FeedReply call(Read<FeedReply> read, long timeoutNanos, int waitSeconds) {
    return call(read, failure -> failure, timeoutNanos, waitSeconds);
  }

  <T> T call(
      Read<T> read, Function<FeedReply.Failure, T> failed, long timeoutNanos, int waitSeconds) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    long unusedWaitNanos = TimeUnit.SECONDS.toNanos(waitSeconds);
    boolean maySeekSecondOpinion = true;
    for (ManagedChannel used; (used = channel()) != null; ) {
      long startNanos = System.nanoTime();
      long attemptNanos = Math.min(ATTEMPT_NANOS, deadlineNanos - startNanos) + unusedWaitNanos;
      try {
        return read.from(
            FeedGrpc.newBlockingStub(used)
                .withDeadlineAfter(attemptNanos, TimeUnit.NANOSECONDS)
                .withInterceptors(connector.authorization())
                .withMaxInboundMessageSize(MAX_PAGE_BYTES),
            (int) TimeUnit.NANOSECONDS.toSeconds(unusedWaitNanos));
      } catch (StatusRuntimeException error) {
        FeedReply.Failure failure = FeedMessages.toFailure(error);
        Code code = failure.problem().code();
        // That node's clock may be wrong, or its keys old.
        boolean isDoubtful = code == Code.UNAUTHENTICATED && maySeekSecondOpinion;
        maySeekSecondOpinion &= !isDoubtful;
        if (code == Code.UNAUTHENTICATED) {
          leave(used);
        }
        if (!(code.unresolved() || isDoubtful)
            || error.getStatus().getCode() == Status.Code.UNIMPLEMENTED
            || Thread.currentThread().isInterrupted()) {
          return failed.apply(failure);
        }
        leave(used);
        long waitedNanos = Math.min(unusedWaitNanos, System.nanoTime() - startNanos);
        unusedWaitNanos -= waitedNanos;
        deadlineNanos += waitedNanos;
        if (deadlineNanos - System.nanoTime() <= 2 * PAUSE_NANOS) {
          return failed.apply(failure);
        }
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
    return failed.apply(new FeedReply.Failure(Code.UNAVAILABLE, "the client was closed"));
  }

  private synchronized @Nullable ManagedChannel channel() {
    if (!isClosed && (channel == null || channel.isShutdown())) {
      channel = connector.channelTo(node);
      endWithItsConnection(channel, ConnectivityState.IDLE);
    }
    return channel;
  }

  /** A channel that reconnects resumes its TLS session, and so would trust a revoked node. */
  private static void endWithItsConnection(ManagedChannel watched, ConnectivityState last) {
    watched.notifyWhenStateChanged(
        last,
        () -> {
          ConnectivityState now = watched.getState(false);
          if (last == ConnectivityState.READY || now == ConnectivityState.IDLE) {
            watched.shutdown();
          } else if (now != ConnectivityState.SHUTDOWN) {
            endWithItsConnection(watched, now);
          }
        });
  }

  private synchronized void leave(ManagedChannel failed) {
    if (failed.equals(channel)) {
      failed.shutdown();
      channel = null;
      node = (node + 1) % addresses.count();
    }
  }

  /** Sends the next calls to one of these nodes, which need not pass them on. */
  synchronized void prefer(List<Integer> numbers) {
    List<Integer> listed =
        numbers.stream().filter(it -> it >= 0 && it < addresses.count()).toList();
    if (channel != null
        && !listed.isEmpty()
        && System.nanoTime() - movedNanos >= MOVE_EVERY_NANOS) {
      movedNanos = System.nanoTime();
      channel.shutdown();
      channel = null;
      node = listed.get(ThreadLocalRandom.current().nextInt(listed.size()));
    }
  }

  synchronized void close() {
    isClosed = true;
    if (channel != null) {
      channel.shutdownNow();
      channel = null;
    }
  }
}
