package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "close",
    description = "Freeze an account, and withdraw all that it has.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":it is frozen everywhere, and has nothing left",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":a site is out of reach or a hold is open; run it again"
    },
    footer = {"", "Example: ./escrow close acme"})
final class CloseCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ACCOUNT")
  String account = "";

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  /** By this run. */
  private long withdrawn;

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      Reply reply = close(client);
      ObjectNode json = Output.toJson(reply).put("account", account).put("units", withdrawn);
      if (reply instanceof Reply.Problem problem) {
        output.printProblem(
            json,
            "%s is not closed; withdrew %d%n%s"
                .formatted(account, withdrawn, Output.toText(problem)));
        return Exit.of(problem) == Exit.BAD_INPUT ? Exit.BAD_INPUT : Exit.UNDECIDED;
      }
      output.print(json, "%s is closed; withdrew %d".formatted(account, withdrawn));
      return Exit.YES;
    }
  }

  /** Gives the empty balance, or else a problem. */
  private Reply close(EscrowClient client) {
    Reply freeze = client.freeze(account);
    if (!(freeze instanceof Reply.Freeze(List<String> sites, boolean complete))) {
      return freeze;
    }
    if (!complete) {
      return notYet("it is frozen only at " + sites);
    }
    Reply withdrawal =
        WithdrawCommand.takeAvailable(
            client, cluster.site(), Call.withdraw(account, client.newId(), Call.MAX_UNITS));
    if (!(withdrawal instanceof Reply.Yes taken)) {
      return withdrawal;
    }
    withdrawn = taken.units();
    Reply read = WithdrawCommand.completeBalance(client, account);
    return read instanceof Reply.Balance left && left.remaining() > 0
        ? notYet(
            "%d units remain, of which %d are in open holds"
                .formatted(left.remaining(), left.reserved()))
        : read;
  }

  private static Reply notYet(String reason) {
    return new Reply.Problem(Code.UNAVAILABLE, reason + "; run it again later");
  }
}
