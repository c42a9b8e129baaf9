package dev.escrow.cli;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description =
        "Write what remains in each account as lines of JSON. From a cluster, it is exact only without load.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":written",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":written, but incomplete"
    },
    footer = {"", "Example: ./escrow export balances.jsonl --from-archive .demo/archive"})
@SuppressWarnings("NullAway.Init") // picocli fills in the parameter.
final class ExportCommand implements Callable<Integer> {
  private static final int READS_AT_ONCE = 2_000;

  @Parameters(paramLabel = "FILE")
  Path file;

  @Option(
      names = "--from-archive",
      paramLabel = "DIR",
      description = "Read this archive, and ask no cluster.")
  @Nullable Path archive;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<Balances.Line> lines = new ArrayList<>();
    boolean complete;
    if (archive != null) {
      complete = Balances.export(archive, lines::add);
    } else {
      AccountsCommand.Listing listing = AccountsCommand.list(cluster, cluster.sites().keySet());
      FeedReply.Failure failure = listing.failure();
      if (failure != null && listing.answered().isEmpty()) {
        return output.printFailure(failure);
      }
      complete = addBalances(listing, lines) && failure == null;
    }
    Files.write(file, lines.stream().map(BalanceLines::format).toList());
    output.print(
        Output.object().put("lines", lines.size()).put("complete", complete),
        "Wrote %d lines to %s.".formatted(lines.size(), file)
            + (complete ? "" : " It is incomplete: some accounts may be missing or wrong."));
    return complete ? Exit.YES : Exit.UNDECIDED;
  }

  /**
   * An account whose totals are not known is left out. Returns whether every balance was complete.
   */
  private boolean addBalances(AccountsCommand.Listing listing, List<Balances.Line> lines)
      throws IOException {
    boolean complete = true;
    try (EscrowClient client =
        cluster.connect(requireNonNullElse(cluster.site, listing.answered().getFirst()))) {
      for (List<String> some :
          listing.accounts().stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
        for (var each : Balances.read(client, some).entrySet()) {
          complete &= each.getValue() instanceof Reply.Balance;
          long units = remainingIn(each.getValue());
          if (units > 0) {
            lines.add(new Balances.Line(each.getKey(), units, null));
          }
        }
      }
    }
    return complete;
  }

  private static long remainingIn(Reply reply) {
    return switch (reply) {
      case Reply.Balance balance -> balance.remaining();
      case Reply.PartialBalance partial ->
          partial.totals().map(Reply.UncheckedTotals::remaining).orElse(0L);
      default -> 0;
    };
  }
}
