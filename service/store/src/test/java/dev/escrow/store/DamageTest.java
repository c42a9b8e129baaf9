package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.file.WriteBudget;
import dev.escrow.world.NodeFailedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fuzzes all that the store reads from its disk. */
class DamageTest {
  private static final Store.Settings SCRUBBING = new Store.Settings(256, 1 << 20, 2048, 1L << 40);
  private static final Store.Settings TRUSTING = new Store.Settings(256, 1 << 20, 2048, 0);
  private static final int TRIALS = 1000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Rig healthy = new Rig(1, SCRUBBING);
  private final Model model = new Model();
  private final List<byte[]> image = List.of(new byte[] {1, 2, 3}, new byte[0], new byte[500]);

  DamageTest() {
    for (int i = 0; i < 10; i++) {
      model.change(healthy.storage(), random, 150);
      healthy.settle();
    }
    healthy.checkpoint("saved", image);
  }

  @Test
  void aScrubRefusesAnyDamage() {
    for (int trial = 0; trial < TRIALS; trial++) {
      Rig rig = copy(SCRUBBING);
      damage(rig);
      assertThatThrownBy(() -> rig.store().restore("saved")).isInstanceOf(MalformedException.class);
      rig.settle();
      new Model().verify(rig.storage());
      assertThat(rig.disk.list("store/")).isEmpty();
    }
  }

  @Test
  void aCheckpointOfAnySizeCanBeVerified() {
    assertThat(isSound(copy(TRUSTING))).isTrue();
    for (int trial = 0; trial < TRIALS / 4; trial++) {
      Rig rig = copy(TRUSTING);
      damage(rig);
      assertThat(isSound(rig)).isFalse();
      assertThat(rig.disk.list("store/")).containsExactly("store/damaged");
      assertThatThrownBy(() -> rig.restore("saved")).isInstanceOf(MalformedException.class);
    }
  }

  private static boolean isSound(Rig rig) {
    List<Boolean> verdicts = new ArrayList<>();
    rig.store().verify("saved", _ -> true, verdicts::add);
    rig.settle();
    assertThat(verdicts).hasSize(1);
    return verdicts.getFirst();
  }

  @Test
  void damageFoundByAReadStopsTheNodeAndFailsTheNextRestore() {
    int foundLate = 0;
    for (int trial = 0; trial < TRIALS / 4; trial++) {
      Rig rig = copy(TRUSTING);
      damage(rig);
      try {
        assertThat(rig.restore("saved")).containsExactlyElementsOf(image);
      } catch (MalformedException foundAtOnce) {
        continue;
      }
      Throwable stop = catchThrowable(() -> model.verify(rig.storage()));
      if (stop == null) {
        continue; // It struck what was already forgotten or trimmed.
      }
      foundLate++;
      assertThat(stop).hasMessage("the store is damaged");
      rig.machine.kill();
      rig.machine.start();
      assertThatThrownBy(() -> rig.restore("saved")).isInstanceOf(MalformedException.class);

      rig.fetch(healthy, "saved", "fetched");
      rig.restore("fetched");
      model.verify(rig.storage());
      assertThat(rig.workingFiles("damaged")).isEmpty();
    }
    assertThat(foundLate).isGreaterThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"charges", "spool"})
  void damageThatNobodyReadsIsFoundWithinADay(String kind) {
    var rig = new Rig(1, TRUSTING);
    rig.charges().put(new Key(1, 1), new Charge(1, 0, 0));
    rig.storage().spool(0).append(new byte[3000]);
    rig.checkpoint("saved", List.of());
    rig.world.runFor(Duration.ofDays(2));
    rig.disk.corrupt(rig.workingFiles(kind).getFirst(), 100);

    assertThatThrownBy(() -> rig.world.runFor(Duration.ofDays(1)))
        .isInstanceOf(NodeFailedException.class)
        .hasRootCauseInstanceOf(MalformedException.class);
    assertThat(rig.workingFiles("damaged")).as("the mark for the next restore").isNotEmpty();
  }

  @Test
  void damageFoundByAMergeIsNotCopiedUnderANewChecksum() {
    var rig = new Rig(1, TRUSTING);
    rig.charges().put(new Key(1, 1), new Charge(1, 0, 0));
    rig.checkpoint("saved", List.of());
    rig.disk.corrupt(rig.workingFiles("charges").getFirst(), 100);

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                rig.charges().put(new Key(random.nextLong(), i), new Charge(1, 0, 0));
                rig.settle();
              }
            })
        .isInstanceOf(NodeFailedException.class)
        .hasRootCauseInstanceOf(MalformedException.class);
    rig.machine.kill();
    rig.machine.start();
    assertThatThrownBy(() -> rig.restore("saved")).isInstanceOf(MalformedException.class);
  }

  /** Answers may then be anything, but no decoder may hang, overrun or exhaust the heap. */
  @Test
  void nonsenseUnderGoodChecksumsFailsCleanly() {
    for (int trial = 0; trial < 2 * TRIALS; trial++) {
      Rig rig = copy(SCRUBBING);
      forge(rig, trial % 2 == 0 ? "saved/manifest" : anyFile(rig));
      try {
        rig.restore("saved");
        model.askAround(rig.storage());
      } catch (MalformedException refused) {
        assertThat(rig.restore(null)).isEmpty();
      } catch (IllegalStateException stop) {
        assertThat(stop).hasMessage("the store is damaged");
      }
    }
  }

  private Rig copy(Store.Settings settings) {
    var rig = new Rig(random.nextLong(), settings);
    rig.fetch(healthy, "saved", "saved");
    return rig;
  }

  private String anyFile(Rig rig) {
    List<String> paths = rig.disk.list("saved/");
    return paths.get(random.nextInt(paths.size()));
  }

  private void damage(Rig rig) {
    String path = anyFile(rig);
    byte[] bytes = rig.readFile(path);
    switch (random.nextInt(8)) {
      case 0 -> rig.disk.delete(path);
      case 1 -> rig.replaceFile(path, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
      case 2 -> rig.replaceFile(path, new byte[bytes.length]);
      case 3 -> rig.disk.corrupt(path, random.nextInt(FrameFile.HEADER_BYTES));
      case 4 -> rig.replaceFile(path, rig.readFile(anotherFile(rig, path)));
      default -> rig.disk.corrupt(path);
    }
  }

  private String anotherFile(Rig rig, String path) {
    String other = anyFile(rig);
    return other.equals(path) ? anotherFile(rig, path) : other;
  }

  /** Rewrites the file through the store's own framing, with a few bytes changed. */
  private void forge(Rig rig, String path) {
    List<Host> hosts = new ArrayList<>();
    rig.world.addMachine(new NodeId(0, 1), hosts::add).start();
    var workspace =
        new Workspace(
            hosts.getFirst().loop(), rig.disk, new WriteBudget(hosts.getFirst(), () -> 0), () -> 0);
    String name = path.substring("saved/".length());
    FrameFile original = workspace.createNamed(name);
    original.linkFrom("saved/");
    List<byte[]> payloads = new ArrayList<>();
    for (long at = 0;
        at < original.size();
        at += FrameFile.HEADER_BYTES + payloads.getLast().length) {
      payloads.add(original.read(at));
    }

    byte[] victim = payloads.get(random.nextInt(payloads.size()));
    for (int left = random.nextInt(1, 4); left > 0 && victim.length > 0; left--) {
      int at = random.nextInt(victim.length) >> (6 * random.nextInt(2));
      int end = Math.min(victim.length, at + 1 + (random.nextBoolean() ? 0 : random.nextInt(9)));
      Arrays.fill(victim, at, end, (byte) random.nextInt());
    }
    FrameFile forged = workspace.createNamed(name);
    payloads.forEach(forged::add);
    forged.finish(() -> forged.linkInto("saved/"));
    rig.settle();
  }
}
