package dev.escrow.simulator.planted;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Plants each bug alone, and runs {@code simulate --seeds} until a seed shows its symptom with it
 * and does not fail without it. {@code tools/planted-bugs} starts this.
 */
record Hunt(Path project, Path scratch, int lastSeed) {
  /** A line of the simulator's. When and on which node it failed is left out of the table. */
  private static final Pattern FAILURE =
      Pattern.compile(
          "seed (?<seed>\\d+): (at \\S+ s, )?(.* failed at \\S+ s: (\\S+: )?)?(?<check>.*)");

  /** A run comes to its scenarios with fences last, and some bugs show only in those. */
  private static final int SEEDS_IN_A_ROUND = 40;

  private static final String SHIPPED = System.getProperty("java.class.path");
  private static final String ROW = "%-25s %5s  %s%n";

  /** Takes the project, a scratch folder, the numbers of seeds and of jobs, and any bugs' names. */
  public static void main(String[] args)
      throws IOException, InterruptedException, ExecutionException {
    var hunt = new Hunt(Path.of(args[0]), Path.of(args[1]), Integer.parseInt(args[2]));
    List<String> names = List.of(args).subList(4, args.length);
    List<Bug> bugs = names.isEmpty() ? Bugs.ALL : names.stream().map(Bugs::named).toList();
    for (Bug bug : bugs) bug.compile(hunt.project, hunt.classesOf(bug));

    System.out.printf(ROW, "bug", "seed", "caught by");
    int caught = 0;
    try (var jobs = Executors.newFixedThreadPool(Integer.parseInt(args[3]))) {
      List<Future<Boolean>> hunts = new ArrayList<>();
      for (Bug bug : bugs) hunts.add(jobs.submit(() -> hunt.catches(bug)));
      for (Future<Boolean> each : hunts) caught += each.get() ? 1 : 0;
    }
    System.out.printf("%d of %d bugs caught%n", caught, bugs.size());
    System.exit(caught == bugs.size() ? 0 : 1);
  }

  private Path classesOf(Bug bug) {
    return scratch.resolve(bug.name());
  }

  private boolean catches(Bug bug) throws IOException, InterruptedException {
    for (int from = 1; from <= lastSeed; from += SEEDS_IN_A_ROUND) {
      if (catches(bug, from, Math.min(lastSeed, from + SEEDS_IN_A_ROUND - 1))) return true;
    }
    System.out.printf(ROW, bug.name(), "none", "SURVIVED: " + bug.mistake());
    return false;
  }

  private boolean catches(Bug bug, int from, int to) throws IOException, InterruptedException {
    Pattern symptom = Pattern.compile(bug.symptom());
    Process simulator = simulate(classesOf(bug) + File.pathSeparator + SHIPPED, from, to);
    try (BufferedReader lines = simulator.inputReader()) {
      for (String line; (line = lines.readLine()) != null; ) {
        Matcher failure = FAILURE.matcher(line);
        if (!failure.matches() || !symptom.matcher(line).find()) continue;
        int seed = Integer.parseInt(failure.group("seed"));
        if (simulate(SHIPPED, seed, seed).waitFor() == 0) {
          System.out.printf(ROW, bug.name(), seed, failure.group("check"));
          return true;
        }
      }
    } finally {
      simulator.destroyForcibly();
    }
    return false;
  }

  private Process simulate(String classPath, int from, int to) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-Xmx2g",
            "--class-path=" + classPath,
            "dev.escrow.cli.Main",
            "simulate",
            "--threads=1",
            "--from=" + from,
            "--seeds=" + (to - from + 1))
        .directory(project.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
