package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.Hardware;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Bare nodes on simulated machines, for stories of an operator's slips. Unlike a {@link Story} it
 * keeps no {@link Histories}, so a site may go back in time. The first site is the steward.
 */
final class Rig {
  final World world;
  Cluster file;

  /** Whether nodes that start may found their site. */
  boolean founding = true;

  private final Map<NodeId, Machine> machines = new HashMap<>();
  private final Map<NodeId, SiteMember> nodes = new HashMap<>();
  private final Map<NodeId, Loop> clocks = new HashMap<>();

  Rig(long seed, List<Integer> sizes, String... sites) {
    this(seed, 1, sizes, sites);
  }

  Rig(long seed, int parts, List<Integer> sizes, String... sites) {
    this(seed, Hardware.INSTANT, parts, sizes, sites);
  }

  Rig(long seed, Hardware hardware, int parts, List<Integer> sizes, String... sites) {
    world = new World(seed);
    world.setHardware(hardware);
    Wan wan = Story.NETWORK.only(List.of(sites));
    world.wires().setDelays((from, to) -> wan.oneWayNanos(from.site(), to.site()));
    var topology =
        new Topology(
            wan.sites(), List.of(0), Scenario.rttMillis(wan), Topology.DEFAULT_RETENTION_SECONDS);
    file = Cluster.of(topology, "secret", sizes).withParts(parts);
    IntStream.range(0, sites.length).forEach(site -> site(site).forEach(Machine::start));
    pass(3000);
  }

  void pass(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  Machine machine(int site, int number) {
    return machines.computeIfAbsent(
        new NodeId(site, number),
        id ->
            world.addMachine(
                id,
                host -> {
                  var node =
                      new SiteMember(file, host, Node.Settings.DEFAULT, new SiteMember.Shell() {});
                  if (founding) node.allowFounding();
                  nodes.put(id, node);
                  clocks.put(id, host.loop());
                  host.loop().execute(node::start);
                }));
  }

  /** Every machine that the file lists. */
  List<Machine> site(int site) {
    return IntStream.range(0, file.listedCounts().get(site))
        .mapToObj(number -> machine(site, number))
        .toList();
  }

  SiteMember member(int site, int number) {
    return requireNonNull(nodes.get(new NodeId(site, number)));
  }

  /** That of the first part. */
  Node node(int site, int number) {
    return requireNonNull(member(site, number).node(0));
  }

  /** Those of the parts that the machine runs. */
  List<Node> parts(int site, int number) {
    return IntStream.range(0, file.parts())
        .mapToObj(member(site, number)::node)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The leader of the site's log. */
  int leader(int site) {
    return first(site, number -> member(site, number).siteLog().leads());
  }

  int primary(int site, int part) {
    return first(
        site,
        number -> parts(site, number).stream().anyMatch(it -> it.part() == part && it.leads()));
  }

  private int first(int site, IntPredicate isWanted) {
    return IntStream.range(0, file.listedCounts().get(site))
        .filter(number -> machine(site, number).isUp() && isWanted.test(number))
        .findFirst()
        .orElseThrow();
  }

  /** Hands a file with other nodes for that site to every running node. */
  void edit(int site, int listed, List<Integer> members) {
    List<Integer> counts = new ArrayList<>(file.listedCounts());
    List<List<Integer>> lists = new ArrayList<>(file.members());
    counts.set(site, listed);
    lists.set(site, members);
    handOut(new Cluster(file.topology(), file.secret(), counts, lists));
  }

  void setRetention(long seconds) {
    Topology old = file.topology();
    var topology = new Topology(old.sites(), old.stewards(), old.rttMillis(), seconds);
    handOut(new Cluster(topology, file.secret(), file.listedCounts(), file.members()));
  }

  private void handOut(Cluster undivided) {
    Cluster edited = undivided.withParts(file.parts());
    file = edited;
    IntStream.range(0, edited.listedCounts().size())
        .mapToObj(this::site)
        .flatMap(List::stream)
        .forEach(
            each -> each.execute(() -> requireNonNull(nodes.get(each.id())).reconfigure(edited)));
  }

  void stopAll(int site) {
    site(site).forEach(Machine::kill);
  }

  List<MemoryDisk.Snapshot> images(int site) {
    return site(site).stream().map(machine -> machine.disk().snapshot()).toList();
  }

  void restore(int site, List<MemoryDisk.Snapshot> images) {
    IntStream.range(0, images.size()).forEach(n -> machine(site, n).disk().restore(images.get(n)));
  }

  /** Sends a call, and returns the list that its reply will be added to. */
  List<Reply> send(int site, int number, Call call) {
    List<Reply> replies = new ArrayList<>();
    Caller caller =
        new Caller() {
          @Override
          public void reply(long tag, Reply reply) {
            replies.add(reply);
          }

          @Override
          public void flush() {}
        };
    Node node = requireNonNull(member(site, number).node(Parts.of(call.account(), file.parts())));
    long deadlineNanos =
        requireNonNull(clocks.get(new NodeId(site, number))).nanos() + 2_000_000_000L;
    machine(site, number).execute(() -> node.submit(node.prepare(call), deadlineNanos, caller, 0));
    return replies;
  }

  /** "yes", "replayed" or the problem's code. */
  String ask(int site, int number, Call call) {
    List<Reply> replies = send(site, number, call);
    world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(5));
    return text(replies.getFirst());
  }

  static String text(Reply reply) {
    return switch (reply) {
      case Reply.Problem no -> no.code().text();
      case Reply.Yes yes when yes.replayed() -> "replayed";
      default -> "yes";
    };
  }

  /** Asks the site's leader, and retries for a few seconds while there is no verdict. */
  String insist(int site, Call call) {
    String answer = ask(site, primary(site, Parts.of(call.account(), file.parts())), call);
    for (int i = 0; i < 10 && answer.equals("unavailable"); i++) {
      pass(500);
      answer = ask(site, primary(site, Parts.of(call.account(), file.parts())), call);
    }
    return answer;
  }
}
