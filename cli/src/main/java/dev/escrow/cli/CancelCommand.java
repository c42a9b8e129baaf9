package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = "End a redemption that was undecided, unless it has had a yes.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":it is cancelled",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":it has been charged, or the ID has expired",
      Exit.UNDECIDED + ":it is not decided yet; run it again"
    },
    footer = {
      "",
      "Cancel your own ID at each site that it was sent to. Any site will do for a minted ID.",
      "",
      "Example: ./escrow cancel acme job-1234"
    })
final class CancelCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ACCOUNT")
  String account = "";

  @Parameters(index = "1", paramLabel = "ID", description = "The redemption's ID.")
  String id = "";

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      Reply reply = client.cancel(account, id);
      ObjectNode json = Output.toJson(reply).put("account", account).put("id", id);
      if (reply instanceof Reply.Cancellation outcome) {
        output.print(json, describe(outcome));
        return outcome.cancelled() ? Exit.YES : Exit.NO;
      }
      output.printProblem(json, Output.toText((Reply.Problem) reply));
      return Exit.of(reply);
    }
  }

  private String describe(Reply.Cancellation outcome) {
    return outcome.cancelled()
        ? "cancelled for %s at %s (ID %s)".formatted(account, outcome.site(), id)
        : "not cancelled: already redeemed %d for %s at %s (ID %s)"
            .formatted(outcome.units(), account, outcome.site(), id);
  }
}
