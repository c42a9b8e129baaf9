package dev.escrow.workload.faults;

import dev.escrow.workload.model.Fault;
import java.util.ArrayList;
import java.util.List;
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
  private final List<Fault.OnNodes> inForce = new ArrayList<>();
  private Life life = Life.RUNNING;
  private boolean paused;
  private long restartedNanos;
  private Fault.Disk disk = Fault.Disk.INTACT;
  private int diskCopy;

  NodeFaults(NodeRef node, Injector injector) {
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
        injector.stop(node, stop.powerLoss());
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
      injector.restart(node, disk, diskCopy);
      life = Life.STARTING;
      restartedNanos = nowNanos;
      disk = Fault.Disk.INTACT;
    }
  }

  /** Asks after a restarted node, and tells whether it is still starting. */
  boolean pollStarting() {
    if (life == Life.STARTING && injector.isReady(node)) {
      life = Life.RUNNING;
    }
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
    return has(Fault.SlowDisk.class) ? Health.SLOW : Health.WELL;
  }

  private void adjust(Fault.OnNodes changed) {
    switch (changed) {
      case Fault.Pause pause -> {
        if (life != Life.STOPPED && paused != has(Fault.Pause.class)) {
          paused = !paused;
          injector.setPaused(node, paused);
        }
      }
      case Fault.SlowDisk slowDisk -> {
        double delayMs = all(Fault.SlowDisk.class).mapToDouble(Fault.SlowDisk::delayMs).sum();
        injector.setSyncDelay(node, Math.round(delayMs * 1e6));
      }
      case Fault.Clock clock ->
          injector.setClockOffset(
              node, all(Fault.Clock.class).mapToLong(Fault.Clock::offsetMs).sum());
      case Fault.Stop stop -> {}
      case Fault.Unplug unplug -> {}
    }
  }

  private boolean has(Class<? extends Fault.OnNodes> kind) {
    return !inForce.isEmpty() && all(kind).findAny().isPresent();
  }

  private <F extends Fault.OnNodes> Stream<F> all(Class<F> kind) {
    return inForce.stream().filter(kind::isInstance).map(kind::cast);
  }
}
