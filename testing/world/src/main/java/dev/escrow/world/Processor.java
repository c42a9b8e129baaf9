package dev.escrow.world;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The cores of one process, which spend time as its {@link Hardware} says. The loop runs its tasks
 * in order on one core. Packets, doors and syncs use the second core, or else go ahead of the
 * loop's next task on the only one. On {@link Hardware#INSTANT} it is never busy.
 */
public final class Processor {
  /** The network of the measured machines carries packets of up to this size. */
  private static final int PACKET_BYTES = 60_000;

  /** How long Linux waits for an answer that could carry an acknowledgement. */
  private static final long DELAYED_ACK_NANOS = 40_000_000;

  private static final long SAMPLE_NANOS = 100_000_000;

  /** How long Linux lets a thread run on a machine with one core while another waits. */
  private static final long TIME_SLICE_NANOS = 750_000;

  private static final long REFERENCE_NANOS = 100_000;

  /** A machine misjudges its speed by up to a tenth, where machines differ twofold. */
  private static final double MAX_RANK_ERROR = 0.14;

  /** Stalls follow a Pareto distribution of shape 2 from the shortest, cut off at the longest. */
  private static final long SHORTEST_STALL_NANOS = 5_000_000;

  private static final long LONGEST_STALL_NANOS = 200_000_000;

  /**
   * What the cores have done over some time.
   *
   * @param packets sent and received, TCP's acknowledgements included
   * @param busyNanos the mean over the cores
   * @param loopNanos what the loop itself took
   * @param nanosByActivity the sum over the cores
   */
  public record Usage(
      long packets, long busyNanos, long loopNanos, Map<Activity, Long> nanosByActivity) {
    public static final Usage NONE = new Usage(0, 0, 0, Map.of());
  }

  private final World world;
  private final Hardware hardware;
  private final boolean charges;
  private final double slowness;
  private final int referenceNanos;
  private final Core loopCore = new Core();
  private final Core networkCore;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private final Map<Object, Connection> connections = new HashMap<>();
  private final long[] activityNanos = new long[Activity.values().length];
  private long tasksBegun;
  private long taskNanos;
  private long stalledUntilNanos;
  private long packets;
  private long busyNanos;
  private long loopNanos;
  private long sampledNanos;
  private long busySinceSampleNanos;
  private double busyCores;
  private boolean ended;

  /**
   * @param rank the machine's place from the fastest, 0, to the slowest, 1
   */
  Processor(World world, double rank) {
    this.world = world;
    hardware = world.hardware();
    charges = !hardware.isInstant();
    slowness = StrictMath.pow(hardware.speedRatio(), rank - 0.5);
    double measuredRank =
        rank
            + new SplittableRandom(Double.doubleToLongBits(rank))
                .nextDouble(-MAX_RANK_ERROR, MAX_RANK_ERROR);
    referenceNanos =
        (int)
            (REFERENCE_NANOS
                * hardware.workFactor()
                * StrictMath.pow(hardware.speedRatio(), measuredRank - 0.5));
    networkCore = hardware.hasSecondCore() ? new Core() : loopCore;
    if (hardware.stallsPerSecond() > 0) scheduleStall(world.splitRandom());
  }

  /** Whether anything takes time. */
  public boolean charges() {
    return charges;
  }

  /** See {@link World#setWeight}. */
  public int weight() {
    return world.weight();
  }

  /** Makes the loop's present task take longer. The loop's clock shows it at once. */
  public void work(Activity activity, long nanos) {
    spendOnLoop(activity, (long) (nanos * hardware.workFactor()));
  }

  /** Charges for what another thread does, such as a door's. */
  public void workOffLoop(Activity activity, long nanos) {
    networkCore.spend(activity, (long) (nanos * hardware.workFactor()));
  }

  /**
   * Charges for work that waits until all that has been charged so far is done. It takes a time
   * slice at once, and then lets the other threads go first.
   */
  public void workInBackground(Activity activity, long nanos) {
    long sliceNanos = Math.min(nanos, TIME_SLICE_NANOS);
    world.schedule(
        backlogNanos(),
        () -> {
          workOffLoop(activity, sliceNanos);
          if (nanos > sliceNanos) {
            onceReceived(() -> runInTurn(() -> workInBackground(activity, nanos - sliceNanos)));
          }
        });
  }

  /** Charges for a message on a connection from outside the cluster, such as a client's. */
  public void receiveFrom(Object connection, int bytes) {
    receiveSegments(connection, packetsOf(bytes), bytes, () -> {});
  }

  /** Charges for a message on such a connection, and runs {@code leave} once it is paid for. */
  public void sendTo(Object connection, int bytes, Runnable leave) {
    if (charges) {
      sendSegments(connection, bytes);
      onceSent(leave);
    } else {
      leave.run();
    }
  }

  /** Runs the task once all that has arrived so far has been paid for. */
  public void onceReceived(Runnable task) {
    world.schedule(networkCore.freeNanos - world.nanos(), task);
  }

  /** The usage since this was last called. */
  public Usage takeUsage() {
    Map<Activity, Long> byActivity = new EnumMap<>(Activity.class);
    for (Activity activity : Activity.values()) {
      byActivity.put(activity, activityNanos[activity.ordinal()]);
    }
    int cores = hardware.hasSecondCore() ? 2 : 1;
    var usage = new Usage(packets, busyNanos / cores, loopNanos, byActivity);
    Arrays.fill(activityNanos, 0);
    packets = 0;
    busyNanos = 0;
    loopNanos = 0;
    return usage;
  }

  /**
   * Charges for a message on a TCP connection, and returns how many packets it adds. The server
   * flushes a connection after the tasks that are already queued, so their messages share packets.
   */
  int sendSegments(Object peer, int bytes) {
    Connection connection = connection(peer);
    if (tasksBegun > connection.flushedAfterTask) {
      connection.flushedAfterTask = tasksBegun + waiting.size();
      connection.unflushedBytes = 0;
    }
    int earlier = connection.unflushedBytes == 0 ? 0 : packetsOf(connection.unflushedBytes);
    connection.unflushedBytes += Math.max(1, bytes);
    int added = packetsOf(connection.unflushedBytes) - earlier;
    connection.sentNanos = world.nanos();
    connection.unacknowledged = 0;
    pay(added, bytes);
    return added;
  }

  /**
   * Charges for packets of a TCP connection. Like Linux, it sends a bare acknowledgement for every
   * second one that no answer follows, and for each one if it has not been answering.
   */
  void receiveSegments(Object peer, int count, int bytes, Runnable acknowledge) {
    pay(count, bytes);
    if (count == 0) return;
    Connection connection = connection(peer);
    connection.unacknowledged += count;
    boolean answering = connection.sentNanos >= connection.receivedNanos - DELAYED_ACK_NANOS;
    connection.receivedNanos = world.nanos();
    if (connection.unacknowledged > 1 || !answering) {
      connection.unacknowledged = 0;
      pay(1, 0);
      acknowledge.run();
    }
  }

  /** Charges for a datagram, and returns how many packets that is. */
  int sendDatagram(int bytes) {
    pay(1, bytes);
    return 1;
  }

  /** Charges for packets in either direction. */
  void pay(int count, int bytes) {
    packets += count;
    long bytesNanos = hardware.kilobyteNanos() * bytes * weight() / 1_000;
    networkCore.spend(Activity.PACKETS, count * hardware.packetNanos() + bytesNanos);
    long shareOfBytes = (long) (bytesNanos * slowness);
    activityNanos[Activity.PACKETS.ordinal()] -= shareOfBytes;
    activityNanos[Activity.BYTES.ordinal()] += shareOfBytes;
  }

  /** Runs {@code leave} once the task's work so far and all its packets have been paid for. */
  void onceSent(Runnable leave) {
    world.schedule(backlogNanos(), leave);
  }

  /** How long it will take to pay for all that has been charged so far. */
  long backlogNanos() {
    return Math.max(0, Math.max(loopCore.freeNanos, networkCore.freeNanos) - world.nanos());
  }

  void sync() {
    if (charges) networkCore.spend(Activity.SYNCS, hardware.syncNanos());
  }

  /** Sampled and smoothed as a real host's figure is. */
  double idleCores() {
    long spanNanos = world.nanos() - sampledNanos;
    if (spanNanos >= SAMPLE_NANOS) {
      busyCores = (busyCores + (double) busySinceSampleNanos / spanNanos) / 2;
      sampledNanos = world.nanos();
      busySinceSampleNanos = 0;
    }
    return Math.max(0, (hardware.hasSecondCore() ? 2 : 1) - busyCores);
  }

  /** See {@link dev.escrow.host.Loop#referenceNanos}. */
  public int referenceNanos() {
    return referenceNanos;
  }

  /** How long the present task has taken so far. It is zero between tasks. */
  long taskNanos() {
    return taskNanos;
  }

  boolean isStalled() {
    return stalledUntilNanos > world.nanos();
  }

  void runInTurn(Runnable task) {
    if (!waiting.isEmpty()) {
      waiting.add(task);
    } else if (loopCore.freeNanos > world.nanos()) {
      waiting.add(task);
      world.schedule(loopCore.freeNanos - world.nanos(), this::workOff);
    } else {
      if (loopCore.freeNanos < world.nanos()) spendOnLoop(Activity.WAKE_UPS, hardware.wakeNanos());
      run(task);
    }
  }

  void end() {
    ended = true;
  }

  private void workOff() {
    while (!waiting.isEmpty() && loopCore.freeNanos <= world.nanos()) run(waiting.remove());
    if (!waiting.isEmpty()) world.schedule(loopCore.freeNanos - world.nanos(), this::workOff);
  }

  private void run(Runnable task) {
    tasksBegun++;
    try {
      task.run();
    } finally {
      taskNanos = 0;
    }
  }

  private void spendOnLoop(Activity activity, long nanos) {
    long spentNanos = loopCore.spend(activity, nanos);
    taskNanos += spentNanos;
    loopNanos += spentNanos;
  }

  private void scheduleStall(SplittableRandom random) {
    world.schedule(
        (long) (random.nextExponential() * 1e9 / hardware.stallsPerSecond()),
        () -> {
          if (ended) return;
          double drawnNanos = SHORTEST_STALL_NANOS / Math.sqrt(1 - random.nextDouble());
          long nanos = Math.min((long) drawnNanos, LONGEST_STALL_NANOS);
          stalledUntilNanos = world.nanos() + nanos;
          loopCore.hold(nanos);
          if (hardware.hasSecondCore()) networkCore.hold(nanos);
          scheduleStall(random);
        });
  }

  private Connection connection(Object peer) {
    return connections.computeIfAbsent(peer, _ -> new Connection());
  }

  private int packetsOf(int bytes) {
    return Math.max(1, Math.ceilDiv(bytes, PACKET_BYTES / weight()));
  }

  private final class Core {
    long freeNanos;

    /** Returns what this machine takes for so much. */
    long spend(Activity activity, long usualNanos) {
      long nanos = (long) (usualNanos * slowness);
      hold(nanos);
      activityNanos[activity.ordinal()] += nanos;
      busyNanos += nanos;
      busySinceSampleNanos += nanos;
      return nanos;
    }

    void hold(long nanos) {
      freeNanos = Math.max(freeNanos, world.nanos()) + nanos;
    }
  }

  /** This end of a TCP connection. */
  private static final class Connection {
    long flushedAfterTask = -1;
    int unflushedBytes;
    int unacknowledged;
    long sentNanos;
    long receivedNanos;
  }
}
