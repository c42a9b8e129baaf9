package dev.escrow.cli;

import dev.escrow.server.config.ClusterFile;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-lost",
    description = {
      "Start a site that is waiting for a node that is gone, or that never joined. It takes the"
          + " role admin.",
      "The site counts that node as an empty disk. Nothing is lost as long as the nodes that you"
          + " declare lost and those with empty, restored or damaged disks are together fewer than"
          + " half of the site. It does no harm if the node comes back."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":the site has a leader",
      Exit.BAD_INPUT + ":bad input or token, the node answers, or too many disks would be lost",
      Exit.UNDECIDED + ":the site is still waiting"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow declare-lost iad-2 --config prod/cluster.json --ca prod/tls/ca.pem"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class DeclareLostCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes of one site.")
  List<String> names;

  @Mixin Election election = new Election();
  @Mixin Operator operator = new Operator();

  @Override
  public Integer call() throws InterruptedException {
    String site = siteOfTheNodes();
    operator.findNodes();
    for (String name : names) {
      if (operator.callEach(site, "PUT", "/v1/nodes/" + name + "/lost").isEmpty()) {
        throw new Operator.Undecided("no node of " + site + " answers");
      }
    }
    election.awaitLeader(operator, site);
    System.out.printf(
        "%s has a leader. Now replace or retire %s, or the next outage will need this again.%n",
        site, String.join(", ", names));
    return Exit.YES;
  }

  private String siteOfTheNodes() {
    ClusterFile file = operator.clusterFile();
    List<Integer> sites = names.stream().map(name -> file.find(name).site()).distinct().toList();
    if (sites.size() > 1) {
      throw new IllegalArgumentException("name the nodes of one site at a time");
    }
    return file.sites().get(sites.getFirst()).name();
  }
}
