package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lookup",
    description = "Say whether a redemption, a purchase or a withdrawal has counted.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":it has counted",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":it has not, or its ID has expired",
      Exit.UNDECIDED + ":that is not known now; run it again"
    },
    footer = {"", "Example: ./escrow lookup acme order-17 --purchase"})
final class LookupCommand implements Callable<Integer> {
  static final class Kind {
    @Option(names = "--purchase", description = "The ID is a purchase's.")
    boolean purchase;

    @Option(names = "--withdrawal", description = "The ID is a withdrawal's.")
    boolean withdrawal;

    Call.Kind lookup() {
      if (purchase) {
        return Call.Kind.LOOKUP_PURCHASE;
      }
      return withdrawal ? Call.Kind.LOOKUP_WITHDRAWAL : Call.Kind.LOOKUP;
    }
  }

  @Parameters(index = "0", paramLabel = "ACCOUNT")
  String account = "";

  @Parameters(index = "1", paramLabel = "ID", description = "By default, a redemption's ID.")
  String id = "";

  @ArgGroup Kind kind = new Kind();
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      Reply reply = client.call(new Call(kind.lookup(), account, id, 0));
      ObjectNode json = Output.toJson(reply).put("account", account).put("id", id);
      if (reply instanceof Reply.Yes yes) {
        output.print(
            json,
            "ID %s of %s has counted for %d, at %s"
                .formatted(id, account, yes.units(), yes.site()));
      } else if (reply instanceof Reply.Problem problem) {
        output.printProblem(json, Output.toText(problem));
      }
      return Exit.of(reply);
    }
  }
}
