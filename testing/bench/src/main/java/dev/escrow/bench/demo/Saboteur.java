package dev.escrow.bench.demo;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.escrow.api.Call;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out orders on a local cluster, one at a time, and says what it did. */
final class Saboteur implements AutoCloseable {
  private static final Duration ELECTION_LIMIT = Duration.ofSeconds(5);

  private final LocalCluster cluster;

  /** So that "resume leader" undoes "pause leader", although another node leads by then. */
  private final Map<String, NodeProcess> felledLeaders = new HashMap<>();

  private @Nullable Customers customers;

  Saboteur(LocalCluster cluster) {
    this.cluster = cluster;
  }

  synchronized String carryOut(Order order) throws IOException, InterruptedException {
    return switch (order) {
      case Order.Cut cut -> cut(cut);
      case Order.Heal _ -> {
        cluster.injector().heal();
        yield "healed every link";
      }
      case Order.Kill(var site, var node) -> act("killed", fell(site, node), NodeProcess::kill);
      case Order.Pause(var site, var node) -> act("paused", fell(site, node), NodeProcess::pause);
      case Order.Resume(var site, var node) ->
          act("resumed", raise(site, node), NodeProcess::resume);
      case Order.Restart restart -> restart(restart);
      case Order.Mend _ -> mend();
      case Order.Load(boolean on) -> load(on);
      case Order.Buy(var site, var account, long units) ->
          Customers.callOnce(cluster, site, Call.Kind.PURCHASE, account, units);
      case Order.Redeem(var site, var account, long units) ->
          Customers.callOnce(cluster, site, Call.Kind.REDEEM, account, units);
    };
  }

  synchronized boolean isLoading() {
    return customers != null;
  }

  @Override
  public synchronized void close() {
    load(false);
  }

  private String load(boolean on) {
    if (on && customers == null) {
      customers = new Customers(cluster);
    } else if (!on && customers != null) {
      customers.close();
      customers = null;
    }
    return on ? "started the load" : "stopped the load";
  }

  private String mend() {
    cluster.injector().heal();
    cluster.nodes().forEach(NodeProcess::resume);
    List<NodeProcess> down = cluster.nodes().stream().filter(node -> !node.isRunning()).toList();
    String healed = "healed every link";
    return down.isEmpty() ? healed : act(healed + " and restarted", down, NodeProcess::restart);
  }

  private String cut(Order.Cut cut) {
    Set<Integer> a = sites(Stream.of(cut.a().split(",")));
    Stream<String> rest =
        cluster.layout().sites().stream().filter(site -> !a.contains(cluster.layout().site(site)));
    Set<Integer> b = sites(cut.b().equals("rest") ? rest : Stream.of(cut.b().split(",")));
    if (b.isEmpty() || b.stream().anyMatch(a::contains)) {
      throw new IllegalArgumentException("a cut needs different sites on its two sides");
    }
    cluster.injector().add(Impairment.cut(a, b, cut.oneWay()));
    return (cut.oneWay() ? "cut the way from %s to %s" : "cut %s from %s")
        .formatted(cut.a(), cut.b().equals("rest") ? "the rest" : cut.b());
  }

  private Set<Integer> sites(Stream<String> names) {
    return names.map(cluster.layout()::site).collect(toSet());
  }

  private String restart(Order.Restart order) throws IOException, InterruptedException {
    List<NodeProcess> nodes = raise(order.site(), order.node());
    nodes.forEach(NodeProcess::kill);
    if (order.emptyDisk()) {
      for (NodeProcess node : nodes) {
        node.emptyDisk();
      }
    }
    return act(
        order.emptyDisk() ? "wiped and restarted" : "restarted", nodes, NodeProcess::restart);
  }

  private static String act(String verb, List<NodeProcess> nodes, Consumer<NodeProcess> action) {
    nodes.forEach(action);
    return verb + " " + nodes.stream().map(node -> node.endpoint().name()).collect(joining(", "));
  }

  private List<NodeProcess> fell(String site, String node) throws InterruptedException {
    List<NodeProcess> nodes = choose(site, node);
    if (node.equals("leader")) {
      felledLeaders.put(site, nodes.getFirst());
    }
    return nodes;
  }

  private List<NodeProcess> raise(String site, String node) throws InterruptedException {
    NodeProcess felled = node.equals("leader") ? felledLeaders.remove(site) : null;
    return felled == null || felled.isRunning() ? choose(site, node) : List.of(felled);
  }

  private List<NodeProcess> choose(String site, String node) throws InterruptedException {
    List<NodeProcess> all = cluster.nodes(site);
    if (node.equals("all")) {
      return all;
    }
    if (node.equals("leader")) {
      return List.of(awaitLeader(site));
    }
    if (!node.matches("[0-9]{1,4}") || Integer.parseInt(node) >= all.size()) {
      throw new IllegalArgumentException(
          "a node of %s is 0 to %d, leader or all, not '%s'".formatted(site, all.size() - 1, node));
    }
    return List.of(all.get(Integer.parseInt(node)));
  }

  private NodeProcess awaitLeader(String site) throws InterruptedException {
    long limitNanos = System.nanoTime() + ELECTION_LIMIT.toNanos();
    while (System.nanoTime() - limitNanos < 0) {
      Optional<NodeProcess> leader = cluster.leader(site);
      if (leader.isPresent()) {
        return leader.get();
      }
      Thread.sleep(50);
    }
    throw new IllegalArgumentException(site + " has no leader now");
  }
}
