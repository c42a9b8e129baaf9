package dev.escrow.server.config;

import static dev.escrow.server.config.JsonFiles.required;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of each site's nodes, in order. A node is known by its position, so none may move. */
public record NodePositions(List<List<String>> sites) {
  public NodePositions {
    sites = List.copyOf(required(sites, "sites"));
  }

  public static NodePositions of(ClusterFile file) {
    return new NodePositions(file.sites().stream().map(ClusterFile.Site::nodeNames).toList());
  }

  /** Names have no spaces or line breaks. */
  public byte[] encode() {
    return sites.stream()
        .map(names -> String.join(" ", names))
        .collect(joining("\n"))
        .getBytes(UTF_8);
  }

  public static NodePositions decode(byte[] bytes) {
    return new NodePositions(
        new String(bytes, UTF_8).lines().map(line -> List.of(line.split(" ", -1))).toList());
  }

  /**
   * For a list from which retired nodes may have been cut: puts those back where the file has them.
   * A name that the file lacks is a newer node's, which has taken such a position.
   */
  public NodePositions withTheRetiredOf(ClusterFile file) {
    var whole = new ArrayList<List<String>>();
    for (int site = 0; site < sites.size(); site++) {
      var names = new ArrayList<>(sites.get(site));
      ClusterFile.Site inFile = file.sites().get(site);
      List<String> all = inFile.nodeNames();
      for (int node = 0; node < Math.min(all.size(), names.size()); node++) {
        boolean onceRetired = !inFile.members().contains(node) || inFile.returns().contains(node);
        if (onceRetired && !names.contains(all.get(node)) && all.contains(names.get(node))) {
          names.add(node, all.get(node));
        }
      }
      whole.add(names);
    }
    return new NodePositions(whole);
  }

  /** For a node with no record of positions. Names of the form SITE-N are given out in order. */
  public static void checkNumbersRise(ClusterFile file, String remedy) {
    for (ClusterFile.Site site : file.sites()) {
      Pattern numbered = Pattern.compile(Pattern.quote(site.name()) + "-([0-9]{1,9})");
      int last = -1;
      for (ClusterFile.Member node : site.nodes()) {
        String name = node.name();
        Matcher match = numbered.matcher(name);
        if (match.matches()) {
          int number = Integer.parseInt(match.group(1));
          if (number < last) {
            throw new SetupException(
                "in the cluster file, %s comes after a higher number, so it seems to have moved; put the nodes back in order, or %s"
                    .formatted(name, remedy));
          }
          last = number;
        }
      }
    }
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
    Optional<String> moved = movedIn(next);
    if (moved.isPresent()) {
      throw new SetupException(
          moved.get() + " has moved; a node keeps its position, and new ones are appended");
    }
  }

  /** The first node that the file has at another position. */
  public Optional<String> movedIn(ClusterFile next) {
    for (int site = 0; site < Math.min(sites.size(), next.sites().size()); site++) {
      List<String> names = sites.get(site);
      List<String> nextNames = next.sites().get(site).nodeNames();
      for (String name : names) {
        if (nextNames.contains(name) && nextNames.indexOf(name) != names.indexOf(name)) {
          return Optional.of(name);
        }
      }
    }
    return Optional.empty();
  }
}
