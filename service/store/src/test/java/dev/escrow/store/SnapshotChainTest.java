package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.MalformedException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotChainTest {
  private static final List<byte[]> BLOCKS =
      List.of(new byte[] {1}, new byte[] {2, 2}, new byte[] {3, 3, 3});

  /** It reads no more of a checkpoint at a restore than it must. */
  private static final Store.Settings SETTINGS = new Store.Settings(64, 1 << 10, 64, 0);

  private final Rig rig = new Rig(1, SETTINGS);

  @BeforeEach
  void saveAChainOfThree() {
    rig.checkpoint("first", BLOCKS.subList(0, 1));
    saveChanges(rig, "second", BLOCKS.get(1));
    saveChanges(rig, "third", BLOCKS.get(2));
    rig.deleteFolder("first");
    rig.deleteFolder("second");
  }

  private static void saveChanges(Rig rig, String folder, byte[] block) {
    rig.store().checkpoint(folder, Rig.changesOf(List.of(block)), () -> {});
    rig.settle();
  }

  @Test
  void anotherNodeRestoresACopiedChainAndContinuesIt() {
    var peer = new Rig(2, SETTINGS);
    peer.fetch(rig, "third", "copy");
    assertThat(peer.restore("copy")).containsExactlyElementsOf(BLOCKS);

    saveChanges(peer, "own", new byte[] {4});
    peer.deleteFolder("copy");

    assertThat(peer.restore("own"))
        .hasSize(4)
        .startsWith(BLOCKS.getFirst())
        .endsWith(new byte[] {4});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRestoreRefusesAChainWithAnyFileDamaged(int file) {
    rig.disk.corrupt(rig.disk.list("third/image").get(file));

    assertThatThrownBy(() -> rig.restore("third")).isInstanceOf(MalformedException.class);
  }

  @Test
  void aFullSnapshotReplacesARottenChainWithoutStoppingTheNode() {
    rig.disk.list("third/image").forEach(rig.disk::corrupt);
    rig.world.runFor(Duration.ofHours(12));

    rig.checkpoint("fourth", BLOCKS);
    rig.settle();

    assertThat(rig.workingFiles("image")).hasSize(1);
    assertThat(rig.restore("fourth")).containsExactlyElementsOf(BLOCKS);
  }
}
