package dev.escrow.world;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
  private static final NodeId EAST = new NodeId(0, 0);
  private static final NodeId WEST = new NodeId(1, 0);

  private final World world = new World(1);
  private final Map<NodeId, Host> hosts = new HashMap<>();
  private final List<Integer> received = new ArrayList<>();
  private final Machine east = start(EAST);
  private final Machine west = start(WEST);

  @Test
  void eventsHappenInOrderOfTimeHoweverFarAhead() {
    var random = world.splitRandom();
    var lateness = new ArrayList<Long>();
    var times = new ArrayList<Long>();
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 200; i++) {
        long delayNanos = random.nextLong(1L << random.nextInt(34));
        long dueNanos = world.nanos() + delayNanos;
        world.schedule(
            delayNanos,
            () -> {
              times.add(world.nanos());
              lateness.add(world.nanos() - dueNanos);
            });
      }
      world.runFor(ofMillis(random.nextInt(900)));
    }
    world.runFor(ofSeconds(10));
    assertThat(times).hasSize(20_000).isSorted();
    assertThat(lateness).containsOnly(0L);
  }

  @Test
  void messagesWaitWhileTheirMachinePaysForEarlierPackets() {
    world.setHardware(Hardware.withPacketCost(ofMillis(1)));
    restartBoth();
    Host sender = Objects.requireNonNull(hosts.get(EAST));
    IntStream.range(0, 50).forEach(_ -> sender.network().send(WEST, Channel.BEACON, new byte[0]));
    IntStream.range(0, 100).forEach(this::sendWest);
    world.runFor(ofMillis(70));
    assertThat(received).isEmpty();
    world.runFor(ofMillis(4));
    assertThat(received).as("messages that share a packet").hasSize(100).isSorted();
  }

  @Test
  void aReceiverThatDoesNotAnswerCostsBothEndsAcknowledgements() {
    world.setHardware(Hardware.withPacketCost(Duration.ofNanos(1_000)));
    restartBoth();
    world.runFor(ofSeconds(1));
    for (int message = 0; message < 100; message++) {
      east.execute(() -> sendWest(0));
      world.runFor(ofMillis(50));
    }
    assertThat(east.processor().takeUsage().packets()).isBetween(199L, 200L);
    assertThat(west.processor().takeUsage().packets()).isBetween(199L, 200L);
  }

  @Test
  void workShowsOnTheLoopsClockAndHoldsUpItsNextTask() {
    world.setHardware(new Hardware(true, 0, 0, 0, 0, 2, 1, 0));
    restartBoth();
    var loop = Objects.requireNonNull(hosts.get(EAST)).loop();
    long startNanos = loop.nanos();
    List<Long> times = new ArrayList<>();
    loop.execute(
        () -> {
          east.processor().workOffLoop(Activity.CALLS, 50);
          east.processor().work(Activity.APPLYING, 5);
          times.add(loop.nanos() - startNanos);
        });
    loop.execute(() -> times.add(loop.nanos() - startNanos));
    world.runFor(ofMillis(1));
    assertThat(times).containsExactly(10L, 10L);
  }

  private void restartBoth() {
    for (Machine machine : List.of(east, west)) {
      machine.kill();
      machine.start();
    }
  }

  @Test
  void heavyLossCostsAConnectionSomeMessagesButNeverTheirOrder() {
    world.wires().degrade((from, to) -> true, 0, 0.3);
    for (int message = 0; message < 100; message++) {
      sendWest(message);
      world.runFor(ofMillis(20));
    }
    world.runFor(ofSeconds(60));
    assertThat(received).hasSizeBetween(1, 99).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void messagesKeepTheirOrderThroughLightLossAndAPause() {
    world.wires().degrade((from, to) -> true, 0, 0.03);
    west.pause();
    IntStream.range(0, 100).forEach(this::sendWest);
    world.runFor(ofMillis(100));
    assertThat(received).isEmpty();
    west.resume();
    world.runFor(ofSeconds(60));
    assertThat(received).hasSize(100).isSorted();
  }

  @Test
  void aCutStopsOnlyItsOwnDirectionAndOnlyUntilHealed() {
    var cut = world.wires().cut((from, to) -> from.equals(EAST));
    sendWest(1);
    host(WEST).network().send(EAST, Channel.SITES, new byte[] {2});
    world.runFor(ofSeconds(1));
    assertThat(received).containsExactly(2);
    cut.heal();
    sendWest(3);
    world.runFor(ofSeconds(1));
    assertThat(received).contains(3);
  }

  @Test
  void aLostPacketIsNotSentAgainAcrossACut() {
    world.wires().degrade((from, to) -> true, ofMillis(500).toNanos(), 0.05);
    IntStream.range(0, 100).forEach(this::sendWest);
    world.wires().cut((from, to) -> true);
    world.runFor(ofMillis(600));
    List<Integer> aheadOfTheFirstLoss = List.copyOf(received);
    world.runFor(ofSeconds(60));
    assertThat(aheadOfTheFirstLoss).hasSizeBetween(1, 99);
    assertThat(received).isEqualTo(aheadOfTheFirstLoss);
  }

  @Test
  void nothingMeantForAProcessReachesItsSuccessor() {
    sendWest(1);
    host(WEST).loop().schedule(5, () -> received.add(2));
    west.kill();
    west.start();
    world.runFor(ofSeconds(1));
    assertThat(received).isEmpty();
  }

  @Test
  void bytesAreCountedWithTheirFraming() {
    sendWest(1);
    assertThat(world.wires().bytesSent(0, 1)).isEqualTo(1 + 10 + 22 + 52);
  }

  @Test
  void aTaskThatThrowsFailsTheRun() {
    east.execute(() -> Integer.parseInt("broken"));
    assertThatThrownBy(() -> world.runFor(ofSeconds(1))).isInstanceOf(NodeFailedException.class);
  }

  private void sendWest(int value) {
    host(EAST).network().send(WEST, Channel.SITES, new byte[] {(byte) value});
  }

  private Host host(NodeId id) {
    return Objects.requireNonNull(hosts.get(id));
  }

  private Machine start(NodeId id) {
    Machine machine =
        world.addMachine(
            id,
            host -> {
              hosts.put(id, host);
              host.network()
                  .listen(Channel.SITES, (from, message) -> received.add((int) message[0]));
            });
    machine.start();
    return machine;
  }
}
