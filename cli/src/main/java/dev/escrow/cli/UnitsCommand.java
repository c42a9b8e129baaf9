package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code buy}, {@code redeem} and {@code withdraw} share. */
@Command(
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":it counts",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":refused",
      Exit.UNDECIDED + ":it may have counted; run it again with the same --id"
    })
abstract class UnitsCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ACCOUNT")
  String account = "";

  @Parameters(index = "1", paramLabel = "UNITS")
  long units;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Counts once however often it is sent (default: a newly minted one).")
  @Nullable String id;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  private final Call.Kind kind;
  private final String pastTense;

  UnitsCommand(Call.Kind kind, String pastTense) {
    this.kind = kind;
    this.pastTense = pastTense;
  }

  Reply send(EscrowClient client, String sentId, long sentUnits) throws IOException {
    return client.call(new Call(kind, account, sentId, sentUnits).awaitingDecision());
  }

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      String sentId = id == null ? client.newId() : id;
      Reply reply = send(client, sentId, units);
      ObjectNode json = Output.toJson(reply).put("account", account).put("id", sentId);
      if (reply instanceof Reply.Yes yes) {
        output.print(
            json,
            "%s%s %d for %s at %s (ID %s)"
                .formatted(
                    yes.replayed() ? "already " : "",
                    pastTense,
                    yes.units(),
                    account,
                    yes.site(),
                    sentId));
      } else if (reply instanceof Reply.Problem problem) {
        String advice = problem.code().unresolved() ? "\nRun it again with --id " + sentId : "";
        output.printProblem(json, Output.toText(problem) + advice);
      }
      return Exit.of(reply);
    }
  }
}
