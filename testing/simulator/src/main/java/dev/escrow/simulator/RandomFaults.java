package dev.escrow.simulator;

import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Fault.Links;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults for one run. Each run draws on only some of the kinds, since with all of them at once the
 * cluster would seldom get far enough for the rarer races (swarm testing: Groce et al., 2012).
 */
final class RandomFaults {
  private static final int HOUR_MILLIS = 3_600_000;

  final List<Fault> faults = new ArrayList<>();

  private final Dice dice;
  private final List<Integer> nodes;
  private final List<Integer> stewards;
  private final double durationS;
  private final int[] disksLost;
  private int clockErrorLeftMillis = HOUR_MILLIS;

  RandomFaults(Dice dice, List<Integer> nodes, List<Integer> stewards, double durationS) {
    this.dice = dice;
    this.nodes = nodes;
    this.stewards = stewards;
    this.durationS = durationS;
    disksLost = new int[nodes.size()];
    List<Runnable> kinds =
        List.of(
            () -> once(new Fault.Cut(Links.around(anySite()))),
            () -> once(new Fault.Cut(Links.around(dice.oneOf(stewards)))),
            () -> once(new Fault.Cut(split(false))),
            () -> once(new Fault.Cut(oneLink(false))),
            () -> once(new Fault.Cut(dice.chance(0.5) ? split(true) : oneLink(true))),
            this::cutEverySiteOff,
            this::flap,
            this::degrade,
            () -> once(new Fault.Stop(anyNodes(), dice.chance(0.5), Fault.Disk.INTACT, 0)),
            () -> once(new Fault.Stop(Nodes.of(anySite(), Pick.ALL), true, Fault.Disk.INTACT, 0)),
            this::loseDisks,
            this::forgetBesideLaggards,
            this::rollingCrashes,
            () -> once(new Fault.Pause(anyNodes())),
            () -> once(new Fault.Unplug(anyNodes())),
            () -> once(new Fault.SlowDisk(anyNodes(), dice.scale(5, 500))),
            this::unevenDisks,
            this::stepClocks);
    List<Runnable> chosen = dice.someOf(kinds, dice.between(1, 6));
    for (int left = dice.between(0, 8); left > 0; left--) dice.oneOf(chosen).run();
  }

  private void cutEverySiteOff() {
    Fault first = once(new Fault.Cut(Links.around(0)));
    for (int site = 1; site < nodes.size(); site++) {
      faults.add(Fault.once(first.atS(), first.forS(), new Fault.Cut(Links.around(site))));
    }
  }

  private void flap() {
    boolean oneWay = dice.chance(0.2);
    recur(new Fault.Cut(dice.chance(0.7) ? split(oneWay) : oneLink(oneWay)));
  }

  private void degrade() {
    boolean oneWay = dice.chance(0.3);
    Links links = dice.chance(0.5) ? split(oneWay) : oneLink(oneWay);
    double delayMs = dice.chance(0.7) ? dice.scale(5, 600) : 0;
    once(new Fault.Degrade(links, delayMs, dice.chance(0.6) ? dice.scale(0.005, 0.3) : 0));
  }

  /** Any minority of a site's disks, and sometimes the whole site's power on top. */
  private void loseDisks() {
    int site = anySite();
    int spare = (nodes.get(site) - 1) / 2 - disksLost[site];
    if (spare == 0) return;
    int count = dice.chance(0.5) ? spare : dice.between(1, spare);
    disksLost[site] += count;
    Nodes victims =
        count == 1 && dice.chance(0.5) ? Nodes.of(site, Pick.LEADER) : Nodes.count(site, count);
    Fault.Disk disk = dice.chance(0.5) ? Fault.Disk.EMPTY : Fault.Disk.OLD;
    Fault loss = once(new Fault.Stop(victims, dice.chance(0.5), disk, dice.scale(0.01, 10)));
    if (dice.chance(0.4)) {
      double atS = loss.atS() + (dice.chance(0.5) ? dice.upTo(loss.forS()) : loss.forS());
      var outage = new Fault.Stop(Nodes.of(site, Pick.ALL), true, Fault.Disk.INTACT, 0);
      add(atS + dice.scale(0.001, 0.5), dice.scale(0.01, 2), outage);
    }
  }

  /**
   * A minority falls behind, and returns just as the leader forgets: a majority that lacks entries.
   */
  private void forgetBesideLaggards() {
    int site = anySite();
    int minority = (nodes.get(site) - 1) / 2;
    if (disksLost[site] == minority) return;
    disksLost[site]++;
    Fault lag = once(new Fault.Unplug(Nodes.count(site, minority)));
    Fault.Disk disk = dice.chance(0.5) ? Fault.Disk.EMPTY : Fault.Disk.OLD;
    var loss = new Fault.Stop(Nodes.of(site, Pick.LEADER), false, disk, dice.scale(0.5, 10));
    add(lag.atS() + lag.forS() * dice.scale(0.9, 1), dice.scale(0.01, 0.3), loss);
  }

  private void rollingCrashes() {
    Nodes victims = dice.chance(0.5) ? Nodes.of(anySite(), Pick.LEADER) : Nodes.count(anySite(), 1);
    recur(new Fault.Stop(victims, dice.chance(0.5), Fault.Disk.INTACT, 0));
  }

  /** With equal disks every node has an entry by the time that a majority has. */
  private void unevenDisks() {
    var some = new Nodes(Nodes.ALL_SITES, Pick.COUNT, dice.between(1, 2));
    once(new Fault.SlowDisk(some, dice.scale(3, 20)));
  }

  /** Errors that overlap add up, and the contract covers an hour. */
  private void stepClocks() {
    int millis = Math.min(clockErrorLeftMillis, (int) dice.scale(1000, 4.0 * HOUR_MILLIS));
    clockErrorLeftMillis -= millis;
    once(new Fault.Clock(anyNodes(), dice.chance(0.5) ? millis : -millis));
  }

  private Fault once(Fault.Action action) {
    return add(dice.upTo(durationS), dice.chance(0.7) ? 0.5 + dice.upTo(5) : brief(), action);
  }

  /** A fault that would outlast the load ends with it, which leaves the least time to settle. */
  private Fault add(double atS, double forS, Fault.Action action) {
    double startS = wholeMillis(Math.min(atS, durationS - 0.01));
    Fault fault = Fault.once(startS, wholeMillis(Math.min(forS, durationS - startS)), action);
    faults.add(fault);
    return fault;
  }

  private void recur(Fault.Action action) {
    double forS = wholeMillis(brief());
    double everyS = forS + wholeMillis(brief());
    int times = Math.min(dice.between(2, 8), (int) (durationS / everyS));
    double atS = wholeMillis(dice.upTo(durationS - times * everyS));
    faults.add(new Fault(atS, forS, times, everyS, action));
  }

  private double brief() {
    return dice.scale(0.02, 2);
  }

  private Links split(boolean oneWay) {
    List<Integer> side = dice.someBelow(nodes.size(), dice.between(1, nodes.size() - 1));
    return new Links(side, List.of(), oneWay);
  }

  private Links oneLink(boolean oneWay) {
    int a = anySite();
    int b = (a + dice.between(1, nodes.size() - 1)) % nodes.size();
    return new Links(List.of(a), List.of(b), oneWay);
  }

  private Nodes anyNodes() {
    int site = dice.chance(0.1) ? Nodes.ALL_SITES : anySite();
    Pick pick = dice.oneOf(List.of(Pick.LEADER, Pick.LEADER, Pick.COUNT, Pick.MINORITY, Pick.ALL));
    return new Nodes(site, pick, pick == Pick.COUNT ? dice.between(1, 3) : 0);
  }

  private int anySite() {
    return dice.chance(0.3) ? dice.oneOf(stewards) : dice.between(0, nodes.size() - 1);
  }

  private static double wholeMillis(double seconds) {
    return Math.floor(seconds * 1000) / 1000;
  }
}
