package dev.escrow.world;

import dev.escrow.host.BootMemory;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's computer: a disk and a wall clock that last, and at most one process. */
public final class Machine {
  private final World world;
  private final NodeId id;
  private final int index;
  private final SplittableRandom random;
  private final Consumer<Host> boot;
  private final MemoryDisk disk;
  private @Nullable Incarnation process;
  private byte[] bootMemory = {};
  private long clockErrorMillis;

  Machine(World world, NodeId id, int index, SplittableRandom random, Consumer<Host> boot) {
    this.world = world;
    this.id = id;
    this.index = index;
    this.random = random;
    this.boot = boot;
    this.disk = new MemoryDisk(world, random.split(), this::running);
  }

  public NodeId id() {
    return id;
  }

  public MemoryDisk disk() {
    return disk;
  }

  /** The present process's. */
  public Processor processor() {
    return running().processor();
  }

  /** Starts a new process, which has booted by the time this returns. */
  public void start() {
    if (process != null) throw new IllegalStateException(id + " is running already");
    process = new Incarnation(world, this, random.split());
    boot.accept(new Host(id, process, disk, new Memory(), process));
  }

  /** Sends a message that the process did not, as someone who had stolen the machine could. */
  public void send(NodeId to, Channel channel, byte[] message) {
    world.wires().send(this, to, channel, message, 1);
  }

  /**
   * Ends the process, if any, and closes its connections. Its unsynced writes stay, but are still
   * unsynced.
   */
  public void kill() {
    if (process != null) world.wires().closeConnections(this);
    killSilently();
  }

  /** The same, but its peers learn nothing, as if it had hung until they gave it up. */
  public void killSilently() {
    if (process != null) process.end();
    process = null;
  }

  /**
   * Ends the process, clears the boot memory, and lets chance decide the fate of all that is
   * unsynced.
   */
  public void losePower() {
    killSilently();
    bootMemory = new byte[0];
    disk.losePower();
  }

  /** Freezes the process. Its messages and timers wait for it, and its clocks run on. */
  public void pause() {
    if (process != null) process.pause();
  }

  public void resume() {
    if (process != null) process.resume();
  }

  /**
   * Ends a pause of so long, in which the monotonic clock stood still as in a suspended machine.
   */
  public void resumeUnaware(long pauseNanos) {
    running().setBack(pauseNanos);
    resume();
  }

  /** Has one task hold the loop for so long. Unlike in a pause, the process has a pulse. */
  public void overwork(long nanos) {
    running().overwork(nanos);
  }

  /** Has the present task wait so long for the kernel. It has a pulse, but uses no processor. */
  public void block(long nanos) {
    running().block(nanos);
  }

  /** Whether there is a process, paused or not. */
  public boolean isUp() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Runs the task on the present process's loop, if it lives that long. */
  public void execute(Runnable task) {
    if (process != null) process.execute(task);
  }

  public void stepClock(long millis) {
    clockErrorMillis += millis;
  }

  long wallMillis() {
    return world.wallMillis() + clockErrorMillis;
  }

  int index() {
    return index;
  }

  @Nullable Incarnation process() {
    return process;
  }

  private Incarnation running() {
    if (process == null) throw new IllegalStateException(id + " is not running");
    return process;
  }

  private final class Memory implements BootMemory {
    @Override
    public byte[] read() {
      return bootMemory.clone();
    }

    @Override
    public void write(byte[] bytes) {
      bootMemory = bytes.clone();
    }
  }
}
