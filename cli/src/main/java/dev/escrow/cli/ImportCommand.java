package dev.escrow.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.FeedFollower;
import dev.escrow.server.config.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Buy the units on each line of an export, and take its debts. A rerun within 30 days repeats nothing.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":every line has counted, or is a debt for which its account is frozen",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":a line was refused",
      Exit.UNDECIDED + ":a line got no answer; run it again with the same --batch"
    },
    footer = {"", "Example: ./escrow import balances.jsonl --batch restore-2027-01"})
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ImportCommand implements Callable<Integer> {
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(10);
  private static final int ACCOUNTS_AT_ONCE = FeedSums.MOST_ACCOUNTS;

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

  /** The batch's purchases in the sites' feeds, by account and ID, once they have been needed. */
  private @Nullable Map<List<String>, Event> purchases;

  private final Map<String, EscrowClient> clients = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    Map<String, List<Balances.Line>> accounts = linesByAccount();
    Map<String, AccountImport.Outcome> outcomes = new LinkedHashMap<>();
    EscrowClient client = clientAt(cluster.site());
    long reportedNanos = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (List<String> some :
          accounts.keySet().stream().gather(Gatherers.windowFixed(ACCOUNTS_AT_ONCE)).toList()) {
        Map<String, CompletableFuture<AccountImport.Outcome>> running = new LinkedHashMap<>();
        Set<String> unfrozen = unfrozenAmong(some, accounts, client);
        for (String account : some) {
          var work =
              AccountImport.of(
                  batch,
                  requireNonNull(accounts.get(account)),
                  unfrozen.contains(account),
                  client::call,
                  this::callAt,
                  id -> purchase(account, id));
          running.put(account, CompletableFuture.supplyAsync(work::run, threads));
        }
        running.forEach((account, outcome) -> outcomes.put(account, outcome.join()));
        if (System.nanoTime() - reportedNanos > BETWEEN_REPORTS.toNanos()) {
          System.err.printf("Done %d of %d accounts.%n", outcomes.size(), accounts.size());
          reportedNanos = System.nanoTime();
        }
        if (running.values().stream()
            .map(each -> exitOf(each.join()))
            .allMatch(exit -> exit != Exit.YES && exit != Exit.NO)) {
          break; // The cluster is down or the token is wrong, so the rest would fail too.
        }
      }
    } finally {
      clients.values().forEach(EscrowClient::close);
    }
    report(accounts.values().stream().mapToInt(List::size).sum(), outcomes);
    return Exit.ofAll(outcomes.values().stream().mapToInt(ImportCommand::exitOf));
  }

  /** It asks only of those that are to be frozen with no units. In doubt, they are frozen again. */
  private static Set<String> unfrozenAmong(
      List<String> some, Map<String, List<Balances.Line>> lines, EscrowClient client) {
    List<String> asked =
        some.stream()
            .filter(
                account -> {
                  List<Balances.Line> own = requireNonNull(lines.get(account));
                  return AccountImport.getsNothing(own)
                      && own.stream().anyMatch(Balances.Line::isFreeze);
                })
            .toList();
    int parts = asked.isEmpty() ? 1 : client.parts().orElse(1);
    Set<String> unfrozen = new HashSet<>();
    for (var part : asked.stream().collect(groupingBy(each -> Parts.of(each, parts))).entrySet()) {
      List<FeedSums.Part> sums =
          client.feed(part.getKey()).sums(part.getValue()).map(FeedSums::parts).orElse(List.of());
      IntStream.range(0, sums.size())
          .filter(i -> sums.get(i).wasUnfrozen())
          .forEach(i -> unfrozen.add(part.getValue().get(i)));
    }
    return unfrozen;
  }

  private synchronized EscrowClient clientAt(String site) throws IOException {
    EscrowClient client = clients.get(site);
    if (client == null) {
      client = cluster.connect(site);
      clients.put(site, client);
    }
    return client;
  }

  private Reply callAt(String site, Call call) {
    try {
      return clientAt(site).call(call);
    } catch (IOException | IllegalArgumentException e) {
      return new Reply.Problem(Code.INVALID, "cannot ask " + site + ": " + e.getMessage());
    }
  }

  private static int exitOf(AccountImport.Outcome outcome) {
    Reply.Problem problem = outcome.problem();
    return problem == null ? Exit.YES : Exit.of(problem);
  }

  /** Checks the whole file before anything is bought. */
  private Map<String, List<Balances.Line>> linesByAccount() throws IOException {
    if (!batch.matches("[!-~]{1,200}")) {
      throw new IllegalArgumentException("--batch is 1 to 200 visible ASCII characters");
    }
    List<String> lines = TextFiles.lines(file).toList();
    Map<String, List<Balances.Line>> accounts = new LinkedHashMap<>();
    for (int i = 0; i < lines.size(); i++) {
      try {
        if (!lines.get(i).isBlank()) {
          Balances.Line line = BalanceLines.parse(lines.get(i));
          add(line, accounts.computeIfAbsent(line.account(), _ -> new ArrayList<>(1)));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s, line %d: %s; nothing was bought".formatted(file, i + 1, e.getMessage()), e);
      }
    }
    if (accounts.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty; nothing was bought");
    }
    return accounts;
  }

  private static void add(Balances.Line line, List<Balances.Line> ofItsAccount) {
    Call call =
        line.units() == 0
            ? Call.balance(line.account())
            : line.units() < 0
                ? Call.withdraw(line.account(), "import", -line.units())
                : Call.purchase(line.account(), "import", line.units());
    String mistake = call.expiringAt(line.expiresAt()).problem();
    if (mistake != null) {
      throw new IllegalArgumentException(mistake);
    }
    Balances.Line first =
        ofItsAccount.stream().filter(each -> !each.isFreeze()).findFirst().orElse(null);
    ofItsAccount.add(line);
    if (first != null && !line.isFreeze() && Math.min(line.units(), first.units()) < 0) {
      throw new IllegalArgumentException("an account that has a debt has no other line");
    }
  }

  private synchronized Optional<Event> purchase(String account, String id) {
    if (purchases == null) {
      Map<List<String>, Event> found = new HashMap<>();
      cluster.sites().keySet().forEach(site -> findPurchases(site, found));
      purchases = found;
    }
    return Optional.ofNullable(purchases.get(List.of(account, id)));
  }

  private void findPurchases(String site, Map<List<String>, Event> found) {
    try (EscrowClient client = cluster.connect(site)) {
      var follower = new FeedFollower(client, EventQuery.fromOldest());
      for (boolean more = true; more && follower.next() instanceof FeedReply.Events page; ) {
        for (Event event : page.events()) {
          if (event.type() == Event.Type.PURCHASE
              && event.id().startsWith(AccountImport.idPrefix(batch))) {
            found.put(List.of(event.account(), event.id()), event);
          }
        }
        more = page.more();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void report(int lines, Map<String, AccountImport.Outcome> outcomes) {
    int bought = 0;
    int replayed = 0;
    int owed = 0;
    for (var each : outcomes.entrySet()) {
      AccountImport.Outcome outcome = each.getValue();
      bought += outcome.counted();
      replayed += outcome.replayed();
      Reply.Problem problem = outcome.problem();
      if (problem != null) {
        System.err.println(each.getKey() + ": " + Output.toText(problem));
      } else if (outcome.owed() > 0) {
        owed++;
        System.err.printf("%s owes %d units, and is frozen%n", each.getKey(), outcome.owed());
      } else if (outcome.isLeftUnfrozen()) {
        System.err.println(
            each.getKey()
                + " is frozen in the file, but is left unfrozen, since it has been unfrozen in this cluster or this batch had imported it already");
      }
    }
    int failed = lines - bought - replayed - owed;
    output.print(
        Output.object()
            .put("bought", bought)
            .put("replayed", replayed)
            .put("failed", failed)
            .put("owed", owed),
        "%d lines were bought, %d had been already, and %d failed."
                .formatted(bought, replayed, failed)
            + (owed == 0
                ? ""
                : " %d accounts are frozen for debts: repeat the purchases that the archive lacks, and run this again."
                    .formatted(owed)));
  }
}
