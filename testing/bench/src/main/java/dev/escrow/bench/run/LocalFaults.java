package dev.escrow.bench.run;

import static java.util.stream.Collectors.toSet;

import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.Injector;
import dev.escrow.workload.faults.Link;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Applies faults to the nodes on this machine, and to the connections that they open. Each node has
 * a thread for it, so that the schedule never waits.
 */
final class LocalFaults implements Injector {
  private record Way(int fromSite, int toSite) {}

  private interface Deed {
    void doTo(NodeProcess node) throws IOException;
  }

  private final LocalCluster cluster;
  private final Lookout lookout;
  private final Map<NodeId, Executor> hands = new HashMap<>();
  private final Map<Way, Impairment> links = new HashMap<>();
  private final List<Impairment> unplugged = new ArrayList<>();
  private final List<String> notes = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  LocalFaults(LocalCluster cluster, Lookout lookout) {
    this.cluster = cluster;
    this.lookout = lookout;
    notes.add("clients reach their site with no delay, as do its nodes unless some are unplugged");
  }

  /** Where what was done differs from what the workload describes. */
  List<String> notes() {
    return notes.stream().distinct().toList();
  }

  /** Faults that were tried and did not take, and nodes that stopped with no fault to blame. */
  List<String> mishaps() {
    List<String> mishaps = new ArrayList<>(failures);
    for (NodeProcess node : cluster.nodes()) {
      if (node.crashes() > 0) {
        mishaps.add(node.endpoint().name() + " stopped by itself; see " + node.log());
      }
    }
    return mishaps;
  }

  static boolean isDeep(Fault.Action action) {
    return action instanceof Fault.SlowDisk
        || action instanceof Fault.Clock
        || (action instanceof Fault.Stop stop && stop.powerLoss());
  }

  @Override
  public boolean canInject(Fault.Action action) {
    return !isDeep(action) || cluster.hasDeepFaults();
  }

  @Override
  public OptionalInt leader(int site) {
    return lookout.leader(site);
  }

  @Override
  public boolean leads(NodeRef node) {
    return lookout.leads(node);
  }

  @Override
  public boolean isReady(NodeRef node) {
    return lookout.isReady(node);
  }

  @Override
  public void setLink(int fromSite, int toSite, Link link) {
    Impairment now =
        Impairment.degrade(
            Set.of(fromSite),
            Set.of(toSite),
            /* oneWay= */ true,
            link.addedDelayNanos(),
            link.cut() ? 1 : link.loss());
    var way = new Way(fromSite, toSite);
    Impairment before = links.remove(way);
    if (!link.equals(Link.HEALTHY)) {
      links.put(way, now);
      cluster.injector().add(now);
    }
    if (before != null) {
      cluster.injector().remove(before);
    }
  }

  @Override
  public void setUnplugged(List<List<NodeRef>> islands) {
    List<Impairment> before = List.copyOf(unplugged);
    unplugged.clear();
    for (List<NodeRef> island : islands) {
      unplugged.add(Impairment.unplug(island.stream().map(LocalFaults::id).collect(toSet())));
    }
    unplugged.forEach(cluster.injector()::add);
    before.forEach(cluster.injector()::remove);
  }

  @Override
  public void stop(NodeRef node, boolean powerLoss) {
    if (powerLoss) {
      notes.add("power_loss takes back unsynced writes, but not unsynced changes of file names");
    }
    queue(node, powerLoss ? NodeProcess::cutPower : NodeProcess::kill);
  }

  @Override
  public void copyDisks(int site, int copy) {
    // One after another, so that the site never has more than one node frozen for it.
    Thread.startVirtualThread(
        () -> {
          for (NodeProcess node : cluster.nodes(cluster.layout().sites().get(site))) {
            attempt(node, _ -> copyDisk(node, copy));
          }
        });
  }

  private void copyDisk(NodeProcess node, int copy) throws IOException {
    Duration frozen = node.copyDisk(copyName(copy));
    notes.add(
        "%s was frozen for %d ms to copy its disk"
            .formatted(node.endpoint().name(), frozen.toMillis()));
  }

  @Override
  public void restart(NodeRef node, Fault.Disk disk, int copy) {
    queue(
        node,
        process -> {
          try {
            switch (disk) {
              case INTACT -> {}
              case EMPTY -> process.emptyDisk();
              case OLD -> process.restoreDisk(copyName(copy));
            }
          } finally {
            process.restart();
          }
        });
    // Only the load's checks need to know of other machines' nodes, and asking takes this one's
    // core.
    if (cluster.nodes().stream().anyMatch(own -> own.id().equals(id(node)))) {
      lookout.restarting(node);
    }
  }

  @Override
  public void setPaused(NodeRef node, boolean paused) {
    queue(node, paused ? NodeProcess::pause : NodeProcess::resume);
  }

  @Override
  public void setSyncDelay(NodeRef node, long delayNanos) {
    queue(node, process -> process.setSyncDelay(Duration.ofNanos(delayNanos)));
  }

  @Override
  public void setClockOffset(NodeRef node, long offsetMillis) {
    queue(node, process -> process.setClockOffset(Duration.ofMillis(offsetMillis)));
  }

  private void queue(NodeRef target, Deed deed) {
    for (NodeProcess node : cluster.nodes()) {
      if (node.id().equals(id(target))) {
        hands
            .computeIfAbsent(
                node.id(), _ -> Executors.newSingleThreadExecutor(Thread.ofVirtual().factory()))
            .execute(() -> attempt(node, deed));
      }
    }
  }

  private void attempt(NodeProcess node, Deed deed) {
    try {
      deed.doTo(node);
    } catch (IOException | RuntimeException e) {
      failures.add("a fault on " + node.endpoint().name() + " failed: " + e);
    }
  }

  private static String copyName(int copy) {
    return "old-data-" + copy;
  }

  private static NodeId id(NodeRef node) {
    return new NodeId(node.site(), node.node());
  }
}
