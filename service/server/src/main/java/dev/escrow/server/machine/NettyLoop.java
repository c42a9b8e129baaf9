package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.escrow.host.Loop;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A node's loop, which is also the thread that reads and writes its peers' sockets: a message goes
 * from the wire to the log and back with no hand-off.
 *
 * <p>Tasks have a queue of their own, because Netty would run a chain of them for a whole second
 * before it looked at the sockets again.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every task reports its own failure.
public final class NettyLoop implements Loop, AutoCloseable {
  private static final long TURN_NANOS = 1_000_000;
  private static final int PROCESSORS = Runtime.getRuntime().availableProcessors();

  /** One each for the loop, a door and the syncs, and one to spare. */
  private static final int AMPLE_PROCESSORS = 4;

  /**
   * A second processor takes the network, the doors and the compiler off the loop's, and so leaves
   * about four times as much for a duty. See journal/whole-customer.md.
   */
  private static final int SPEED_UP = PROCESSORS > 1 ? 4 : 1;

  /**
   * Long work comes in steps, each begun when the last is done. With one core they would take half
   * of it, and callers would queue for as long as that lasted, so a rest follows each.
   */
  private static final int REST_PER_WORK = PROCESSORS > 1 ? 0 : 3;

  /** An SSD needs this many reads in flight to reach its rate. */
  private static final int READERS = 32;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final EventLoop thread = Sockets.threads("loop", 1).next();
  private final ThreadFactory workerThreads =
      Thread.ofPlatform().name("work-", 0).daemon().factory();
  private final ExecutorService workers =
      Executors.newFixedThreadPool(2, work -> workerThreads.newThread(BackgroundPriority.of(work)));

  /** This pool starts threads only as it needs them, and wakes the one that worked last. */
  private final ExecutorService readers = Executors.newWorkStealingPool(READERS);

  private final IdleProcessors idle = new IdleProcessors(PROCESSORS, readers);
  private final MachineSpeed speed =
      new MachineSpeed(
          readers, new MachineSpeed.Compression(), StolenTime::read, System.nanoTime());
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean turnComing = new AtomicBoolean();
  private final Consumer<Throwable> onFailure;
  private volatile boolean stopped;

  /** No task runs after the one whose failure is reported. */
  public NettyLoop(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  public EventLoop thread() {
    return thread;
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
  public RandomGenerator random() {
    return random;
  }

  @Override
  public boolean hasSpareProcessors() {
    return PROCESSORS >= AMPLE_PROCESSORS;
  }

  @Override
  public int referenceNanos() {
    return speed.referenceNanos(nanos()) / SPEED_UP;
  }

  @Override
  public long processorNanos() {
    return SYSTEM.getProcessCpuTime();
  }

  @Override
  public double idleProcessors() {
    return idle.get(nanos());
  }

  @Override
  public double stolenProcessors() {
    return PROCESSORS * speed.stolenShare(nanos());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    requestTurn();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    thread.schedule(() -> runNow(task), delayNanos, NANOSECONDS);
  }

  @Override
  public void offload(Runnable work, Runnable then) {
    workers.execute(
        () -> {
          try {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            work.run();
            long restNanos = REST_PER_WORK * (THREADS.getCurrentThreadCpuTime() - startNanos);
            execute(restNanos < TURN_NANOS ? then : () -> schedule(restNanos, then));
          } catch (Throwable failure) {
            execute(() -> fail(failure));
          }
        });
  }

  @Override
  public void offloadReads(Runnable work, Runnable then) {
    readers.execute(
        () -> {
          try {
            work.run();
            execute(then);
          } catch (Throwable failure) {
            execute(() -> fail(failure));
          }
        });
  }

  /** Runs the task on the loop and waits for its result. For other threads, while starting up. */
  public <T> T call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::execute).join();
  }

  /** For socket handlers, which are on the loop already, and whose failures Netty would swallow. */
  public void runNow(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  /** On any thread. */
  public void fail(Throwable failure) {
    stopped = true;
    onFailure.accept(failure);
  }

  private void requestTurn() {
    if (!turnComing.get() && turnComing.compareAndSet(false, true)) {
      try {
        thread.execute(this::turn);
      } catch (RejectedExecutionException e) {
        // The loop is closed.
      }
    }
  }

  private void turn() {
    long end = nanos() + TURN_NANOS;
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      runNow(task);
      if (nanos() - end > 0) {
        thread.schedule(this::turn, 0, NANOSECONDS); // Timers come after the sockets.
        return;
      }
    }
    turnComing.set(false);
    if (!tasks.isEmpty()) {
      requestTurn();
    }
  }

  /** Drops the waiting tasks and closes the loop's sockets. */
  @Override
  public void close() {
    stopped = true;
    thread.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
    workers.shutdown();
    readers.shutdown();
  }
}
