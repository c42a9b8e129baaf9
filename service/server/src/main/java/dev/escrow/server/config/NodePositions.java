package dev.escrow.server.config;

import static dev.escrow.server.config.JsonFiles.required;

import java.util.List;

/** The names of each site's nodes, in order. A node is known by its position, so none may move. */
public record NodePositions(List<List<String>> sites) {
  public NodePositions {
    sites = List.copyOf(required(sites, "sites"));
  }

  public static NodePositions of(ClusterFile file) {
    return new NodePositions(file.sites().stream().map(ClusterFile.Site::nodeNames).toList());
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
