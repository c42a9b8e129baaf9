package dev.escrow.server.config;

import static dev.escrow.server.config.JsonFiles.required;

import java.nio.file.Path;
import java.util.List;

/** The names of each site's nodes, in order. A node is known by its position, so none may move. */
public record NodePositions(List<List<String>> sites) {
  public NodePositions {
    sites = List.copyOf(required(sites, "sites"));
  }

  public static NodePositions of(ClusterFile file) {
    return new NodePositions(file.sites().stream().map(ClusterFile.Site::nodeNames).toList());
  }

  /** For positions that were read from a record, with the remedy if that is the one at fault. */
  public void checkKeptBy(ClusterFile next, Path record, String remedy) {
    try {
      checkKeptBy(next);
    } catch (SetupException moved) {
      throw new SetupException(
          "in the cluster file, %s; put the nodes back in the order of %s, or %s if the other nodes have never had that order"
              .formatted(moved.getMessage(), record, remedy));
    }
  }

  public void checkKeptBy(ClusterFile next) {
    for (int site = 0; site < Math.min(sites.size(), next.sites().size()); site++) {
      List<String> names = sites.get(site);
      List<String> nextNames = next.sites().get(site).nodeNames();
      for (String name : names) {
        if (nextNames.contains(name) && nextNames.indexOf(name) != names.indexOf(name)) {
          throw new SetupException(
              name + " has moved; a node keeps its position, and new ones are appended");
        }
      }
    }
  }
}
