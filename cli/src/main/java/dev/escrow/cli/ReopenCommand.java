package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.server.config.TextFiles;
import dev.escrow.server.http.InvalidRequestException;
import dev.escrow.server.http.RequestHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reopen",
    description = {
      "Let a fenced steward's accounts take own-ID purchases again. It takes the role admin.",
      "The lost site may have credited purchases that no other site heard of. This compares your"
          + " payments with the cluster, and blocks those that the cluster does not know, so that a"
          + " retry cannot credit them twice. You must then settle the blocked payments yourself."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":done",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":not all was decided; run it again"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow reopen --payments payments.txt --dry-run",
      "  ./escrow reopen --payments payments.txt --count 1250"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ReopenCommand implements Callable<Integer> {
  private static final int PAYMENTS_AT_ONCE = 100;
  private static final String LINE = "%-24s %-32s %12s %12s  %s%n";

  /** A payment, with what the account's steward knows of it. */
  record Comparison(String account, String id, long units, long credited, String state) {}

  @Option(
      names = "--payments",
      required = true,
      paramLabel = "FILE",
      description =
          "A line ACCOUNT ID UNITS for every purchase, acknowledged or not, that may have reached the lost site in the 30 days before the fence, or within retention_s if that is longer. Double quotes round an ID are no part of it, as in an Idempotency-Key.")
  Path file;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "How many such purchases your books have, without which nothing is reopened. Count them there, and not in the file, since this shows whether the file is whole.")
  @Nullable Long count;

  // Lets the command go on although the cluster knows none of the payments. It is off because that
  // is how a wrong file looks. Turn it on if every payment was lost with the site.
  // See journal/bug-reopen-takes-an-empty-file.md.
  @Option(
      names = "--all-unknown",
      description = "Your word that the file is right, though the cluster knows no payment in it.")
  boolean allUnknown;

  // Shows which payments would be blocked, and changes nothing. The gain was not measured. It is
  // off because the accounts then stay suspended. Turn it on first, to check the file of payments.
  // See journal/suspending-purchases.md.
  @Option(names = "--dry-run", description = "Only list the payments that do not match.")
  boolean dryRun;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Call> payments = readPayments();
    Collection<JsonNode> statuses = operator.open().values();
    JsonNode status =
        statuses.stream().findFirst().orElseThrow(() -> new Operator.Undecided("no node is ready"));
    Map<String, List<String>> heirs = operator.suspended(status);
    var ownFile = new OwnFile(operator.clusterFile(), statuses);
    Map<String, List<Call>> byHeir = new TreeMap<>();
    heirs.forEach(
        (firstSteward, sites) -> {
          Predicate<String> isSuspended = ownFile.firstStewardedBy(List.of(firstSteward));
          payments.stream()
              .filter(payment -> MintedId.parse(payment.id()) == null)
              .filter(payment -> isSuspended.test(payment.account()))
              .forEach(byHeir.computeIfAbsent(sites.getFirst(), _ -> new ArrayList<>())::add);
        });
    if (!dryRun && !heirs.isEmpty()) {
      checkWords(byHeir);
    }
    List<Comparison> comparisons = new ArrayList<>();
    byHeir.forEach((heir, its) -> compareAll(its, heir, !dryRun).forEach(comparisons::add));
    List<Comparison> unmatched =
        comparisons.stream().filter(payment -> payment.credited != payment.units).toList();
    try {
      if (!dryRun) {
        for (var heir : heirs.entrySet()) {
          for (String site : heir.getValue()) {
            operator.call(site, "PUT", "/v1/sites/" + heir.getKey() + "/reopen", "");
          }
        }
      }
    } catch (Operator.Undecided | IllegalArgumentException e) {
      // The order may have taken effect, and a second run skips accounts that are open.
      System.err.print(table(unmatched));
      throw e;
    }
    output.print(
        Output.object()
            .putPOJO("suspended", heirs.keySet())
            .put("reopened", !dryRun)
            .put("compared", comparisons.size())
            .putPOJO("unmatched", unmatched),
        heirs.isEmpty()
            ? "No accounts are suspended."
            : "%s%d of %d payments do not match. The accounts that %s stewarded are %s."
                .formatted(
                    table(unmatched),
                    unmatched.size(),
                    comparisons.size(),
                    String.join(" and ", heirs.keySet()),
                    dryRun ? "still suspended" : "reopened"));
    return Exit.YES;
  }

  /** The whole file is checked first, so that a mistake in it changes nothing. */
  private List<Call> readPayments() {
    List<Call> payments =
        TextFiles.lines(file).filter(line -> !line.isBlank()).map(ReopenCommand::parse).toList();
    if (count != null && count != payments.size()) {
      throw new IllegalArgumentException(
          "nothing was changed, since %s has %d payments, and your books have %d"
              .formatted(file, payments.size(), count));
    }
    return payments;
  }

  /** The payments that matter are those that no site knows, so no site can tell that one lacks. */
  private void checkWords(Map<String, List<Call>> byHeir) {
    if (count == null) {
      throw new IllegalArgumentException(
          "nothing was changed, since a payment that the file lacks can be credited twice, and a reopening cannot be undone; count the payments in your books, not in the file, and add --count N");
    }
    if (!allUnknown && seemsForeign(byHeir)) {
      throw new IllegalArgumentException(
          "nothing was changed, since the cluster has credited none of these payments; check that the lines are ACCOUNT ID UNITS with the IDs that you sent, and add --all-unknown if they are");
    }
  }

  private boolean seemsForeign(Map<String, List<Call>> byHeir) {
    return byHeir.values().stream().anyMatch(payments -> !payments.isEmpty())
        && byHeir.entrySet().stream()
            .allMatch(
                heir ->
                    compareAll(heir.getValue(), heir.getKey(), false)
                        .noneMatch(payment -> payment.credited > 0));
  }

  private static Call parse(String line) {
    String[] words = line.strip().split("\\s+", -1);
    if (words.length != 3 || !words[2].matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException("'" + line + "' is not ACCOUNT ID UNITS");
    }
    String id;
    try {
      id = RequestHeaders.id(words[1]);
    } catch (InvalidRequestException mistake) {
      throw new IllegalArgumentException("in '" + line + "', " + mistake.getMessage(), mistake);
    }
    Call payment = Call.purchase(words[0], id, Long.parseLong(words[2]));
    if (payment.problem() != null) {
      throw new IllegalArgumentException("in '" + line + "', " + payment.problem());
    }
    return payment;
  }

  /** A site passes a payment on to its account's steward, if that is another heir. */
  private Stream<Comparison> compareAll(List<Call> payments, String heir, boolean blocks) {
    return payments.stream()
        .gather(
            Gatherers.mapConcurrent(
                PAYMENTS_AT_ONCE, (Call payment) -> compare(payment, heir, blocks)));
  }

  private Comparison compare(Call payment, String heir, boolean blocks) {
    String path =
        "/v1/accounts/%s/blocked-purchases/%s"
            .formatted(Operator.encoded(payment.account()), Operator.encoded(payment.id()));
    try {
      JsonNode known = blocks ? block(heir, path) : operator.call(heir, "GET", path, "");
      return new Comparison(
          payment.account(),
          payment.id(),
          payment.units(),
          known.path("units").asLong(),
          known.path("state").asText());
    } catch (InterruptedException e) {
      throw new Operator.Undecided("interrupted; it is safe to run this again");
    }
  }

  /** An account in a part that is open needs no block, and takes none. */
  private JsonNode block(String heir, String path) throws InterruptedException {
    try {
      return operator.call(heir, "PUT", path, "");
    } catch (Operator.Refused _) {
      return operator.call(heir, "GET", path, "");
    }
  }

  private static String table(List<Comparison> payments) {
    var text = new StringBuilder(LINE.formatted("ACCOUNT", "ID", "UNITS", "CREDITED", "STATE"));
    payments.forEach(
        p -> text.append(LINE.formatted(p.account, p.id, p.units, p.credited, p.state)));
    return text.toString();
  }
}
