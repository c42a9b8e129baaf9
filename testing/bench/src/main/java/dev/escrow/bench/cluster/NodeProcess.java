package dev.escrow.bench.cluster;

import dev.escrow.host.NodeId;
import dev.escrow.local.Endpoint;
import dev.escrow.local.Folders;
import dev.escrow.local.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node as its own JVM, and what can be done to it from outside. Its folder holds its {@code
 * cluster.json}, its {@code data}, its {@code runtime} and its {@code node.log}.
 */
public final class NodeProcess {
  private static final Duration FREEZE_LIMIT = Duration.ofSeconds(5);

  private final NodeId id;
  private final Endpoint endpoint;
  private final Path folder;
  private final Launcher launcher;
  private final Reaper reaper;
  private final @Nullable Shim shim;
  private @Nullable Process process;
  private Path release = Launcher.HOME;
  private boolean hasLived;
  private boolean paused;
  private boolean powerless;
  private int earlierCrashes;
  private Duration earlierCpu = Duration.ZERO;

  NodeProcess(
      NodeId id,
      Endpoint endpoint,
      Path folder,
      Launcher launcher,
      Reaper reaper,
      @Nullable Shim shim) {
    this.id = id;
    this.endpoint = endpoint;
    this.folder = folder;
    this.reaper = reaper;
    this.shim = shim;
    this.launcher = launcher;
  }

  public NodeId id() {
    return id;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  public Path config() {
    return folder.resolve("cluster.json");
  }

  public Path data() {
    return folder.resolve("data");
  }

  /** It stands for the machine's memory, so only {@link #cutPower} empties it. */
  private Path runtime() {
    return MachineMemory.of(folder);
  }

  public Path log() {
    return folder.resolve("node.log");
  }

  public synchronized boolean isRunning() {
    return process != null && process.isAlive() && !paused && !powerless;
  }

  /** Whether it has ended without having been told to. */
  public synchronized boolean hasCrashed() {
    return process != null && !process.isAlive() && !powerless;
  }

  /** How many of its lives have ended so. */
  public synchronized int crashes() {
    return earlierCrashes + (hasCrashed() ? 1 : 0);
  }

  /** Starts it afresh, killing it first if need be. It does not wait until the node is ready. */
  public synchronized void restart() {
    kill();
    ProcessBuilder command =
        launcher
            .node(release, config(), endpoint.name(), data(), runtime(), /* first= */ !hasLived)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log().toFile()));
    if (shim != null) {
      command.environment().putAll(shim.environment());
    }
    hasLived = true;
    try {
      process = reaper.start(command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has its later lives run the build in that checkout or unpacked package. */
  public synchronized void install(Path home) {
    release = home;
  }

  public synchronized void kill() {
    if (process != null) {
      if (powerless) {
        awaitFrozen(process);
      }
      earlierCrashes = crashes();
      earlierCpu = cpu();
      process.destroyForcibly().onExit().join();
    }
    if (powerless || !hasLived) {
      emptyRuntime();
    }
    process = null;
    paused = false;
    powerless = false;
  }

  /** Asks it to stop, with SIGTERM, and returns once it has. */
  public synchronized void stop() {
    if (process != null) {
      process.destroy();
      process.onExit().join();
      process = null;
    }
  }

  /** Returns once it stands still. */
  public synchronized void pause() {
    if (!powerless && process != null && signal("STOP")) {
      paused = true;
      awaitFrozen(process);
    }
  }

  public synchronized void resume() {
    if (paused) {
      signal("CONT");
      paused = false;
    }
  }

  /** Drops its unsynced writes and leaves its connections hanging, until it is restarted. */
  public synchronized void cutPower() {
    shim();
    powerless = signal("PWR");
    resume();
  }

  /** Makes its wall clock wrong by this much, across restarts too. */
  public void setClockOffset(Duration offset) {
    shim().setClockOffset(offset);
  }

  /** Makes each sync take this much longer, across restarts too. */
  public void setSyncDelay(Duration delay) {
    shim().setSyncDelay(delay);
  }

  /** Kills it and takes its data away. */
  public synchronized void emptyDisk() throws IOException {
    kill();
    Folders.delete(data());
  }

  /**
   * Keeps its disk as it is at one instant. Most is copied while it runs, and what changed
   * meanwhile while it is frozen. Returns how long that was.
   */
  public Duration copyDisk(String copyName) throws IOException {
    var mirror = new Mirror(data(), folder.resolve(copyName));
    mirror.update();
    synchronized (this) {
      long startNanos = System.nanoTime();
      boolean wasRunning = isRunning();
      pause();
      try {
        if (process != null) {
          awaitFrozen(process);
        }
        mirror.update();
      } finally {
        if (wasRunning) {
          resume();
        }
      }
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  /** Kills it and takes its disk back to a copy, which is used up. */
  public synchronized void restoreDisk(String copyName) throws IOException {
    emptyDisk();
    Files.move(folder.resolve(copyName), data());
  }

  /** Of its present life, or -1. */
  public synchronized long pid() {
    return process == null ? -1 : process.pid();
  }

  /** The processor time of all its lives so far. */
  public synchronized Duration cpu() {
    return process == null
        ? earlierCpu
        : earlierCpu.plus(process.info().totalCpuDuration().orElse(Duration.ZERO));
  }

  private void emptyRuntime() {
    try {
      Folders.delete(runtime());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Shim shim() {
    if (shim == null) {
      throw new IllegalStateException("this fault needs Linux, a C compiler and DEEP_FAULTS");
    }
    return shim;
  }

  private boolean signal(String name) {
    return process != null && process.isAlive() && succeeds("kill -" + name + " " + process.pid());
  }

  /** A signal takes effect a little after it is sent. */
  private static void awaitFrozen(Process process) {
    long limitNanos = System.nanoTime() + FREEZE_LIMIT.toNanos();
    String isFrozen =
        "grep -qs '^State:.T' /proc/%1$d/status || ps -o stat= -p %1$d | grep -q T"
            .formatted(process.pid());
    while (process.isAlive() && !succeeds(isFrozen)) {
      if (System.nanoTime() - limitNanos > 0) {
        throw new IllegalStateException("process " + process.pid() + " did not freeze");
      }
    }
  }

  private static boolean succeeds(String script) {
    try {
      var shell = new ProcessBuilder("sh", "-c", script).redirectError(Redirect.DISCARD);
      return shell.start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
