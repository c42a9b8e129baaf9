package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that stop an account's spending, and let it go on. */
final class FreezeCommands {
  private FreezeCommands() {}

  @Command(
      exitCodeListHeading = "%nExit codes:%n",
      exitCodeList = {
        Exit.YES + ":every site has applied it",
        Exit.BAD_INPUT + ":bad input or token",
        Exit.UNDECIDED + ":some sites have not; run it again"
      })
  abstract static class FreezeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ACCOUNT")
    String account = "";

    @Mixin ClusterOptions cluster = new ClusterOptions();
    @Mixin Output output = new Output();

    private final Function<String, Call> toCall;
    private final String state;

    FreezeCommand(Function<String, Call> toCall, String state) {
      this.toCall = toCall;
      this.state = state;
    }

    @Override
    public Integer call() throws IOException {
      try (EscrowClient client = cluster.connect(cluster.site())) {
        Reply reply = client.call(toCall.apply(account));
        ObjectNode json = Output.toJson(reply).put("account", account);
        if (reply instanceof Reply.Freeze(List<String> sites, boolean complete)) {
          String where =
              complete ? "every site" : "only " + sites + "; run it again for the others";
          output.print(json, "%s is %s at %s".formatted(account, state, where));
          return complete ? Exit.YES : Exit.UNDECIDED;
        }
        output.printProblem(json, Output.toText((Reply.Problem) reply));
        return Exit.of(reply);
      }
    }
  }

  @Command(
      name = "freeze",
      description = "Refuse an account's new redemptions and holds.",
      footer = {"", "Example: ./escrow freeze acme"})
  static final class Freeze extends FreezeCommand {
    Freeze() {
      super(Call::freeze, "frozen");
    }
  }

  @Command(
      name = "unfreeze",
      description = "Let a frozen account spend again.",
      footer = {"", "Example: ./escrow unfreeze acme"})
  static final class Unfreeze extends FreezeCommand {
    Unfreeze() {
      super(Call::unfreeze, "unfrozen");
    }
  }
}
