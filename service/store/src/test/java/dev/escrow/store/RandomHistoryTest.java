package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.Findings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds a store to its {@link Model} while checkpoints, restores, full disks and losses of power
 * land in the middle of its background work. {@code -Dseeds=N} runs more histories.
 */
class RandomHistoryTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void aStoreBehavesAsPlainCollectionsWould(long seed) {
    new History(seed).run();
  }

  @Test
  void aSeedRepeatsExactly() {
    assertThat(new History(1).run()).isEqualTo(new History(1).run());
  }

  private static final class History {
    private record Saved(@Nullable String folder, Model model, List<byte[]> image) {}

    private record Found(IdKind kind, List<Key> keys, Findings findings) {}

    private final List<Found> unprimed = new ArrayList<>();
    private final SplittableRandom random;
    private final Rig rig;
    private Model model = new Model();
    private Saved saved = new Saved(null, new Model(), List.of());
    private boolean saving;
    private int folders;

    History(long seed) {
      random = new SplittableRandom(seed);
      var settings =
          new Store.Settings(
              1 << random.nextInt(3, 12),
              1L << random.nextInt(10, 22),
              1 << random.nextInt(6, 19),
              random.nextBoolean() ? 0 : Long.MAX_VALUE);
      rig = new Rig(seed, settings);
    }

    long run() {
      for (int step = 0; step < 300; step++) {
        model.change(rig.storage(), random, random.nextInt(150));
        rig.world.runFor(Duration.ofNanos(random.nextLong(100_000L << random.nextInt(10))));
        lookAhead();
        switch (random.nextInt(100)) {
          case 0 -> losePower();
          case 1 -> restoreInPlace();
          case 2 -> fillDiskForAWhile();
          case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14 -> startCheckpoint();
          default -> {}
        }
      }
      model.verify(rig.storage());
      verifyOnAnotherNode();
      verifyNothingLeaks();
      return rig.world.trace();
    }

    /** Findings are used after any number of puts, flushes and merges, and must still be right. */
    private void lookAhead() {
      IdKind kind = Model.pickKind(random);
      List<Key> keys = model.announce(kind, random);
      rig.store().find(kind, keys, findings -> unprimed.add(new Found(kind, keys, findings)));
      if (!unprimed.isEmpty() && random.nextInt(8) > 0) {
        Found found = unprimed.remove(random.nextInt(unprimed.size()));
        rig.store().prime(found.kind, found.keys, found.findings);
        model.verify(rig.storage(), found.kind, found.keys);
      }
    }

    private void startCheckpoint() {
      if (saving) {
        return;
      }
      saving = true;
      List<byte[]> image =
          Stream.generate(() -> Model.bytes(random, random.nextInt(40) == 0 ? 3 << 20 : 100))
              .limit(random.nextInt(5))
              .toList();
      String folder = "checkpoint-" + folders++;
      if (saved.folder() != null && folders % 4 != 0) {
        List<byte[]> chain = Stream.concat(saved.image().stream(), image.stream()).toList();
        var next = new Saved(folder, model.copy(), chain);
        rig.store().checkpoint(folder, Rig.changesOf(image), () -> checkpointed(next));
      } else {
        var next = new Saved(folder, model.copy(), image);
        rig.store().checkpoint(folder, Rig.imageOf(image), () -> checkpointed(next));
      }
    }

    private void checkpointed(Saved next) {
      saving = false;
      if (saved.folder() != null) {
        rig.deleteFolder(saved.folder());
      }
      saved = next;
      if (random.nextInt(10) == 0) {
        rig.world.schedule(0, this::losePower);
      }
    }

    private void losePower() {
      rig.losePower();
      saving = false;
      restoreInPlace();
    }

    private void restoreInPlace() {
      if (!saving) {
        assertThat(rig.restore(saved.folder())).containsExactlyElementsOf(saved.image());
        model = saved.model().copy();
        unprimed.clear(); // They belong to a history that has been undone.
        model.verify(rig.storage());
      }
    }

    private void fillDiskForAWhile() {
      rig.disk.setCapacity(rig.disk.usedBytes() + random.nextInt(20_000));
      rig.world.schedule(random.nextLong(200_000_000), () -> rig.disk.setCapacity(1L << 40));
    }

    private void verifyOnAnotherNode() {
      rig.settle();
      var peer = new Rig(random.nextLong(), new Store.Settings(16, 4096, 256, 0));
      new Model().change(peer.storage(), random, 500);
      peer.world.runFor(Duration.ofMillis(3));
      rig.checkpoint("last", List.of());
      peer.fetch(rig, "last", "fetched");
      peer.restore("fetched");
      peer.deleteFolder("fetched");
      peer.settle();
      model.verify(peer.storage());
    }

    private void verifyNothingLeaks() {
      model.forgetAll(rig.storage());
      rig.settle();
      rig.assertNoFileLeaks();
    }
  }
}
