package dev.escrow.simulator.planted;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Plants each bug alone, and runs {@code simulate --seeds} until a seed shows its symptom with it
 * and does not fail without it. {@code tools/planted-bugs} starts this.
 */
record Hunt(Path project, Path scratch, int lastSeed) {
  private static final Pattern FAILURE = Pattern.compile("seed (\\d+): (.*)");
  private static final Pattern SUMMARY = Pattern.compile("\\d+ of \\d+ seeds passed.*");

  private static final String ROW = "%-25s %5s  %s%n";

  private static final String SHIPPED = System.getProperty("java.class.path");

  private record Failure(int seed, String reason) {
    static Optional<Failure> parse(String line) {
      Matcher matcher = FAILURE.matcher(line);
      return matcher.matches()
          ? Optional.of(new Failure(Integer.parseInt(matcher.group(1)), matcher.group(2)))
          : Optional.empty();
    }

    /** The reason, less when and where. */
    String check() {
      return reason.replaceFirst("^at \\S+ s, (.* failed at \\S+ s: \\S+: )?", "");
    }
  }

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

  private boolean catches(Bug bug) {
    Optional<Failure> proof =
        firstFailure(
            classesOf(bug) + File.pathSeparator + SHIPPED,
            1,
            lastSeed,
            failure -> proves(failure, bug));
    proof.ifPresentOrElse(
        failure -> System.out.printf(ROW, bug.name(), failure.seed, failure.check()),
        () -> System.out.printf(ROW, bug.name(), "none", "SURVIVED: " + bug.mistake()));
    return proof.isPresent();
  }

  private boolean proves(Failure failure, Bug bug) {
    return Pattern.compile(bug.symptom()).matcher(failure.reason).find()
        && firstFailure(SHIPPED, failure.seed, failure.seed, _ -> true).isEmpty();
  }

  private Optional<Failure> firstFailure(
      String classPath, int from, int to, Predicate<Failure> counts) {
    try {
      Process simulator = simulate(classPath, from, to);
      try (BufferedReader lines = simulator.inputReader()) {
        for (String line; (line = lines.readLine()) != null; ) {
          if (SUMMARY.matcher(line).matches()) return Optional.empty();
          Optional<Failure> failure = Failure.parse(line).filter(counts);
          if (failure.isPresent()) return failure;
        }
        throw new IllegalStateException("the simulator gave no verdict on " + classPath);
      } finally {
        simulator.destroyForcibly();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
