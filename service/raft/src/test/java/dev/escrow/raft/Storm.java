package dev.escrow.raft;

import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/** One run of {@link RandomFaultsTest}. */
class Storm {
  private static final int[] SIZES = {1, 2, 3, 3, 3, 3, 4, 5, 5, 6, 7, 20};
  private static final int FAULTS = 80;

  /**
   * @param parts 1 for an undivided site
   */
  record Draw(long seed, int parts) {}

  final SplittableRandom random;
  final Site site;
  final int machines;
  final List<Runnable> cures = new ArrayList<>();
  private final Map<Integer, MemoryDisk.Snapshot> oldDisks = new TreeMap<>();

  /** Nodes that lost data and have not been ready since. They stay a minority. */
  final Set<Integer> forgetful = new TreeSet<>();

  private boolean changing;

  Storm(Draw draw) {
    this(draw, 0);
  }

  Storm(Draw draw, int spareMachines) {
    this(draw, spareMachines, SIZES);
  }

  Storm(Draw draw, int spareMachines, int[] sizes) {
    random = new SplittableRandom(draw.seed());
    int size = sizes[random.nextInt(sizes.length)];
    site = new Site(draw.seed(), size, draw.parts());
    machines = size + random.nextInt(3) + spareMachines;
    site.entryBytes = random.nextBoolean() ? 50 : 600;
    site.entryEveryNanos = random.nextInt(4) == 0 ? 200_000_000 : 4_000_000;
    for (int node = 0; node < machines; node++) {
      site.disk(node).setSyncNanos(random.nextLong(100_000, 5_000_000));
    }
  }

  Storm withEntriesOf(int bytes) {
    site.entryBytes = bytes;
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(64L * bytes);
    return this;
  }

  /** Nobody waits for the followers, and the entries come closely enough for them to rest. */
  Storm withBursts() {
    site.appliesInBursts = true;
    site.entryEveryNanos = 4_000_000;
    return this;
  }

  /** The followers take turns whenever the site has three members and a steady stream. */
  Storm withTurns() {
    site.appendsInTurns = true;
    site.entryEveryNanos = 2_000_000;
    Site.range(0, machines)
        .forEach(node -> site.disk(node).setSyncNanos(random.nextLong(100_000, 900_000)));
    return this;
  }

  /** Copies then skip files and resume, and peers serve archived log. */
  Storm withBulkFiles() {
    site.bulk = new Tally.Bulk(random.nextInt(1, 100_000), 1 << random.nextInt(4, 10), 5);
    site.settings = new RaftLog.Settings(32 << 10, 4 << 10, 64 << 10, 1 << 20);
    return this;
  }

  /** The floor then rests on the vault, and the usual faults can take a whole team. */
  Storm withSmallTeams() {
    site.teamNodes = random.nextInt(1, 4);
    return this;
  }

  long blow() {
    site.start(Site.range(0, machines));
    for (int fault = 0; fault < FAULTS; fault++) {
      pass(random.nextInt(1 << random.nextInt(1, 11)));
      forgetful.removeIf(site::ready);
      site.retireOutgrown();
      if (site.isDivided()) {
        site.checkTrimming(this::mayLackData);
        strikeAPart();
      }
      if (random.nextInt(8) == 0) {
        cureAll();
      } else if (!cures.isEmpty() && random.nextInt(3) == 0) {
        cures.remove(random.nextInt(cures.size())).run();
      } else {
        strike();
      }
    }
    cureAll();
    awaitRecovery();
    return site.world.trace();
  }

  boolean mayLackData(int node) {
    return forgetful.contains(node);
  }

  private void strikeAPart() {
    int part = random.nextInt(site.parts);
    int primary = site.primary(part);
    int node = primary >= 0 && random.nextInt(4) > 0 ? primary : random.nextInt(machines);
    switch (random.nextInt(16)) {
      case 0, 1 -> site.stall(node, part, random.nextInt(1 << random.nextInt(4, 12)));
      case 2 -> site.handOverPart(node, part);
      case 3 -> stop(node, site.machine(node)::kill);
      case 4 -> impair(site.unplug(Set.of(node)));
      case 5 -> impair(site.wallOff(Set.of(node)));
      case 6 -> impair(site.wallOff(new TreeSet<>(List.of(node, Math.max(0, site.leader())))));
      default -> {}
    }
  }

  void awaitRecovery() {
    site.awaitRecovery(site::retireOutgrown);
  }

  void pass(long millis) {
    site.runMillis(millis);
  }

  void cureAll() {
    cures.forEach(Runnable::run);
    cures.clear();
  }

  void strike() {
    int node =
        site.leader() >= 0 && random.nextBoolean() ? site.leader() : random.nextInt(machines);
    Machine machine = site.machine(node);
    Wires wires = site.world.wires();
    long mask = random.nextLong();
    switch (random.nextInt(16)) {
      case 0 -> stop(node, machine::kill);
      case 1 -> stop(node, machine::losePower);
      case 2 -> Site.range(0, machines).forEach(each -> stop(each, site.machine(each)::losePower));
      case 3 -> loseData(node);
      case 4 -> Site.range(0, machines / 2).forEach(i -> loseData((node + i) % machines));
      case 5 -> oldDisks.put(node, machine.disk().snapshot());
      case 6 -> {
        machine.pause();
        cures.add(machine::resume);
      }
      case 7 -> impair(site.unplug(Set.of(node)));
      case 8 -> impair(wires.unplug(id -> ((mask >> id.number()) & 1) == 0));
      case 9 ->
          impair(wires.cut((from, to) -> ((mask >> (from.number() * 7 + to.number())) & 3) == 0));
      case 10 -> impair(wires.degrade((from, to) -> from.number() == node, mask >>> 35, 0.05));
      case 11 -> impair(wires.filter((from, to, channel, message) -> random.nextInt(10) == 0));
      case 12 -> {
        machine.disk().slowDown(mask >>> 36);
        cures.add(() -> machine.disk().slowDown(-(mask >>> 36)));
      }
      case 13 -> {
        machine.disk().setCapacity(machine.disk().usedBytes() + (mask >>> 47));
        cures.add(() -> machine.disk().setCapacity(1L << 40));
      }
      case 14 -> site.handOver(node, () -> {});
      default -> changeMembers(mask);
    }
  }

  private void impair(Wires.Fault fault) {
    cures.add(fault::heal);
  }

  void stop(int node, Runnable how) {
    how.run();
    Runnable restart =
        () -> {
          if (!site.machine(node).isUp()) {
            site.machine(node).start();
          }
        };
    if (random.nextBoolean()) {
      restart.run();
    } else {
      cures.add(restart);
    }
  }

  boolean mayLoseData(int node) {
    return site.wanted().contains(node)
        && 2 * (forgetful.size() + 1) < site.wanted().size()
        && membersSettled();
  }

  void loseData(int node) {
    if (!mayLoseData(node)) {
      return;
    }
    forgetful.add(node);
    stop(
        node,
        () -> {
          site.machine(node).losePower();
          spoil(node, site.disk(node));
        });
  }

  private void spoil(int node, MemoryDisk disk) {
    List<String> paths = filesWithData(disk);
    MemoryDisk.Snapshot old = oldDisks.get(node);
    int how = random.nextInt(4);
    if (how == 0 && old != null) {
      disk.restore(old);
    } else if (how == 1 && !paths.isEmpty()) {
      disk.corrupt(paths.get(random.nextInt(paths.size())));
    } else if (how == 2 && !paths.isEmpty()) {
      disk.delete(paths.get(random.nextInt(paths.size())));
    } else {
      disk.wipe();
    }
  }

  static List<String> filesWithData(MemoryDisk disk) {
    return disk.list("").stream().filter(path -> disk.open(path).size() > 0).toList();
  }

  private boolean membersSettled() {
    int leader = site.leader();
    changing &= leader < 0 || !site.log(leader).progress().members().equals(site.wanted());
    return !changing;
  }

  boolean mayWant(Set<Integer> members) {
    return !members.isEmpty() && forgetful.isEmpty() && membersSettled();
  }

  private void changeMembers(long mask) {
    Set<Integer> members = Site.range(0, machines);
    members.removeIf(node -> ((mask >> (2 * node)) & 3) == 0);
    if (mayWant(members)) {
      changing = !members.equals(site.wanted());
      site.want(members);
    }
  }
}
