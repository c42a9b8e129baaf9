package dev.escrow.simulator.planted;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs {@code simulate --seeds} until a seed shows the symptom with the bug, and passes without it.
 *
 * @param symptom a pattern for the failures that count. Any edit changes the course of a run, and
 *     could lead it to some other fault
 */
record Seeds(String symptom) implements Hunter {
  /** A line of the simulator's. When and on which node it failed is left out of the table. */
  private static final Pattern FAILURE =
      Pattern.compile(
          "seed (?<seed>\\d+): (at \\S+ s, )?(.* failed at \\S+ s: (\\S+: )?)?(?<check>.*)");

  /** A run comes to its scenarios with fences last, and some bugs show only in those. */
  private static final int SEEDS_IN_A_ROUND = 40;

  @Override
  public Optional<String> findFailure(Hunt hunt, Bug bug) throws IOException, InterruptedException {
    Pattern wanted = Pattern.compile(symptom);
    for (int from = 1; from <= hunt.lastSeed(); from += SEEDS_IN_A_ROUND) {
      int to = Math.min(hunt.lastSeed(), from + SEEDS_IN_A_ROUND - 1);
      Process simulator = simulate(hunt, List.of(hunt.classesOf(bug)), from, to);
      try (BufferedReader lines = simulator.inputReader()) {
        for (String line; (line = lines.readLine()) != null; ) {
          Matcher failure = FAILURE.matcher(line);
          if (!failure.matches() || !wanted.matcher(line).find()) continue;
          int seed = Integer.parseInt(failure.group("seed"));
          if (simulate(hunt, List.of(), seed, seed).waitFor() == 0) {
            return Optional.of("seed " + seed + ": " + failure.group("check"));
          }
        }
      } finally {
        simulator.destroyForcibly();
      }
    }
    return Optional.empty();
  }

  private static Process simulate(Hunt hunt, List<Path> planted, int from, int to)
      throws IOException {
    return Jdk.java(
            planted,
            "dev.escrow.cli.Main",
            "simulate",
            "--threads=1",
            "--from=" + from,
            "--seeds=" + (to - from + 1))
        .directory(hunt.project().toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  @Override
  public String toString() {
    return "simulator";
  }
}
