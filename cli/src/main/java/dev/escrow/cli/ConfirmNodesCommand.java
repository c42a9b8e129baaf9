package dev.escrow.cli;

import dev.escrow.server.config.ClusterFile;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-nodes",
    description = {
      "Found a new site, or start one whose machines have restarted and that no other site can"
          + " vouch for. It takes the role admin.",
      "Give it the newest cluster file, never a node's own copy, which may come from an old image."
          + " A node whose file lists other nodes for its site refuses. The file must not retire a"
          + " node that may still be a member."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":the site has a leader",
      Exit.BAD_INPUT + ":bad input or token, or a node's cluster file differs",
      Exit.UNDECIDED + ":the site is still waiting"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow confirm-nodes iad --config prod/cluster.json --ca prod/tls/ca.pem"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ConfirmNodesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SITE", description = "The site that waits.")
  String site;

  @Mixin Election election = new Election();
  @Mixin Operator operator = new Operator();

  @Override
  public Integer call() throws InterruptedException {
    ClusterFile.Site listed =
        operator.clusterFile().sites().stream()
            .filter(each -> each.name().equals(site))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("the cluster file has no site " + site));
    String path = "/v1/sites/" + site + "/nodes/" + String.join(",", listed.markedNodeNames());
    operator.findNodes();
    if (operator.callEach(site, "PUT", path).isEmpty()) {
      throw new Operator.Undecided("no node of " + site + " answers");
    }
    // A node takes the word for only a few seconds.
    election.awaitLeader(operator, site, () -> operator.callEach(site, "PUT", path));
    System.out.println(site + " has a leader.");
    return Exit.YES;
  }
}
