package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    description = {
      "Give the accounts that a site stewards to another site. It takes the role admin.",
      "Every site must be in reach. The other site first fetches those accounts' own IDs; if that takes long, run this again at least once a minute. Then, until all have sent the new steward their totals, a request that those accounts cannot cover is unavailable instead of insufficient."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":done",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":not settled yet; run it again"
    },
    footer = {"", "Example: ./escrow move iad --to fra"})
final class MoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SITE")
  String site = "";

  @Option(names = "--to", required = true, paramLabel = "SITE", description = "The new steward.")
  String to = "";

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the books to settle (default: 60).")
  long waitSeconds = 60;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    operator.open();
    operator.call(site, "PUT", "/v1/sites/" + site + "/move-to/" + Operator.encoded(to), "");
    if (!operator.awaitMembers(site, Duration.ofSeconds(waitSeconds), this::hasSettled)) {
      throw new Operator.Undecided(
          "the accounts have moved, but their books are still being counted; run this again later");
    }
    List<String> stewards = stewardsIn(operator.call(site, "GET", "/v1/status", ""));
    output.print(
        Output.object().putPOJO("stewards", stewards),
        "%s stewards no accounts. The stewards are %s."
            .formatted(site, String.join(", ", stewards)));
    return Exit.YES;
  }

  private boolean hasSettled(JsonNode status) {
    return !stewardsIn(status).contains(site) && !status.path("counting").asBoolean();
  }

  private static List<String> stewardsIn(JsonNode status) {
    return status.path("stewards").valueStream().map(JsonNode::asText).distinct().toList();
  }
}
