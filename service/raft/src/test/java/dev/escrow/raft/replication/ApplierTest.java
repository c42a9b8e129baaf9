package dev.escrow.raft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Replica;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ApplierTest {
  private final List<String> events = new ArrayList<>();
  private final Replica replica = new Replica(Members.of(Set.of(0)), _ -> events.add("applied"));

  @Test
  void smallEntriesAreAppliedAtOnce() {
    withThreeEntries(100, applier -> applier.applySome(replica.lastIndex()));
    assertThat(events).containsExactly("applied", "applied", "applied");
  }

  @Test
  void aLargeEntryEndsTheTurnHoweverOftenItIsAsked() {
    withThreeEntries(
        Applier.LARGE_BYTES,
        applier -> {
          applier.applySome(replica.lastIndex());
          applier.applySome(replica.lastIndex());
        });
    assertThat(events).containsExactly("applied", "resumed");
  }

  @Test
  void nothingIsPutOffPastTwoTicks() {
    withThreeEntries(
        Applier.LARGE_BYTES,
        applier -> {
          applier.tick(replica.lastIndex());
          applier.tick(replica.lastIndex());
          applier.applySome(replica.lastIndex());
        });
    assertThat(events).containsExactly("applied", "applied", "applied");
  }

  private void withThreeEntries(int bytes, Consumer<Applier> story) {
    for (int i = 0; i < 3; i++) {
      replica.append(new Entry(1, replica.lastIndex() + 1, new Content.Data(new byte[bytes])));
    }
    World world = new World(1);
    world
        .addMachine(
            new NodeId(0, 0),
            host -> story.accept(new Applier(host.loop(), replica, () -> events.add("resumed"))))
        .start();
    world.runFor(Duration.ofSeconds(1));
  }
}
