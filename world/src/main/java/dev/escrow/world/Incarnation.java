package dev.escrow.world;

import dev.escrow.host.Loop;
import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a machine's process. Whatever was meant for it ends with it. */
final class Incarnation implements Loop, Network {
  private static final long MAX_ORIGIN_NANOS = 1L << 55;
  private static final long MAX_OFFLOAD_STEP_NANOS = 500_000;

  private final World world;
  private final Machine machine;
  private final SplittableRandom random;
  private final SplittableRandom programRandom;
  private final long originNanos;
  private final Processor processor;
  private final @Nullable Receiver[] receivers = new Receiver[Channel.values().length];
  private final List<Task> frozen = new ArrayList<>();
  private List<NodeId> pulsed = List.of();
  private long pulseOrders;
  private boolean paused;
  private boolean ended;

  Incarnation(World world, Machine machine, SplittableRandom random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
    this.programRandom = random.split();
    this.originNanos = random.nextLong(MAX_ORIGIN_NANOS);
    this.processor = new Processor(world, world.speedRank(machine.id()));
  }

  @Override
  public long nanos() {
    return originNanos + world.nanos() + processor.taskNanos();
  }

  @Override
  public long wallMillis() {
    return machine.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return programRandom;
  }

  @Override
  public boolean hasSpareProcessors() {
    return world.hasSpareProcessors();
  }

  @Override
  public double idleProcessors() {
    return processor.idleCores();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    world.add(
        delayNanos > 0 ? Math.max(delayNanos, delayNanos + processor.taskNanos()) : 0,
        new Task() {
          @Override
          void run() {
            task.run();
          }
        });
  }

  @Override
  public void offload(Runnable work, Runnable then) {
    schedule(
        random.nextLong(MAX_OFFLOAD_STEP_NANOS),
        () -> {
          machine.disk().runInBackground(work);
          schedule(random.nextLong(MAX_OFFLOAD_STEP_NANOS), then);
        });
  }

  @Override
  public void offloadReads(Runnable work, Runnable then) {
    schedule(machine.disk().readDelayNanos(), () -> offload(work, then));
  }

  @Override
  public void send(NodeId to, Channel channel, byte[] message) {
    if (ended) return;
    if (processor.charges()) {
      int packets =
          channel.isDatagram()
              ? processor.sendDatagram(message.length)
              : processor.sendSegments(to, message.length);
      processor.onceSent(() -> world.wires().send(machine, to, channel, message, packets));
    } else {
      world.wires().send(machine, to, channel, message, 0);
    }
  }

  @Override
  public void listen(Channel channel, Receiver receiver) {
    receivers[channel.ordinal()] = receiver;
  }

  @Override
  public void pulseWhileBusy(List<NodeId> nodes) {
    pulsed = nodes;
    if (processor.charges()) pulseUnlessRenewed(++pulseOrders);
  }

  @Override
  public byte[] keySharedWith(NodeId peer) {
    int own = machine.id().site() << Byte.SIZE | machine.id().number();
    int other = peer.site() << Byte.SIZE | peer.number();
    return ByteBuffer.allocate(Long.BYTES)
        .putInt(Math.min(own, other))
        .putInt(Math.max(own, other))
        .array();
  }

  private void pulseUnlessRenewed(long order) {
    world.schedule(
        PULSE_NANOS,
        () -> {
          if (order == pulseOrders && !ended && !pulsed.isEmpty()) {
            if (!paused && !processor.isStalled()) pulse();
            pulseUnlessRenewed(order);
          }
        });
  }

  /** Another thread sends it, so it waits for no task. */
  private void pulse() {
    if (ended) return;
    for (NodeId to : pulsed) {
      world.wires().send(machine, to, Channel.PULSE, new byte[0], processor.sendDatagram(0));
    }
  }

  void overwork(long nanos) {
    pause();
    for (long atNanos = PULSE_NANOS; atNanos < nanos; atNanos += PULSE_NANOS) {
      world.schedule(atNanos, this::pulse);
    }
    world.schedule(nanos, this::resume);
  }

  void deliver(
      long delayNanos, NodeId from, Channel channel, byte[] message, BooleanSupplier lost) {
    Task task =
        new Task() {
          @Override
          void run() {
            Receiver receiver = receivers[channel.ordinal()];
            if (receiver != null && !lost.getAsBoolean()) receiver.receive(from, message);
          }
        };
    if (processor.charges()) {
      world.schedule(delayNanos, () -> processor.onceReceived(task::happen));
    } else {
      world.add(delayNanos, task);
    }
  }

  Processor processor() {
    return processor;
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  /** The backlog goes ahead of anything new, so that messages keep their order. */
  void resume() {
    paused = false;
    for (Task task : frozen) world.add(0, task);
    frozen.clear();
  }

  void end() {
    ended = true;
    processor.end();
    frozen.clear();
    Arrays.fill(receivers, null);
  }

  private abstract class Task extends Event {
    abstract void run();

    @Override
    final void happen() {
      if (processor.charges()) {
        processor.runInTurn(this::runIfAwake);
      } else {
        runIfAwake();
      }
    }

    private void runIfAwake() {
      if (ended) return;
      if (paused) {
        frozen.add(this);
        return;
      }
      try {
        run();
      } catch (RuntimeException e) {
        throw new NodeFailedException(machine.id(), world.nanos(), e);
      }
    }
  }
}
