package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "refund",
    description = "Give back units of a redemption or a capture.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":it counts",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":refused, or the ID was not charged",
      Exit.UNDECIDED + ":it may have counted; run it again"
    },
    footer = {"", "Example: ./escrow refund acme job-1234 --total 2"})
final class RefundCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ACCOUNT")
  String account = "";

  @Parameters(index = "1", paramLabel = "ID", description = "The redemption's ID.")
  String id = "";

  @Option(
      names = "--total",
      paramLabel = "N",
      description = "All that is to have been refunded of it (default: the whole charge).")
  @Nullable Long total;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      Reply reply = total == null ? refundAll(client) : client.refund(account, id, total);
      ObjectNode json = Output.toJson(reply).put("account", account).put("id", id);
      if (reply instanceof Reply.Refund refund) {
        output.print(json, describe(refund));
      } else if (reply instanceof Reply.Problem problem) {
        output.printProblem(json, Output.toText(problem));
      }
      return Exit.of(reply);
    }
  }

  private Reply refundAll(EscrowClient client) {
    Reply found = client.lookup(account, id);
    return found instanceof Reply.Yes charge ? client.refund(account, id, charge.units()) : found;
  }

  private String describe(Reply.Refund refund) {
    return "%srefunded %d in all to %s (ID %s)%s"
        .formatted(
            refund.replayed() ? "already " : "",
            refund.units(),
            account,
            id,
            refund.complete() ? "" : "; some sites will apply it once they are in reach");
  }
}
