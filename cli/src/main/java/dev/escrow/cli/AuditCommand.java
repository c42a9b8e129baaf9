package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "audit",
    description = {
      "Check that held plus redeemed equals purchased, and that every site agrees.",
      "An account may be in use meanwhile. One that disagrees is read again until the timeout, and"
          + " is unsound only if it stands still and goes on disagreeing."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":every account is sound",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":an account does not add up",
      Exit.UNDECIDED + ":an account could not be checked"
    },
    footer = {"", "Example: ./escrow audit acme globex"})
final class AuditCommand implements Callable<Integer> {
  private static final int ACCOUNTS_AT_ONCE = 2000;
  private static final Duration REREAD_GAP = Duration.ofMillis(200);

  @Parameters(paramLabel = "ACCOUNT")
  List<String> named = new ArrayList<>();

  @Option(names = "--file", paramLabel = "FILE", description = "More accounts, one on each line.")
  @Nullable Path file;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> accounts = accounts();
    Map<String, EscrowClient> clients = new LinkedHashMap<>();
    try (EscrowClient asked = cluster.connect(cluster.site())) {
      List<String> fenced = fencedSites(asked);
      for (String site : cluster.sites().keySet()) {
        if (!fenced.contains(site)) {
          clients.put(site, cluster.connect(site));
        }
      }
      return report(audit(accounts, asked, clients));
    } finally {
      clients.values().forEach(EscrowClient::close);
    }
  }

  /** By the first node that is ready. A site that is left out wrongly makes no account sound. */
  private List<String> fencedSites(EscrowClient asked) {
    var fenced = new CompletableFuture<List<String>>();
    var answers =
        IntStream.range(0, cluster.nodes(cluster.site()).size())
            .mapToObj(asked::status)
            .map(
                answer ->
                    answer.thenAccept(
                        status -> {
                          if (status.getReady()) {
                            fenced.complete(status.getFencedList());
                          }
                        }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> fenced.complete(List.of()));
    return fenced.join();
  }

  private List<String> accounts() throws IOException {
    List<String> accounts = new ArrayList<>(named);
    if (file != null) {
      TextFiles.lines(file)
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .forEach(accounts::add);
    }
    if (accounts.isEmpty()) {
      throw new IllegalArgumentException("name at least one account, or a --file of them");
    }
    return accounts;
  }

  private Collection<Finding> audit(
      List<String> accounts, EscrowClient asked, Map<String, EscrowClient> clients)
      throws InterruptedException {
    Map<String, Finding> findings = new LinkedHashMap<>();
    List<String> doubted = read(accounts, asked, clients, findings);
    long limitNanos = System.nanoTime() + cluster.timeout().toNanos();
    while (!doubted.isEmpty() && System.nanoTime() - limitNanos < 0) {
      Thread.sleep(REREAD_GAP);
      doubted = read(doubted, asked, clients, findings);
    }
    return findings.values();
  }

  /** Records a finding for each account, and returns those that another reading could clear. */
  private static List<String> read(
      List<String> accounts,
      EscrowClient asked,
      Map<String, EscrowClient> clients,
      Map<String, Finding> findings) {
    List<String> doubted = new ArrayList<>();
    for (var window : accounts.stream().gather(Gatherers.windowFixed(ACCOUNTS_AT_ONCE)).toList()) {
      for (var reading : window.stream().map(one -> startReading(one, asked, clients)).toList()) {
        Finding latest = reading.join();
        Finding finding = findings.merge(latest.account(), latest, Finding::followedBy);
        if (finding.exit() == Exit.NO || finding.exit() == Exit.UNDECIDED) {
          doubted.add(finding.account());
        }
      }
    }
    return doubted;
  }

  /** Reads the balance, then the sites, and the balance again unless they all agree with it. */
  private static CompletableFuture<Finding> startReading(
      String account, EscrowClient asked, Map<String, EscrowClient> clients) {
    return asked
        .callAsync(Call.balance(account))
        .thenCompose(
            before ->
                readSites(account, clients)
                    .thenCompose(local -> judge(account, before, local, asked)));
  }

  private static CompletableFuture<Finding> judge(
      String account, Reply before, Map<String, Reply> local, EscrowClient asked) {
    Finding ifStill = Finding.of(account, before, local);
    return ifStill.exit() != Exit.NO
        ? CompletableFuture.completedFuture(ifStill)
        : asked
            .callAsync(Call.balance(account))
            .thenApply(after -> Finding.of(account, before, local, after));
  }

  private static CompletableFuture<Map<String, Reply>> readSites(
      String account, Map<String, EscrowClient> clients) {
    Map<String, CompletableFuture<Reply>> pending = new LinkedHashMap<>();
    clients.forEach(
        (site, client) -> pending.put(site, client.callAsync(Call.localBalance(account))));
    return CompletableFuture.allOf(pending.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              Map<String, Reply> local = new LinkedHashMap<>();
              pending.forEach((site, reply) -> local.put(site, reply.join()));
              return local;
            });
  }

  private int report(Collection<Finding> findings) {
    long sound = findings.stream().filter(finding -> finding.exit() == Exit.YES).count();
    ObjectNode json = Output.object().put("audited", findings.size()).put("sound", sound);
    ArrayNode accounts = json.putArray("accounts");
    var text = new StringBuilder();
    for (Finding finding : findings) {
      accounts
          .addObject()
          .put("account", finding.account())
          .put("verdict", finding.verdict())
          .put("detail", finding.detail());
      text.append(
          "%-9s %s: %s%n".formatted(finding.verdict(), finding.account(), finding.detail()));
    }
    output.print(json, text + "%d of %d sound".formatted(sound, findings.size()));
    return Exit.ofAll(findings.stream().mapToInt(Finding::exit));
  }
}
