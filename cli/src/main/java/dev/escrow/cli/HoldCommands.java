package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.HoldState;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that make a hold and act on it. A hold is kept by one site, which they name. */
final class HoldCommands {
  private static final String UNDECIDED =
      Exit.UNDECIDED + ":no decision yet; run it again with the same ID";

  private HoldCommands() {}

  @Command(
      exitCodeListHeading = "%nExit codes:%n",
      exitCodeList = {
        Exit.YES + ":done",
        Exit.BAD_INPUT + ":bad input or token",
        Exit.NO + ":refused, or the hold has closed or is unknown",
        UNDECIDED
      })
  abstract static class HoldCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "ACCOUNT")
    String account = "";

    @Mixin ClusterOptions cluster = new ClusterOptions();
    @Mixin Output output = new Output();

    abstract Call toCall(EscrowClient client);

    /** Whether the command has had its way, now that the hold is so. */
    boolean isDone(Reply.Hold hold) {
      return true;
    }

    @Override
    public Integer call() throws IOException {
      try (EscrowClient client = cluster.connect(cluster.site())) {
        Call call = toCall(client);
        Reply reply = client.call(call.awaitingDecision());
        ObjectNode json = Output.toJson(reply).put("account", account).put("id", call.id());
        if (reply instanceof Reply.Hold hold) {
          output.print(json, describe(call, hold));
        } else if (reply instanceof Reply.Problem problem) {
          boolean needsId = problem.code().unresolved() && call.kind() == Call.Kind.HOLD;
          output.printProblem(
              json,
              Output.toText(problem) + (needsId ? "\nRun it again with --id " + call.id() : ""));
        }
        return reply instanceof Reply.Hold hold && !isDone(hold) ? Exit.NO : Exit.of(reply);
      }
    }

    private String describe(Call call, Reply.Hold hold) {
      String state =
          switch (hold.state()) {
            case OPEN -> "holding " + hold.units();
            case CAPTURED -> "captured %d of %d".formatted(hold.captured(), hold.units());
            case RELEASED -> "released " + hold.units();
            case TIMED_OUT -> "timed out, which freed " + hold.units();
          };
      return "%s%s for %s at %s (ID %s)"
          .formatted(hold.replayed() ? "already " : "", state, account, hold.site(), call.id());
    }
  }

  /** A command about a hold that has been made. */
  abstract static class LaterCommand extends HoldCommand {
    @Parameters(
        index = "1",
        paramLabel = "ID",
        description = "The hold's ID. Unless it is a minted one, give the hold's site with --site.")
    String id = "";

    String holdsSite() {
      MintedId minted = MintedId.parse(id);
      return minted == null ? cluster.site() : minted.site();
    }
  }

  @Command(
      name = "hold",
      description = "Reserve an account's units for a job, all or nothing.",
      footer = {"", "Example: ./escrow hold acme 50 --site fra --id job-1234 --for 600"})
  static final class Hold extends HoldCommand {
    @Parameters(index = "1", paramLabel = "UNITS")
    long units;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description =
            "Makes one hold however often it is sent to the site (default: a newly minted one).")
    @Nullable String id;

    @Option(
        names = "--for",
        paramLabel = "SECONDS",
        description = "When the hold times out (default: ${DEFAULT-VALUE}).")
    long seconds = Call.DEFAULT_HOLD_SECONDS;

    @Override
    Call toCall(EscrowClient client) {
      return Call.hold(account, id == null ? client.newId() : id, units, seconds);
    }

    /** An ID whose hold has closed reserves nothing. */
    @Override
    boolean isDone(Reply.Hold hold) {
      return hold.state() == HoldState.OPEN;
    }
  }

  @Command(
      name = "capture",
      description = "Redeem some of a hold's units, and free the rest.",
      footer = {"", "Example: ./escrow capture acme job-1234 30 --site fra"})
  static final class Capture extends LaterCommand {
    @Parameters(index = "2", paramLabel = "UNITS")
    long units;

    @Override
    Call toCall(EscrowClient client) {
      return Call.capture(account, holdsSite(), id, units);
    }
  }

  @Command(
      name = "release",
      description = "Free all of a hold's units.",
      footer = {"", "Example: ./escrow release acme job-1234 --site fra"})
  static final class Release extends LaterCommand {
    @Override
    Call toCall(EscrowClient client) {
      return Call.release(account, holdsSite(), id);
    }
  }

  @Command(
      name = "extend",
      description = "Keep a hold open for longer.",
      footer = {"", "Example: ./escrow extend acme job-1234 --for 600 --site fra"})
  static final class Extend extends LaterCommand {
    @Option(
        names = "--for",
        required = true,
        paramLabel = "SECONDS",
        description = "It stays open for at least this long from now.")
    long seconds;

    @Override
    Call toCall(EscrowClient client) {
      return Call.extend(account, holdsSite(), id, seconds);
    }
  }

  @Command(
      name = "show-hold",
      description = "Show whether a hold is open, or how it was closed.",
      footer = {"", "Example: ./escrow show-hold acme job-1234 --site fra"})
  static final class Show extends LaterCommand {
    @Override
    Call toCall(EscrowClient client) {
      return Call.getHold(account, holdsSite(), id);
    }
  }
}
