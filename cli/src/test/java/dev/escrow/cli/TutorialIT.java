package dev.escrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Types the tutorial's commands in their order. */
@ExtendWith(SharedDemo.Provider.class)
class TutorialIT {
  /** A command after its prompt, and the lines that it prints. */
  private static final Pattern STEP = Pattern.compile("(?m)^\\$ \\./escrow (.*)\n((?:[^$`].*\n)*)");

  @Test
  void everyCommandPrintsWhatTheTutorialShows(SharedDemo demo) throws Exception {
    String tutorial = Files.readString(Run.HOME.resolve("docs/tutorial.md"));
    List<MatchResult> steps = STEP.matcher(tutorial).results().toList();
    assertThat(steps).hasSize((int) tutorial.lines().filter(line -> line.startsWith("$")).count());

    for (MatchResult step : steps) {
      String command = step.group(1);
      Run run = Run.escrow((Object[]) (command + " --dir " + demo.folder).split(" "));
      assertThat(run.out() + run.err()).as(command).matches(patternOf(step.group(2)));
      awaitEffect(demo, command);
    }
  }

  /** Stands for the time in which a person reads on, however slow this machine is. */
  private static void awaitEffect(SharedDemo demo, String command) throws Exception {
    if (command.startsWith("buy")) {
      SharedDemo.await("sin holds rights", () -> demo.held("sin", "globex") > 0);
    } else if (command.equals("fault heal")) {
      SharedDemo.await(
          "the balance is complete",
          () -> demo.client("sin").balance("globex") instanceof Reply.Balance);
    }
  }

  private static String patternOf(String shown) {
    return Pattern.compile("\\.\\.\\.")
        .splitAsStream(shown)
        .map(Pattern::quote)
        .collect(joining("(?s:.*)"));
  }
}
