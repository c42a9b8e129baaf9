package dev.escrow.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickerTest {
  private final List<Ticker> tickers = new ArrayList<>();

  @Test
  void aNodeThatIsSlowToWakeStillKnowsThatItsSocketsHoldOldPackets() {
    var world = new World(1);
    Machine machine = world.addMachine(new NodeId(0, 0), host -> start(host.loop()));
    machine.start();
    world.runFor(Duration.ofMillis(100));
    machine.pause();
    world.runFor(Duration.ofSeconds(2));
    machine.resume();
    world.runFor(Duration.ofMillis(1));
    machine.overwork(Millis.toNanos(33));
    world.runFor(Duration.ofMillis(32));

    assertThat(tickers.getFirst().justResumed()).isTrue();
    world.runFor(Duration.ofMillis(5));
    assertThat(tickers.getFirst().justResumed()).isFalse();
  }

  private void start(Loop loop) {
    tickers.add(new Ticker(loop, new Counters(), this::tick));
    tick();
  }

  private void tick() {
    tickers.getFirst().set(Timing.TICK_NANOS);
  }
}
