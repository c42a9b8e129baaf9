package dev.escrow.cli;

import dev.escrow.api.FeedReply;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "accounts",
    description = "List the accounts, from every site unless --site names one.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":all were listed",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":a site gave no answer, so some may be missing"
    },
    footer = {"", "Example: ./escrow accounts --json"})
final class AccountsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  /**
   * @param answered the sites that were read
   * @param failure what one of the sites that could not be read has said
   */
  record Listing(
      SortedSet<String> accounts, List<String> answered, FeedReply.@Nullable Failure failure) {}

  @Override
  public Integer call() throws IOException {
    Listing listing = list(cluster, cluster.chosenSites());
    FeedReply.Failure failure = listing.failure;
    if (failure != null && listing.accounts.isEmpty()) {
      return output.printFailure(failure);
    }
    if (output.json) {
      output.print(
          Output.object().putPOJO("accounts", listing.accounts).put("complete", failure == null),
          "");
    } else {
      listing.accounts.forEach(System.out::println);
    }
    return failure == null ? Exit.YES : Exit.of(failure.problem());
  }

  /** Asks these sites in turn. A fenced site is left out, since its heirs list its accounts. */
  static Listing list(ClusterOptions cluster, Set<String> sites) throws IOException {
    SortedSet<String> accounts = new TreeSet<>();
    Map<String, FeedReply.Failure> failures = new LinkedHashMap<>();
    Set<String> fenced = new HashSet<>();
    List<String> answered = new ArrayList<>();
    for (String site : sites) {
      if (fenced.contains(site)) {
        continue;
      }
      try (EscrowClient client = cluster.connect(site)) {
        FeedReply.Failure failure = addAll(client, accounts);
        if (failure == null) {
          answered.add(site);
          fenced.addAll(fencedAccordingTo(client, cluster.nodes(site).size()));
        } else {
          failures.put(site, failure);
        }
      }
    }
    failures.keySet().removeAll(fenced);
    failures
        .keySet()
        .forEach(site -> System.err.println("The accounts of " + site + " could not be listed."));
    return new Listing(accounts, answered, failures.values().stream().findFirst().orElse(null));
  }

  private static FeedReply.@Nullable Failure addAll(EscrowClient client, Set<String> accounts) {
    for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
      FeedReply reply = client.accounts(from.getAsLong());
      if (!(reply instanceof FeedReply.Accounts page)) {
        return (FeedReply.Failure) reply;
      }
      accounts.addAll(page.accounts());
      from = page.next();
    }
    return null;
  }

  private static List<String> fencedAccordingTo(EscrowClient client, int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(
            node ->
                client.status(node).exceptionally(_ -> StatusResponse.getDefaultInstance()).join())
        .filter(StatusResponse::getReady)
        .findFirst()
        .<List<String>>map(StatusResponse::getFencedList)
        .orElse(List.of());
  }
}
