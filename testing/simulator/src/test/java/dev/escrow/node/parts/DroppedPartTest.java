package dev.escrow.node.parts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DroppedPartTest {
  private static final String FOLDER = "parts/1/";
  private static final int FILES = 6;

  @Test
  void anEndedPartRunsNoMoreTasksAndItsFolderIsFreeOnlyOnceItsWorkIsOver() {
    var world = new World(1);
    List<Host> hosts = new ArrayList<>();
    Machine machine = world.addMachine(new NodeId(0, 0), hosts::add);
    machine.start();
    world.runFor(Duration.ofMillis(1));
    var tenancy = new Tenancy(hosts.getFirst().loop(), hosts.getFirst().disk());
    Loop loop = tenancy.loop();
    List<String> events = new ArrayList<>();

    loop.execute(
        () -> {
          loop.schedule(1_000, () -> events.add("timer"));
          loop.offload(() -> events.add("work"), () -> events.add("after the work"));
          tenancy.disk().create("file").sync(() -> events.add("after the sync"));
          tenancy.end(() -> events.add("free"));
        });
    world.runFor(Duration.ofSeconds(1));

    assertThat(events).containsExactly("work", "free");
  }

  @Test
  void wheneverPowerFailsAFolderIsWholeOrEmptyOrMarked() {
    int marked = 0;
    for (int seed = 0; seed < 200; seed++) {
      var world = new World(seed);
      List<Host> hosts = new ArrayList<>();
      Machine machine = world.addMachine(new NodeId(0, 0), hosts::add);
      machine.start();
      world.runFor(Duration.ofMillis(1));
      machine.execute(() -> fill(hosts.getFirst().disk()));
      world.runFor(Duration.ofSeconds(1));
      machine.disk().slowDown(1_000_000);

      machine.execute(() -> new PartFolder(hosts.getFirst(), FOLDER).delete(() -> {}));
      world.runFor(Duration.ofNanos(seed * 40_000L));
      machine.losePower();
      machine.start();
      world.runFor(Duration.ofMillis(100));

      var folder = new PartFolder(hosts.getLast(), FOLDER);
      if (folder.isHalfDeleted()) {
        marked++;
        machine.execute(() -> folder.delete(() -> {}));
        world.runFor(Duration.ofSeconds(1));
        assertThat(folder.isEmpty()).isTrue();
      } else {
        assertThat(machine.disk().list(FOLDER).size()).isIn(0, FILES);
      }
    }
    assertThat(marked).isPositive();
  }

  private static void fill(Disk disk) {
    IntStream.range(0, FILES).forEach(file -> disk.create(FOLDER + file).close());
    disk.syncNames(() -> {});
  }
}
