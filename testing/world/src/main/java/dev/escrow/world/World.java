package dev.escrow.world;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Machines, their disks and the wires between them, in one thread and in virtual time. The same
 * seed and the same calls give the same run. Only waiting takes time, unless the machines are given
 * {@link Hardware} that charges for packets and work.
 *
 * <pre>{@code
 * var world = new World(7);
 * Machine machine = world.addMachine(new NodeId(0, 0), host -> new Service(host).start());
 * machine.start();
 * world.runFor(Duration.ofSeconds(1));
 * machine.losePower();
 * machine.start();
 * }</pre>
 */
public final class World {
  /** What a right wall clock shows when the world begins. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private final EventQueue queue = new EventQueue();
  private final long seed;
  private final SplittableRandom random;
  private final Wires wires;
  private long nowNanos;
  private long events;
  private long trace;
  private int weight = 1;
  private boolean spareProcessors;
  private Hardware hardware = Hardware.INSTANT;

  public World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    wires = new Wires(this, random.split());
  }

  /** Adds a machine that is switched off. Each of its starts calls {@code boot} on a new loop. */
  public Machine addMachine(NodeId id, Consumer<Host> boot) {
    return wires.connect(index -> new Machine(this, id, index, random.split(), boot));
  }

  /** Every machine then says so: see {@link dev.escrow.host.Loop#hasSpareProcessors}. */
  public void giveSpareProcessors() {
    spareProcessors = true;
  }

  boolean hasSpareProcessors() {
    return spareProcessors;
  }

  /** Machines that start from now on are of this kind. */
  public void setHardware(Hardware hardware) {
    this.hardware = hardware;
  }

  /**
   * From now on machines pay for each call and each byte so many times over, so that a small load
   * stands for a large one. What is counted in calls or bytes is then out of scale.
   */
  public void setWeight(int weight) {
    this.weight = weight;
  }

  int weight() {
    return weight;
  }

  Hardware hardware() {
    return hardware;
  }

  /** A machine's place from the fastest, 0, to the slowest, 1. It is the same in all its lives. */
  double speedRank(NodeId id) {
    return new SplittableRandom(seed << 16 ^ id.site() << Byte.SIZE ^ id.number()).nextDouble();
  }

  public Wires wires() {
    return wires;
  }

  /** A new stream of chance, whose use disturbs no other. */
  public SplittableRandom splitRandom() {
    return random.split();
  }

  public long nanos() {
    return nowNanos;
  }

  /** The true time of day. */
  public long wallMillis() {
    return EPOCH_MILLIS + nowNanos / 1_000_000;
  }

  /** Runs a task that belongs to no machine, such as a client's or a fault's. */
  public void schedule(long delayNanos, Runnable task) {
    add(
        delayNanos,
        new Event() {
          @Override
          void happen() {
            task.run();
          }
        });
  }

  public void runFor(Duration duration) {
    runTo(nowNanos + duration.toNanos());
  }

  public void runTo(long nanos) {
    while (step(nanos)) {}
  }

  /** Stops at the first event after which the condition holds, and tells whether there was one. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long limitNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (!step(limitNanos)) return false;
    }
    return true;
  }

  public long events() {
    return events;
  }

  /** A digest of the time of every event and the bytes of every message so far. */
  public long trace() {
    return trace;
  }

  void add(long delayNanos, Event event) {
    queue.add(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), event);
  }

  void addToTrace(long value) {
    trace = Long.rotateLeft((trace ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  private boolean step(long limitNanos) {
    Event event = queue.poll(limitNanos);
    if (event == null) {
      nowNanos = Math.max(nowNanos, limitNanos);
      return false;
    }
    nowNanos = event.atNanos;
    events++;
    addToTrace(nowNanos);
    event.happen();
    return true;
  }
}
