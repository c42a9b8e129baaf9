package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Buy the units on each line of an export. A rerun within 30 days adds nothing.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":every line has counted",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":a line was refused",
      Exit.UNDECIDED + ":a line got no answer; run it again with the same --batch"
    },
    footer = {"", "Example: ./escrow import balances.jsonl --batch restore-2027-01"})
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ImportCommand implements Callable<Integer> {
  private static final int PURCHASES_AT_ONCE = 2_000;

  @Parameters(paramLabel = "FILE")
  Path file;

  @Option(
      names = "--batch",
      required = true,
      paramLabel = "NAME",
      description = "Becomes part of each purchase's ID. Use the same name for a rerun.")
  String batch;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    List<Call> purchases = purchases();
    List<Reply> replies = new ArrayList<>();
    try (EscrowClient client = cluster.connect(cluster.site())) {
      for (List<Call> some :
          purchases.stream().gather(Gatherers.windowFixed(PURCHASES_AT_ONCE)).toList()) {
        List<Reply> latest =
            some.stream().map(client::callAsync).toList().stream()
                .map(CompletableFuture::join)
                .toList();
        replies.addAll(latest);
        if (latest.stream().noneMatch(Reply.Yes.class::isInstance)) {
          break; // The cluster is down or the token is wrong, so the rest would fail too.
        }
      }
    }
    report(purchases, replies);
    return Exit.ofAll(replies.stream().mapToInt(Exit::of));
  }

  /**
   * Checks the whole file before anything is bought. An ID numbers a line among its account's, so a
   * rerun is safe even if other accounts' lines have been added or removed.
   */
  private List<Call> purchases() throws IOException {
    if (!batch.matches("[!-~]{1,200}")) {
      throw new IllegalArgumentException("--batch is 1 to 200 visible ASCII characters");
    }
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("cannot read " + file);
    }
    // A valid line is ASCII, and this decoding lets any other be refused by its number.
    List<String> lines = Files.readAllLines(file, ISO_8859_1);
    List<Call> purchases = new ArrayList<>();
    Map<String, Integer> linesByAccount = new HashMap<>();
    for (int i = 0; i < lines.size(); i++) {
      try {
        if (!lines.get(i).isBlank()) {
          Balances.Line line = BalanceLines.parse(lines.get(i));
          purchases.add(purchaseOf(line, linesByAccount.merge(line.account(), 1, Integer::sum)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s, line %d: %s; nothing was bought".formatted(file, i + 1, e.getMessage()), e);
      }
    }
    return purchases;
  }

  private Call purchaseOf(Balances.Line line, int number) {
    Call purchase =
        Call.purchase(line.account(), "import:" + batch + ":" + number, line.units())
            .expiringAt(line.expiresAt());
    if (purchase.problem() != null) {
      throw new IllegalArgumentException(purchase.problem());
    }
    return purchase;
  }

  private void report(List<Call> purchases, List<Reply> replies) {
    int bought = 0;
    int replayed = 0;
    for (int i = 0; i < replies.size(); i++) {
      switch (replies.get(i)) {
        case Reply.Problem problem ->
            System.err.println(purchases.get(i).account() + ": " + Output.toText(problem));
        case Reply.Yes yes when yes.replayed() -> replayed++;
        default -> bought++;
      }
    }
    int failed = purchases.size() - bought - replayed;
    output.print(
        Output.object().put("bought", bought).put("replayed", replayed).put("failed", failed),
        "%d lines were bought, %d had been already, and %d failed."
            .formatted(bought, replayed, failed));
  }
}
