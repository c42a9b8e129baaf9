package dev.escrow.simulator.planted;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Plants each bug alone, and sets its {@link Hunter} on it. {@code testing/tools/planted-bugs}
 * starts this.
 */
record Hunt(Path project, Path scratch, int lastSeed) {
  private static final String ROW = "%-30s %-20s %.200s%n";

  /** Takes the project, a scratch folder, the numbers of seeds and of jobs, and any bugs' names. */
  public static void main(String[] args)
      throws IOException, InterruptedException, ExecutionException {
    var hunt = new Hunt(Path.of(args[0]), Path.of(args[1]), Integer.parseInt(args[2]));
    List<String> names = List.of(args).subList(4, args.length);
    List<Bug> bugs = names.isEmpty() ? Bugs.ALL : names.stream().map(Bugs::named).toList();
    for (Bug bug : bugs) bug.compile(hunt.project, hunt.classesOf(bug));

    System.out.printf(ROW, "bug", "hunter", "failure");
    int caught = 0;
    try (var jobs = Executors.newFixedThreadPool(Integer.parseInt(args[3]))) {
      Map<Hunter, Future<Boolean>> controls = new HashMap<>();
      for (Hunter hunter : bugs.stream().map(Bug::hunter).distinct().toList()) {
        hunter.prepare(hunt);
        controls.put(hunter, jobs.submit(() -> hunt.passesWithoutBugs(hunter)));
      }
      Map<Bug, Future<Boolean>> hunts = new HashMap<>();
      for (Bug bug : bugs) hunts.put(bug, jobs.submit(() -> hunt.catches(bug)));
      for (var each : hunts.entrySet()) {
        boolean counts = requireNonNull(controls.get(each.getKey().hunter())).get();
        caught += each.getValue().get() && counts ? 1 : 0;
      }
    }
    System.out.printf("%d of %d bugs caught%n", caught, bugs.size());
    System.exit(caught == bugs.size() ? 0 : 1);
  }

  Path classesOf(Bug bug) {
    return scratch.resolve(bug.name());
  }

  private boolean passesWithoutBugs(Hunter hunter) throws IOException, InterruptedException {
    Optional<String> failure = hunter.findFailureWithoutBugs(this);
    failure.ifPresent(
        it -> System.out.printf(ROW, "(none)", hunter, "FAILS ANYWAY, so no catch counts: " + it));
    return failure.isEmpty();
  }

  private boolean catches(Bug bug) throws IOException, InterruptedException {
    Optional<String> failure = bug.hunter().findFailure(this, bug);
    System.out.printf(ROW, bug.name(), bug.hunter(), failure.orElse("SURVIVED: " + bug.mistake()));
    return failure.isPresent();
  }
}
