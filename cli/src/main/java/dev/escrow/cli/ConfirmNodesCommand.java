package dev.escrow.cli;

import dev.escrow.server.config.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-nodes",
    description = {
      "Found a new site, or start one whose machines have restarted and that no other site can"
          + " vouch for. It takes the role admin.",
      "It also starts a site most of whose data folders are empty, and gives up what they held."
          + " So read the site's alarm first.",
      "Give it the newest cluster file, never a node's own copy, which may come from an old image."
          + " A node whose file lists other nodes for its site refuses."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":each site has a leader",
      Exit.BAD_INPUT + ":bad input or token, or a node's cluster file differs",
      Exit.UNDECIDED + ":a site is still waiting"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow confirm-nodes iad --config prod/cluster.json --ca prod/tls/ca.pem"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ConfirmNodesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SITE", arity = "1..*", description = "The sites that wait.")
  List<String> sites;

  @Mixin Election election = new Election();
  @Mixin Operator operator = new Operator();

  @Override
  public Integer call() throws InterruptedException {
    ClusterFile file = operator.clusterFile();
    List<Callable<String>> confirmations = new ArrayList<>();
    for (String site : sites) {
      String path = pathFor(site, file);
      confirmations.add(() -> confirm(site, path));
    }
    operator.findNodes();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> outcomes = threads.invokeAll(confirmations);
      outcomes.stream()
          .filter(outcome -> outcome.state() == Future.State.SUCCESS)
          .forEach(outcome -> System.out.println(outcome.resultNow()));
      outcomes.forEach(Operator::throwIfRefused);
    }
    return Exit.YES;
  }

  private static String pathFor(String site, ClusterFile file) {
    ClusterFile.Site listed =
        file.sites().stream()
            .filter(each -> each.name().equals(site))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("the cluster file has no site " + site));
    return "/v1/sites/" + site + "/nodes/" + String.join(",", listed.markedNodeNames());
  }

  private String confirm(String site, String path) throws InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        // A node takes the word for only a few seconds.
        List<Future<?>> loops = operator.repeatToEach(threads, site, "PUT", path);
        if (operator.callEach(site, "PUT", path).isEmpty()) {
          throw new Operator.Undecided("no node of " + site + " answers");
        }
        election.awaitLeader(operator, site, () -> loops.forEach(Operator::throwIfRefused));
      } finally {
        threads.shutdownNow();
      }
    }
    return site + " has a leader.";
  }
}
