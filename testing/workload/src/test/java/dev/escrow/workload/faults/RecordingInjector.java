package dev.escrow.workload.faults;

import dev.escrow.workload.model.Fault;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** A cluster that only takes notes. Node 0 leads every site, and clocks cannot be set. */
public class RecordingInjector implements Injector {
  public final Set<NodeRef> notReady = new HashSet<>();
  final List<String> calls = new ArrayList<>();

  @Override
  public boolean canInject(Fault.Action action) {
    return !(action instanceof Fault.Clock);
  }

  @Override
  public OptionalInt leader(int site) {
    return OptionalInt.of(0);
  }

  @Override
  public boolean isReady(NodeRef node) {
    return !notReady.contains(node);
  }

  @Override
  public void setLink(int fromSite, int toSite, Link link) {
    String state = link.cut() ? "cut" : link.addedDelayNanos() / 1_000_000 + " ms " + link.loss();
    calls.add(fromSite + ">" + toSite + " " + state);
  }

  @Override
  public void stop(NodeRef node, boolean powerLoss) {
    calls.add((powerLoss ? "power off " : "kill ") + name(node));
  }

  @Override
  public void copyDisks(int site, int copy) {
    calls.add("copy " + site + " as " + copy);
  }

  @Override
  public void restart(NodeRef node, Fault.Disk disk, int copy) {
    calls.add("restart " + name(node) + " " + disk + (disk == Fault.Disk.OLD ? " " + copy : ""));
  }

  @Override
  public void setPaused(NodeRef node, boolean paused) {
    calls.add((paused ? "pause " : "resume ") + name(node));
  }

  @Override
  public void setUnplugged(List<List<NodeRef>> islands) {
    calls.add("islands of " + islands.stream().map(List::size).toList());
  }

  @Override
  public void setSyncDelay(NodeRef node, long delayNanos) {
    calls.add("sync " + name(node) + " " + delayNanos / 1_000_000 + " ms");
  }

  @Override
  public void setClockOffset(NodeRef node, long offsetMillis) {
    throw new UnsupportedOperationException();
  }

  private static String name(NodeRef node) {
    return node.site() + "-" + node.node();
  }
}
