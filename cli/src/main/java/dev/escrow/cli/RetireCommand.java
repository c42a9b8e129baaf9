package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire",
    description = {
      "Close a healthy site, with nothing written off. It takes the role admin, and cannot be undone.",
      "With --drain, the site takes no new redemption, hold or minted purchase, and hands back its rights and the accounts that it stewards. It serves captures, replays and refunds until its holds have closed and its IDs have expired. Then --remove takes it out of the cluster."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":that step is done",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":not yet; run it again"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow retire sin --drain",
      "  ./escrow retire sin --remove    (about 30 hours later)"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class RetireCommand implements Callable<Integer> {
  private static final Map<String, String> STAGES =
      Map.of(
          "not_retiring", "is not retiring yet",
          "moving_slots", "is handing over its duties",
          "returning_rights", "is handing back its rights",
          "awaiting_holds",
              "has handed back its free rights, and is waiting for its holds to close",
          "awaiting_expiry", "holds nothing, and is waiting for its request IDs to expire",
          "awaiting_archivers",
              "holds nothing, and is waiting for its feed to be archived; see ./escrow archivers",
          "closed",
              "holds nothing, and its feed is final. Once its readers have that, use --remove",
          "left", "is leaving");

  private static final Set<String> DRAINED =
      Set.of("awaiting_holds", "awaiting_expiry", "awaiting_archivers", "closed");

  static final class Step {
    @Option(names = "--drain", required = true, description = "Begin. Move its callers away first.")
    boolean drain;

    @Option(
        names = "--remove",
        required = true,
        description = "Finish. Its feed is gone afterwards.")
    boolean remove;
  }

  @Parameters(paramLabel = "SITE")
  String site;

  @ArgGroup(multiplicity = "1")
  Step step;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for each stage (default: 60).")
  long waitSeconds = 60;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    Map<String, JsonNode> statuses = operator.open();
    boolean isGone = statuses.values().stream().anyMatch(this::showsItGone);
    if (step.drain && !isGone) {
      return drain();
    }
    if (!isGone) {
      leave();
    }
    String witness =
        statuses.keySet().stream()
            .filter(other -> !other.equals(site))
            .findFirst()
            .orElseThrow(() -> new Operator.Undecided("no other site has a node that is ready"));
    if (!showsItGone(operator.awaitStatus(witness, patience(), this::showsItGone))
        || !operator.awaitMembers(
            witness,
            patience(),
            status -> showsItGone(status) && !status.path("counting").asBoolean())) {
      throw new Operator.Undecided(
          site + " has left, but the books are still being counted; run this again later");
    }
    output.print(
        Output.object().put("site", site).put("retirement", "left"),
        "%s is no longer a member. Switch its nodes off, and run: ./escrow init DIR --dismiss %s"
            .formatted(site, site));
    return Exit.YES;
  }

  private int drain() throws InterruptedException {
    operator.call(site, "PUT", "/v1/sites/" + site + "/retire", "");
    String stage =
        stageIn(
            operator.awaitStatus(site, patience(), status -> DRAINED.contains(stageIn(status))));
    if (!DRAINED.contains(stage)) {
      throw new Operator.Undecided(describe(stage));
    }
    output.print(Output.object().put("site", site).put("retirement", stage), describe(stage) + ".");
    return Exit.YES;
  }

  private void leave() throws InterruptedException {
    Set<String> last = Set.of("not_retiring", "closed", "left");
    String stage =
        stageIn(operator.awaitStatus(site, patience(), status -> last.contains(stageIn(status))));
    if (stage.equals("not_retiring")) {
      throw new IllegalArgumentException(describe(stage) + "; begin with --drain");
    }
    if (!last.contains(stage)) {
      throw new Operator.Undecided(describe(stage));
    }
    operator.call(site, "PUT", "/v1/sites/" + site + "/leave", "");
  }

  private Duration patience() {
    return Duration.ofSeconds(waitSeconds);
  }

  private boolean showsItGone(JsonNode status) {
    return Operator.fenced(status).contains(site);
  }

  private static String stageIn(JsonNode status) {
    return status.path("retirement").asText();
  }

  private String describe(String stage) {
    return site + " " + STAGES.getOrDefault(stage, "is retiring");
  }
}
