package dev.escrow.client;

import dev.escrow.client.core.Timers;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The thread that runs a client's core and its callbacks. It drops tasks once stopped. */
final class ClientThread implements Timers, Executor {
  private final ScheduledThreadPoolExecutor executor;
  private volatile @Nullable Thread owner;

  ClientThread(String name) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            work -> {
              var thread = new Thread(work, name);
              thread.setDaemon(true);
              return thread;
            });
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executor.execute(() -> owner = Thread.currentThread());
  }

  /** Reports a failure as an uncaught exception would be, but keeps the thread. */
  static void report(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var unused = offer(delayNanos, task);
  }

  /**
   * Once this thread has stopped, the caller runs the task. gRPC frees its buffers in such tasks.
   */
  void executeEvenIfStopped(Runnable task) {
    if (!offer(0, task)) {
      run(task);
    }
  }

  private boolean offer(long delayNanos, Runnable task) {
    try {
      var unused = executor.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  boolean isCurrent() {
    return Thread.currentThread().equals(owner);
  }

  void stop() {
    executor.shutdown();
  }

  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      report(failure);
    }
  }
}
