package dev.escrow.workload.faults;

import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Wan;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What the faults did to the cluster, as a sequence of {@link Era}s in nanoseconds from the start
 * of load. One {@link FaultSchedule} writes it while drivers on any thread read it.
 */
public final class Timeline {
  /** Long before anything happens, yet safe to do sums with. */
  public static final long LONG_AGO = Long.MIN_VALUE / 4;

  private final Wan wan;
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final List<String> faultsNotInjected = new CopyOnWriteArrayList<>();
  private volatile List<Era> eras;

  /** A timeline in which nothing has gone wrong yet. */
  public Timeline(Workload workload) {
    wan = workload.wan();
    Link[][] links = new Link[wan.size()][wan.size()];
    Health[][] health = new Health[wan.size()][];
    for (int site = 0; site < wan.size(); site++) {
      Arrays.fill(links[site], Link.HEALTHY);
      health[site] = new Health[workload.nodes().get(site)];
      Arrays.fill(health[site], Health.WELL);
    }
    eras = List.of(new Era(wan, LONG_AGO, links, health, 0));
  }

  /** The eras so far, oldest first. The list never changes; a later call gives a longer one. */
  public List<Era> eras() {
    return eras;
  }

  public Era latest() {
    return eras.getLast();
  }

  /** What happened and when, for people. */
  public List<String> events() {
    return List.copyOf(events);
  }

  public List<String> faultsNotInjected() {
    return List.copyOf(faultsNotInjected);
  }

  void observe(long atNanos, Link[][] links, Health[][] health, long leadersFailed) {
    Era last = latest();
    if (leadersFailed == 0 && last.isLike(links, health)) {
      return;
    }
    for (int site = 0; site < health.length; site++) {
      for (int node = 0; node < health[site].length; node++) {
        if (health[site][node].serves() && !last.health(site, node).serves()) {
          note(atNanos, wan.sites().get(site) + "-" + node + " is ready");
        }
      }
    }
    List<Era> longer = new ArrayList<>(eras);
    longer.add(new Era(wan, atNanos, links, health, leadersFailed));
    eras = List.copyOf(longer);
  }

  void note(long atNanos, String event) {
    events.add(String.format(Locale.ROOT, "%.3f s: %s", atNanos / 1e9, event));
  }

  void notInjected(int position, Fault fault) {
    boolean losesDisk =
        fault.action() instanceof Fault.Stop stop && stop.disk() != Fault.Disk.INTACT;
    faultsNotInjected.add(
        "fault %d: %s%s at %s s"
            .formatted(
                position, fault.action().verb(), losesDisk ? " losing the disk" : "", fault.atS()));
  }
}
