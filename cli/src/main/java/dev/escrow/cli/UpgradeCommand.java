package dev.escrow.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Show how far a rolling upgrade has got, or make it final.",
      "Nodes of a new release keep to the old rules and formats, so each can go back, until you"
          + " run this with --finalize."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":the upgrade is complete, or without --finalize, nothing is in its way",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO
          + ":some nodes are down or run an older release, or old holds are open, and nothing was changed",
      Exit.UNDECIDED + ":the upgrade has begun, and will end by itself once nothing holds it up"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow upgrade --finalize --config prod/cluster.json --ca prod/tls/ca.pem"
    })
final class UpgradeCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);

  @Option(
      names = "--finalize",
      description =
          "Move to the new rules and formats. There is no way back. It takes the role admin.")
  boolean makeFinal;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for every site to follow (default: 30).")
  int waitSeconds = 30;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    operator.findNodes();
    UpgradeSurvey survey = UpgradeSurvey.of(operator);
    long startNanos = System.nanoTime();
    while (makeFinal && survey.mayFinalize()) {
      for (String site : survey.sitesReadyToAccept()) {
        operator.call(site, "PUT", "/v1/protocol/" + survey.target(), "");
      }
      Thread.sleep(POLL);
      survey = UpgradeSurvey.of(operator);
      if (NANOSECONDS.toSeconds(System.nanoTime() - startNanos) >= waitSeconds) {
        break;
      }
    }
    UpgradeSurvey.State state = survey.state();
    output.print(
        Map.of(
            "state",
            state.name().toLowerCase(Locale.ROOT),
            "version",
            survey.target(),
            "sites",
            survey.sites()),
        survey.describe());
    return switch (state) {
      case COMPLETE -> Exit.YES;
      case READY -> makeFinal ? Exit.UNDECIDED : Exit.YES;
      case BLOCKED -> Exit.NO;
      case FINALIZING -> Exit.UNDECIDED;
    };
  }
}
