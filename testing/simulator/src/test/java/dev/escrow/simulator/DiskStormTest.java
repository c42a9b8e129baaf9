package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.store.Store;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.NodeFailedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Whole nodes under load, while disks fill, rot and are lost, nodes crash between two calls to
 * them, and the cluster file is edited. Then all is mended, and every job must be paid for once.
 */
class DiskStormTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SEEDS = Long.getLong("seeds", 60);

  @Test
  @Tag("long")
  void noYesIsLostAndTheSiteRecovers() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(DiskStormTest::run);
  }

  private static void run(long seed) {
    try {
      new Storm(seed).blow();
    } catch (RuntimeException | AssertionError e) {
      String replay =
          "./mvnw -pl testing/simulator -am test -Dtest=DiskStormTest -Dsurefire.failIfNoSpecifiedTests=false";
      throw new AssertionError("replay with: " + replay + " -Dseeds=1 -Dseed=" + seed, e);
    }
  }

  private static final class Storm {
    private static final int FAULTS = 60;
    private static final int BOUGHT = 1_000_000;
    private static final int MOST_NODES = 7;
    private static final long ROOMY = 1L << 40;

    private final SplittableRandom random;
    private final int size;
    private final boolean rots;
    private final LoneSite site;
    private final List<Runnable> cures = new ArrayList<>();
    private final Map<Integer, MemoryDisk.Snapshot> oldDisks = new TreeMap<>();

    /** Nodes that lost data and have not served since. With the rotten, they stay a minority. */
    private final Set<Integer> forgetful = new TreeSet<>();

    /** Nodes with a flipped bit, which may come to light at any later time. */
    private final Set<Integer> rotten = new TreeSet<>();

    private final BitSet toldYes = new BitSet();
    private final BitSet toldFirstYes = new BitSet();
    private final List<String> wrongAnswers = new ArrayList<>();
    private int jobs;

    Storm(long seed) {
      random = new SplittableRandom(seed);
      size = random.nextBoolean() ? 3 : 5;
      rots = size > 3 || random.nextInt(3) == 0; // A rotten node is all of a small site's minority.
      var store =
          new Store.Settings(
              16 << random.nextInt(8),
              1 << random.nextInt(12, 22),
              1024,
              random.nextBoolean() ? 0 : Long.MAX_VALUE);
      site = new LoneSite(seed, size, store);
      site.supervisor = this::supervise;
    }

    void blow() {
      site.buy(BOUGHT);
      for (int fault = 0; fault < FAULTS; fault++) {
        load(random.nextInt(1 << random.nextInt(1, 11)));
        forgetful.removeIf(site::serves);
        if (random.nextInt(6) == 0) {
          cureAll();
        } else if (!cures.isEmpty() && random.nextInt(3) == 0) {
          cures.remove(random.nextInt(cures.size())).run();
        } else {
          strike();
        }
      }
      awaitRecovery();
      retryEveryJob();
      awaitRecovery();

      assertThat(wrongAnswers).isEmpty();
      assertThat(site.ask(site.leader(), Call.localBalance(LoneSite.ACCOUNT)))
          .isEqualTo(new Reply.LocalBalance(LoneSite.NAME, BOUGHT - jobs));
      for (int node : site.members()) {
        assertThat(site.disk(node).usedBytes()).as("disk").isLessThan(1_000_000 + 150L * jobs);
      }
    }

    private void load(int millis) {
      for (int left = millis; left > 0; left -= 5) {
        int node = any(site.listed());
        for (int i = 0; i < 6 && site.machine(node).isUp(); i++) {
          boolean retry = jobs > 0 && random.nextInt(5) == 0;
          redeem(node, retry ? random.nextInt(jobs) : jobs++, new BitSet());
        }
        site.pass(5);
      }
    }

    private void redeem(int node, int job, BitSet unanswered) {
      boolean wasCharged = toldYes.get(job);
      CompletableFuture<Void> _ =
          site.send(node, LoneSite.job(job))
              .thenAccept(
                  reply -> {
                    if (reply instanceof Reply.Yes yes) {
                      if (!yes.replayed() && (wasCharged || toldFirstYes.get(job))) {
                        wrongAnswers.add("job " + job + " was charged again");
                      }
                      toldFirstYes.set(job, toldFirstYes.get(job) || !yes.replayed());
                      toldYes.set(job);
                      unanswered.clear(job);
                    } else if (!(reply instanceof Reply.Problem no && no.code().unresolved())) {
                      wrongAnswers.add("job " + job + " was told " + reply);
                    }
                  });
    }

    /** That reads every page of IDs, so a rotten leader stops, and some must be sent again. */
    private void retryEveryJob() {
      var unanswered = new BitSet();
      unanswered.set(0, jobs);
      for (int round = 0; round < size && !unanswered.isEmpty(); round++) {
        int leader = site.leader();
        for (int job : unanswered.stream().toArray()) {
          redeem(leader, job, unanswered);
          site.pass(job % 200 == 0 ? 10 : 0);
        }
        awaitRecovery();
      }
      assertThat(unanswered.cardinality()).as("jobs without a yes").isZero();
    }

    private void awaitRecovery() {
      for (int second = 0, calm = 0; calm < 3; second++) {
        assertThat(second).as("seconds until %s serve", site.members()).isLessThan(30);
        cureAll();
        site.pass(1000);
        calm = site.members().stream().allMatch(site::serves) ? calm + 1 : 0;
      }
    }

    private void cureAll() {
      cures.forEach(Runnable::run);
      cures.clear();
    }

    /** Damage that has spread to a sound disk, like any other failure, ends the test. */
    private void supervise(NodeFailedException failure) {
      int node = failure.node().number();
      boolean foundRot =
          rotten.contains(node) && failure.toString().endsWith("the store is damaged");
      if (!foundRot && !(failure.getCause() instanceof MemoryDisk.Crash)) {
        throw failure;
      }
      stop(node, random.nextBoolean());
    }

    private void stop(int node, boolean losesPower) {
      Machine machine = site.machine(node);
      if (losesPower) {
        machine.losePower();
      } else {
        machine.kill();
      }
      startSoonerOrLater(machine);
    }

    private void startSoonerOrLater(Machine machine) {
      Runnable start =
          () -> {
            if (!machine.isUp()) {
              machine.start();
            }
          };
      if (random.nextBoolean()) {
        start.run();
      } else {
        cures.add(start);
      }
    }

    private void strike() {
      int node = any(site.listed());
      Machine machine = site.machine(node);
      MemoryDisk disk = machine.disk();
      switch (random.nextInt(16)) {
        case 0 -> stop(node, random.nextBoolean());
        case 1 -> site.listed().forEach(each -> stop(each, true));
        case 2, 3 -> loseData(node);
        case 4, 5 -> rot(node);
        case 6 -> oldDisks.put(node, disk.snapshot());
        case 7 -> {
          machine.pause();
          cures.add(machine::resume);
        }
        case 8 -> cures.add(site.world.wires().unplug(id -> id.number() == node)::heal);
        case 9 -> {
          long nanos = random.nextLong(200_000_000);
          disk.slowDown(nanos);
          cures.add(() -> disk.slowDown(-nanos));
        }
        case 10, 11 -> {
          long roomBytes = random.nextInt(1 << random.nextInt(1, 18));
          disk.setCapacity(random.nextBoolean() ? 0 : disk.usedBytes() + roomBytes);
          cures.add(() -> disk.setCapacity(ROOMY));
        }
        case 12, 13 -> {
          disk.crashAtNameChange(random.nextInt(1, 40));
          cures.add(() -> disk.crashAtNameChange(0));
        }
        default -> editFile();
      }
    }

    private boolean mayLoseData(int node) {
      Set<Integer> unsound = new TreeSet<>(forgetful);
      unsound.addAll(rotten);
      unsound.add(node);
      return 2 * unsound.size() < size;
    }

    private void loseData(int node) {
      if (!mayLoseData(node)) {
        return;
      }
      forgetful.add(node);
      site.machine(node).losePower();
      MemoryDisk disk = site.disk(node);
      disk.crashAtNameChange(0);
      MemoryDisk.Snapshot old = oldDisks.get(node);
      int how = random.nextInt(3);
      if (how == 0 && old != null) {
        disk.restore(old);
      } else if (how == 1 && !disk.list("").isEmpty()) {
        disk.delete(any(disk.list("")));
      } else {
        disk.wipe();
      }
      startSoonerOrLater(site.machine(node));
    }

    /** A retry soon finds the damage, so another node may be made to copy it first. */
    private void rot(int node) {
      MemoryDisk disk = site.disk(node);
      String kind = random.nextBoolean() ? "charges" : "";
      List<String> paths =
          disk.list("").stream()
              .filter(path -> path.contains(kind) && disk.syncedSize(path) > 0)
              .toList();
      if (rots && !paths.isEmpty() && mayLoseData(node)) {
        rotten.add(node);
        disk.corrupt(any(paths));
        loseData(any(site.members()));
        site.pass(random.nextInt(1000));
      }
    }

    /** Any nodes may be retired, added or brought back, and new ones may read the file first. */
    private void editFile() {
      List<Integer> nodes = new ArrayList<>(LoneSite.range(0, MOST_NODES));
      Collections.shuffle(nodes, random);
      int known = site.listed().size();
      site.editFile(nodes.stream().limit(size + random.nextInt(2)).sorted().toList());
      site.start(LoneSite.range(known, site.listed().size()));
      load(random.nextInt(500));
      site.handOutFile();
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
