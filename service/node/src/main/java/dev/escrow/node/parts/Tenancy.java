package dev.escrow.node.parts;

import dev.escrow.host.Disk;
import dev.escrow.host.Loop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One part's use of a loop and a folder, which can be ended while the process goes on. To the part
 * that is a crash: none of its tasks runs again. So a node needs no code for stopping.
 */
public final class Tenancy {
  private final Loop loop;
  private final Disk disk;
  private final Set<OpenFile> files = ConcurrentHashMap.newKeySet();

  /** Work and syncs that other threads have yet to finish. */
  private final AtomicInteger underWay = new AtomicInteger();

  // On the loop.
  private boolean hasEnded;
  private @Nullable Runnable onQuiet;

  public Tenancy(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  public Loop loop() {
    return new OwnLoop();
  }

  public Disk disk() {
    return new OwnDisk();
  }

  /** On the loop. The task runs there once no thread uses the folder, and its files are closed. */
  public void end(Runnable done) {
    hasEnded = true;
    onQuiet = done;
    closeIfQuiet();
  }

  private void closeIfQuiet() {
    Runnable done = onQuiet;
    if (done != null && underWay.get() == 0) {
      onQuiet = null;
      List.copyOf(files).forEach(OpenFile::close);
      done.run();
    }
  }

  private Runnable unlessEnded(Runnable task) {
    return () -> {
      if (!hasEnded) {
        task.run();
      }
    };
  }

  private Runnable afterWork(Runnable then) {
    underWay.incrementAndGet();
    return () -> {
      underWay.decrementAndGet();
      if (hasEnded) {
        closeIfQuiet();
      } else {
        then.run();
      }
    };
  }

  private final class OwnLoop implements Loop {
    @Override
    public long nanos() {
      return loop.nanos();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }

    @Override
    public boolean hasSpareProcessors() {
      return loop.hasSpareProcessors();
    }

    @Override
    public double idleProcessors() {
      return loop.idleProcessors();
    }

    @Override
    public double stolenProcessors() {
      return loop.stolenProcessors();
    }

    @Override
    public int referenceNanos() {
      return loop.referenceNanos();
    }

    @Override
    public long processorNanos() {
      return loop.processorNanos();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(unlessEnded(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      loop.schedule(delayNanos, unlessEnded(task));
    }

    @Override
    public void offload(Runnable work, Runnable then) {
      loop.offload(work, afterWork(then));
    }

    @Override
    public void offloadReads(Runnable work, Runnable then) {
      loop.offloadReads(work, afterWork(then));
    }
  }

  private final class OwnDisk implements Disk {
    @Override
    public File open(String path) {
      return new OpenFile(disk.open(path));
    }

    @Override
    public File create(String path) {
      return new OpenFile(disk.create(path));
    }

    @Override
    public List<String> list(String prefix) {
      return disk.list(prefix);
    }

    @Override
    public boolean exists(String path) {
      return disk.exists(path);
    }

    @Override
    public void delete(String path) {
      disk.delete(path);
    }

    @Override
    public void rename(String from, String to) {
      disk.rename(from, to);
    }

    @Override
    public void link(String existing, String path) {
      disk.link(existing, path);
    }

    @Override
    public void syncNames(Runnable done) {
      disk.syncNames(afterWork(done));
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }

    @Override
    public long totalBytes() {
      return disk.totalBytes();
    }
  }

  private final class OpenFile implements Disk.File {
    private final Disk.File file;

    OpenFile(Disk.File file) {
      this.file = file;
      files.add(this);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(long position, ByteBuffer into) {
      file.read(position, into);
    }

    @Override
    public void write(long position, ByteBuffer from) {
      file.write(position, from);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync(Runnable done) {
      file.sync(afterWork(done));
    }

    @Override
    public void writeBehind() {
      file.writeBehind();
    }

    @Override
    public void close() {
      files.remove(this);
      file.close();
    }
  }
}
