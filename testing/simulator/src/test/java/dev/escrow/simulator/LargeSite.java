package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.node.request.Caller;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Outgrown;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One of the {@link LargeSites}, with an operator who edits its members and follows its alarms.
 * Fewer than half of its disks are ever bad or declared lost at once.
 */
final class LargeSite {
  static final int MOST_LISTED = 62;
  private static final int MOST_MEMBERS = 60;
  private static final int FEWEST_MEMBERS = 7;

  final int index;

  private final LargeSites game;
  private final Dice dice;
  private final boolean stopsRetired;
  private final boolean emptiesReturning;
  private final Set<Integer> badDisks = new TreeSet<>();
  private final Set<Integer> declared = new TreeSet<>();

  /** The nodes that a fault keeps stopped or paused. */
  private final Set<Integer> struck = new TreeSet<>();

  private final Set<Integer> switchedOff = new TreeSet<>();
  private final Map<Integer, List<MemoryDisk.Snapshot>> images = new HashMap<>();
  private int listed;
  private List<Integer> wanted;
  private List<Integer> wantedBefore;
  private final List<Integer> returned = new ArrayList<>();

  /** The size of the smallest list since the members last settled. */
  private int fewest;

  private long handedOutMillis;

  LargeSite(LargeSites game, int index, int size) {
    this.game = game;
    this.index = index;
    dice = game.dice;
    listed = size;
    fewest = size;
    wanted = all();
    wantedBefore = wanted;
    stopsRetired = dice.chance(0.5);
    emptiesReturning = dice.chance(0.5);
  }

  int listed() {
    return listed;
  }

  List<Integer> all() {
    return IntStream.range(0, listed).boxed().toList();
  }

  List<Integer> returned() {
    return List.copyOf(returned);
  }

  List<Integer> wanted() {
    return wanted;
  }

  SimulatedNode node(int number) {
    return game.cluster.site(index).get(number);
  }

  NodeStatus status(int number) {
    return requireNonNull(node(number).running()).node().status();
  }

  boolean hasLeader() {
    return game.cluster.leader(index).isPresent();
  }

  int leaderOrFirst() {
    return game.cluster.leader(index).orElse(0);
  }

  boolean isStruck() {
    return !struck.isEmpty();
  }

  /** Neighbours by number, as in one rack, and often the first members. */
  List<Integer> batch(int most) {
    int count = dice.between(1, Math.clamp(most, 1, listed));
    int first =
        dice.chance(0.4)
            ? Math.min(wanted.getFirst(), listed - count)
            : dice.between(0, listed - count);
    return all().subList(first, first + count);
  }

  /** How many more members can fail and leave a majority of every list. */
  int spareMembers() {
    Set<Integer> members = game.cluster.committedMembers(index);
    long down = members.stream().filter(n -> !node(n).isReady() || machine(n).isPaused()).count();
    return (Math.min(fewest, members.size()) - 1) / 2 - (int) down;
  }

  /** Whether the wanted nodes are the members, and all of them serve. */
  boolean isSettled() {
    return hasLeader()
        && wanted.stream().allMatch(n -> node(n).isReady())
        && wanted.stream().allMatch(n -> status(n).progress().members().equals(Set.copyOf(wanted)));
  }

  void describe() {
    game.say("site", index, "wants", wanted);
    for (int n : all()) {
      if (node(n).running() == null) continue;
      NodeStatus status = status(n);
      game.say(" node", n, "is ready:", status.ready(), status.progress(), status.obstacle());
    }
  }

  void ask(Call call, Consumer<Reply> done) {
    ask(dice.oneOf(wanted), call, done);
  }

  /** A node that is down never answers. */
  void ask(int number, Call call, Consumer<Reply> done) {
    SimulatedNode.Running running = node(number).running();
    if (running == null) return;
    Caller caller =
        new Caller() {
          private int replies;

          @Override
          public void reply(long tag, Reply reply) {
            assertThat(++replies).as("the replies to one call").isOne();
            done.accept(reply);
          }

          @Override
          public void flush() {}
        };
    Node node = running.node();
    long deadlineNanos = running.loop().nanos() + 2_000_000_000L;
    running.loop().execute(() -> node.submit(node.prepare(call), deadlineNanos, caller, 0));
  }

  void takeImages() {
    game.say("images of site", index);
    for (int n : all()) {
      images.computeIfAbsent(n, _ -> new ArrayList<>()).add(machine(n).disk().snapshot());
    }
  }

  void pause(Collection<Integer> chosen, long millis) {
    List<Integer> nodes =
        chosen.stream().filter(n -> machine(n).isUp() && !machine(n).isPaused()).toList();
    game.say("site", index, "pauses", nodes, "for", millis);
    nodes.forEach(n -> machine(n).pause());
    struck.addAll(nodes);
    game.hold(millis, () -> nodes.forEach(this::resume));
  }

  private void resume(int number) {
    if (machine(number).isUp()) struck.remove(number);
    if (machine(number).isPaused()) machine(number).resume();
  }

  /** The nodes come back one by one, as many as may on old or empty disks if disks are lost. */
  void stop(Collection<Integer> chosen, long millis, boolean losesDisks) {
    List<Integer> nodes = chosen.stream().filter(n -> machine(n).isUp()).toList();
    boolean powerLoss = dice.chance(0.6);
    game.say("site", index, powerLoss ? "loses power at" : "kills", nodes, "for", millis);
    nodes.forEach(n -> node(n).stop(powerLoss));
    struck.addAll(nodes);
    for (int n : dice.someOf(nodes, losesDisks ? nodes.size() : 0)) {
      if (spareDisks() > 0) loseDisk(n);
    }
    double spreadMillis = dice.scale(1, 1500);
    game.hold(
        millis,
        () -> nodes.forEach(n -> game.after((long) dice.upTo(spreadMillis), () -> release(n))));
  }

  private void release(int number) {
    struck.remove(number);
    start(number);
  }

  private void loseDisk(int number) {
    List<MemoryDisk.Snapshot> old = images.getOrDefault(number, new ArrayList<>());
    badDisks.add(number);
    node(number).noteDiskLost();
    if (!old.isEmpty() && dice.chance(0.7)) {
      game.say(" node", number, "is restored");
      machine(number).disk().restore(old.remove(dice.between(0, old.size() - 1)));
    } else {
      game.say(" node", number, "is emptied");
      machine(number).disk().wipe();
    }
  }

  private int spareDisks() {
    Set<Integer> unsound = new TreeSet<>(badDisks);
    unsound.addAll(declared);
    return (fewest - 1) / 2 - unsound.size();
  }

  /** Some nodes are only cut off, the rest restart, and the former are declared lost. */
  void declareLostWrongly(long millis) {
    if (spareDisks() <= 0 || !declared.isEmpty()) return;
    int most = dice.between(1, spareDisks());
    if (dice.chance(0.6)) declared.add(leaderOrFirst());
    declared.addAll(dice.someOf(wanted, most - declared.size()));
    Set<Integer> gone = Set.copyOf(declared);
    game.say("site", index, "declares", declared, "lost for", millis);
    Wires.Fault apart =
        game.world.wires().unplug(id -> id.site() == index && gone.contains(id.number()));
    game.hold(
        millis,
        () -> {
          apart.heal();
          game.after(4000, this::forgetDeclared);
        });
    game.pass(dice.between(0, 100));
    List<Integer> rest = all().stream().filter(n -> !gone.contains(n)).toList();
    stop(rest, 200, dice.chance(0.5));
    for (long waitMillis : List.of(1500L, 2500L, 3800L)) {
      game.after(waitMillis, () -> rest.forEach(this::tellOfDeclared));
    }
  }

  private void tellOfDeclared(int number) {
    SimulatedNode.Running running = node(number).running();
    if (running != null) {
      running.loop().execute(() -> declared.forEach(running.node().orders()::declareLost));
    }
  }

  private void forgetDeclared() {
    if (wanted.stream().allMatch(n -> node(n).isReady())) {
      declared.clear();
    } else {
      game.after(500, this::forgetDeclared);
    }
  }

  /** Adds, retires or replaces up to all of the nodes, or undoes the last edit. */
  void edit() {
    int size = wanted.size();
    int room = MOST_LISTED - listed;
    switch (dice.between(0, 4)) {
      case 0 -> edit(dice.between(0, Math.min(room, MOST_MEMBERS - size)), 0);
      case 1 -> edit(0, dice.between(0, Math.max(0, size - FEWEST_MEMBERS)));
      case 2 -> replace(Math.min(room, size / 2));
      case 3 -> replace(Math.min(room, dice.chance(0.5) ? size : dice.between(1, size)));
      default -> want(wantedBefore);
    }
  }

  private void replace(int count) {
    edit(count, count);
  }

  private void edit(int added, int retired) {
    Set<Integer> next = new TreeSet<>(wanted);
    (dice.chance(0.5) ? wanted.subList(0, retired) : dice.someOf(wanted, retired))
        .forEach(next::remove);
    IntStream.range(listed, listed + added).forEach(next::add);
    want(List.copyOf(next));
  }

  /** The file reaches the nodes one by one, and the newcomers may start long after that. */
  private void want(List<Integer> next) {
    if (badDisks.size() + declared.size() > (Math.min(fewest, next.size()) - 1) / 2) return;
    fewest = Math.min(fewest, next.size());
    next.stream().filter(n -> n < listed && !wanted.contains(n)).forEach(returned::add);
    wantedBefore = wanted;
    wanted = next;
    listed = Math.max(listed, next.getLast() + 1);
    double spreadMillis = dice.scale(100, 3000);
    handedOutMillis = Math.max(handedOutMillis, game.nowMillis() + (long) spreadMillis);
    for (SimulatedNode node : game.cluster.nodes()) {
      game.after((long) dice.upTo(spreadMillis), () -> node.setClusterFile(game.file()));
    }
    double startMillis = spreadMillis + (dice.chance(0.4) ? dice.upTo(8000) : 0);
    double lateMillis = dice.scale(1, 6000);
    game.say("site", index, "wants", wanted, "and starts them after", (long) startMillis);
    for (int n : wanted) {
      if (switchedOff.remove(n) && emptiesReturning) machine(n).disk().wipe();
      game.after((long) (startMillis + dice.upTo(lateMillis)), () -> start(n));
    }
  }

  /** Does what the alarm asks if the site is outgrown, and tidies up once it has settled. */
  void lookAfter() {
    badDisks.removeIf(n -> node(n).isReady());
    if (game.nowMillis() < handedOutMillis + 1000 || !hasLeader()) return;
    if (status(leaderOrFirst()).obstacle().orElse(null) instanceof Outgrown outgrown) {
      List<Integer> retired = outgrown.founders().subList(0, 1);
      if (wanted.containsAll(retired)) {
        want(wanted.stream().filter(n -> !retired.contains(n)).toList());
      }
    } else if (isSettled()) {
      fewest = wanted.size();
      badDisks.retainAll(wanted);
      for (int n : all()) {
        if (stopsRetired && !wanted.contains(n) && switchedOff.add(n)) node(n).stop(false);
      }
    }
  }

  private void start(int number) {
    if (!machine(number).isUp() && !switchedOff.contains(number) && !struck.contains(number)) {
      node(number).setClusterFile(game.file());
      machine(number).start();
    }
  }

  private Machine machine(int number) {
    return node(number).machine();
  }
}
