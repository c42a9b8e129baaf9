package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import java.util.Arrays;
import java.util.List;

/** A network file. Everywhere else a site is its position in {@code sites}. */
public record Wan(List<String> sites, double[][] rttMs) {
  /** The checks keep sets of sites in the bits of a long. */
  public static final int MAX_SITES = Long.SIZE - 1;

  public Wan {
    sites = List.copyOf(sites);
    int size = sites.size();
    require(size >= 1 && size <= MAX_SITES, "a network has 1 to " + MAX_SITES + " sites");
    require(sites.stream().distinct().count() == size, "a site is named twice");
    require(
        rttMs.length == size && Arrays.stream(rttMs).allMatch(row -> row.length == size),
        "rtt_ms needs a row and a column for each site");
    for (int a = 0; a < size; a++) {
      for (int b = 0; b < size; b++) {
        require(rttMs[a][b] >= 0, "a round trip cannot be negative");
        require(rttMs[a][b] == rttMs[b][a], "rtt_ms must be symmetric");
      }
    }
  }

  public int size() {
    return sites.size();
  }

  public int site(String name) {
    int site = sites.indexOf(name);
    require(site >= 0, "unknown site \"" + name + "\"; the network has " + sites);
    return site;
  }

  public long oneWayNanos(int from, int to) {
    return Math.round(rttMs[from][to] * 1e6 / 2);
  }

  /** The network of just these sites, in the order given. */
  public Wan only(List<String> names) {
    double[][] kept = new double[names.size()][];
    for (int a = 0; a < kept.length; a++) {
      double[] row = rttMs[site(names.get(a))];
      kept[a] = names.stream().mapToDouble(name -> row[site(name)]).toArray();
    }
    return new Wan(names, kept);
  }
}
