package dev.escrow.workload.faults;

import dev.escrow.workload.model.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** The faults in force on one node, which is back when the last of them ends. */
final class NodeFaults {
  /** How long the contract excuses a restarted node that is not ready. */
  private static final long LONGEST_START_NANOS = 30_000_000_000L;

  private enum Life {
    RUNNING,
    STOPPED,
    STARTING
  }

  private final NodeRef node;
  private final Injector injector;
  private final Queue<Runnable> injections;
  private final List<Fault.OnNodes> inForce = new ArrayList<>();
  private Life life = Life.RUNNING;
  private boolean paused;
  private long restartedNanos;
  private Fault.Disk disk = Fault.Disk.INTACT;
  private int diskCopy;

  /** What must be done to the node joins {@code injections}, for the schedule to run. */
  NodeFaults(NodeRef node, Injector injector, Queue<Runnable> injections) {
    this.injections = injections;
    this.node = node;
    this.injector = injector;
  }

  void begin(Fault.OnNodes fault, int copy) {
    inForce.add(fault);
    if (fault instanceof Fault.Stop stop) {
      if (stop.disk().compareTo(disk) > 0) {
        disk = stop.disk();
        diskCopy = copy;
      }
      if (life != Life.STOPPED || stop.powerLoss()) {
        injections.add(() -> injector.stop(node, stop.powerLoss()));
      }
      life = Life.STOPPED;
      paused = false;
    }
    adjust(fault);
  }

  void end(Fault.OnNodes fault, long nowNanos) {
    inForce.remove(fault);
    adjust(fault);
    if (life == Life.STOPPED && !has(Fault.Stop.class) && !has(Fault.Pause.class)) {
      Fault.Disk restartDisk = disk;
      int copy = diskCopy;
      injections.add(() -> injector.restart(node, restartDisk, copy));
      life = Life.STARTING;
      restartedNanos = nowNanos;
      disk = Fault.Disk.INTACT;
    }
  }

  void pollReadiness() {
    if (isStarting() && injector.isReady(node)) {
      life = Life.RUNNING;
    }
  }

  boolean isStarting() {
    return life == Life.STARTING;
  }

  /** Healthy as {@code FORMAT.md} means it, for picking nodes. */
  boolean isHealthy() {
    return life != Life.STOPPED && !paused && !has(Fault.Unplug.class);
  }

  Health health(long nowNanos) {
    if (!isHealthy()) {
      return Health.FAILED;
    }
    if (life == Life.STARTING) {
      return nowNanos - restartedNanos < LONGEST_START_NANOS ? Health.FAILED : Health.OVERDUE;
    }
    return has(Fault.SlowDisk.class) ? Health.withSlowDisk(syncDelayNanos()) : Health.WELL;
  }

  private void adjust(Fault.OnNodes changed) {
    switch (changed) {
      case Fault.Pause pause -> {
        if (life != Life.STOPPED && paused != has(Fault.Pause.class)) {
          boolean pausing = !paused;
          paused = pausing;
          injections.add(() -> injector.setPaused(node, pausing));
        }
      }
      case Fault.SlowDisk slowDisk -> {
        long delayNanos = syncDelayNanos();
        injections.add(() -> injector.setSyncDelay(node, delayNanos));
      }
      case Fault.Clock clock -> {
        long offsetMs = all(Fault.Clock.class).mapToLong(Fault.Clock::offsetMs).sum();
        injections.add(() -> injector.setClockOffset(node, offsetMs));
      }
      case Fault.Stop stop -> {}
      case Fault.Unplug unplug -> {}
    }
  }

  private long syncDelayNanos() {
    return Math.round(all(Fault.SlowDisk.class).mapToDouble(Fault.SlowDisk::delayMs).sum() * 1e6);
  }

  private boolean has(Class<? extends Fault.OnNodes> kind) {
    return !inForce.isEmpty() && all(kind).findAny().isPresent();
  }

  private <F extends Fault.OnNodes> Stream<F> all(Class<F> kind) {
    return inForce.stream().filter(kind::isInstance).map(kind::cast);
  }
}
