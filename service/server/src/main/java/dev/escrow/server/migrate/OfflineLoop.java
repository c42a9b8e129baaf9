package dev.escrow.server.migrate;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.BootMemory;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.server.machine.FileDisk;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A loop for work on a stopped node's files. Its tasks run on the caller's thread, and only while
 * the caller waits for them. The exporter uses this class too, with the old release's host.
 */
public final class OfflineLoop implements Loop {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final RandomGenerator random = new SplittableRandom();

  /** A host with the folder as its disk. It has no mark, and its network ignores every call. */
  public Host hostOn(Path folder, NodeId self) {
    var network =
        (Network)
            Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, _, _) -> null);
    return new Host(self, this, new FileDisk(folder, this), new NoMemory(), network);
  }

  /** Starts work that takes a callback, and runs tasks until that is called. */
  public void await(Consumer<Runnable> work) throws InterruptedException {
    var done = new AtomicBoolean();
    work.accept(() -> done.set(true));
    runWhile(() -> !done.get());
  }

  public void runWhile(BooleanSupplier condition) throws InterruptedException {
    while (condition.getAsBoolean()) {
      tasks.take().run();
    }
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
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
    return true;
  }

  @Override
  public long processorNanos() {
    return nanos();
  }

  @Override
  public int referenceNanos() {
    return 0;
  }

  @Override
  public double idleProcessors() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, this::execute).execute(task);
  }

  @Override
  public void offload(Runnable work, Runnable then) {
    execute(
        () -> {
          work.run();
          then.run();
        });
  }

  @Override
  public void offloadReads(Runnable work, Runnable then) {
    offload(work, then);
  }

  private static final class NoMemory implements BootMemory {
    @Override
    public byte[] read() {
      return new byte[0];
    }

    @Override
    public void write(byte[] bytes) {}
  }
}
