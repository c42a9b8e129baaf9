package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import java.util.Collections;
import java.util.List;

/** Something that goes wrong {@code times} times, {@code everyS} apart, for {@code forS} each. */
public record Fault(double atS, double forS, int times, double everyS, Action action) {
  public Fault {
    require(atS >= 0 && forS > 0, "a fault needs at_s of 0 or more and for_s above 0");
    require(times >= 1, "times must be at least 1");
    require(times == 1 || everyS > 0, "a fault that recurs needs every_s above 0");
  }

  public static Fault once(double atS, double forS, Action action) {
    return new Fault(atS, forS, 1, 0, action);
  }

  public double startS(int occurrence) {
    return atS + occurrence * everyS;
  }

  /** What a fault does. */
  public sealed interface Action {
    /** The name in the file, such as {@code power_loss}. */
    default String verb() {
      return switch (this) {
        case Cut cut -> "cut";
        case Degrade degrade -> "degrade";
        case Stop stop -> stop.powerLoss ? "power_loss" : "kill";
        case Pause pause -> "pause";
        case Unplug unplug -> "unplug";
        case SlowDisk slowDisk -> "slow_disk";
        case Clock clock -> "clock";
      };
    }
  }

  public sealed interface OnLinks extends Action {
    Links links();
  }

  public sealed interface OnNodes extends Action {
    Nodes nodes();
  }

  public record Cut(Links links) implements OnLinks {}

  public record Degrade(Links links, double delayMs, double loss) implements OnLinks {
    public Degrade {
      require(delayMs >= 0, "delay_ms cannot be negative");
      require(loss >= 0 && loss <= 1, "loss must be from 0 to 1");
    }
  }

  /** A {@code kill} or a {@code power_loss}. {@code ageS} matters only for an old disk. */
  public record Stop(Nodes nodes, boolean powerLoss, Disk disk, double ageS) implements OnNodes {
    public Stop {
      require(disk != Disk.OLD || ageS > 0, "an old disk needs age_s above 0");
    }
  }

  public record Pause(Nodes nodes) implements OnNodes {}

  public record Unplug(Nodes nodes) implements OnNodes {}

  public record SlowDisk(Nodes nodes, double delayMs) implements OnNodes {
    public SlowDisk {
      require(delayMs >= 0, "delay_ms cannot be negative");
    }
  }

  public record Clock(Nodes nodes, long offsetMs) implements OnNodes {}

  /** What a stopped node restarts with, from the least harm to the most. */
  public enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  /** The links between two sets of sites. An empty {@code b} is the rest. */
  public record Links(List<Integer> a, List<Integer> b, boolean oneWay) {
    public Links {
      a = List.copyOf(a);
      b = List.copyOf(b);
      require(!a.isEmpty(), "a needs a site");
      require(Collections.disjoint(a, b), "a site cannot be in both a and b");
    }

    public static Links around(Integer... sites) {
      return new Links(List.of(sites), List.of(), false);
    }

    public boolean covers(int from, int to) {
      return leads(from, to) || (!oneWay && leads(to, from));
    }

    private boolean leads(int inA, int inB) {
      return a.contains(inA) && (b.isEmpty() ? !a.contains(inB) : b.contains(inB));
    }
  }

  /**
   * The nodes that a fault picks.
   *
   * @param site a site, {@link #ANY_SITE} or {@link #ALL_SITES}
   * @param count how many, for {@link Pick#COUNT}
   */
  public record Nodes(int site, Pick pick, int count) {
    public static final int ANY_SITE = -1;
    public static final int ALL_SITES = -2;

    public Nodes {
      require(count >= 0, "nodes cannot be negative");
    }

    public static Nodes count(int site, int count) {
      return new Nodes(site, Pick.COUNT, count);
    }

    public static Nodes of(int site, Pick pick) {
      return new Nodes(site, pick, 0);
    }
  }

  public enum Pick {
    COUNT,
    MINORITY,
    ALL,
    LEADER
  }
}
