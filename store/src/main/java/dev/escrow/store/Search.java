package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.Key;
import dev.escrow.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of many keys in a set of runs, which never reads the disk on the loop. The keys are
 * divided among tasks that each make a few reads, so that the disk serves the reads side by side. A
 * small lookup is tested against the filters on the loop, and mostly needs no task at all.
 */
final class Search {
  private static final int READS_PER_TASK = 4;
  private static final int MIN_KEYS_PER_TASK = 4;
  private static final int MAX_KEYS_PER_TASK = 256;

  /** So many tests of a key against a filter take up to half a millisecond. */
  private static final int MAX_TESTS_ON_LOOP = 8_192;

  /** A run with the filter that it had when the search began, since a merge narrows filters. */
  private record Probe(Run run, Filter filter) {
    static List<Probe> of(List<Run> runs) {
      return runs.stream().map(run -> new Probe(run, run.filter())).toList();
    }
  }

  /** A run whose filter matches the key. */
  private record Match(Key key, Run run) {}

  private record Hit(Key key, Run run, Charge charge) {
    Hit orNewer(Hit other) {
      return other.run.extent().endPut() > run.extent().endPut() ? other : this;
    }
  }

  /** What a task found, and the matches that it left for other tasks to read. */
  private record Outcome(int reads, List<Hit> hits, List<Match> unread) {}

  private final Workspace workspace;
  private final ReadCounts counts;
  private final List<Run> runs;
  private final Consumer<Map<Key, Charge>> done;
  private final Map<Key, Hit> newestHits = new LinkedHashMap<>();
  private int tasksLeft;

  private Search(
      Workspace workspace, ReadCounts counts, List<Run> runs, Consumer<Map<Key, Charge>> done) {
    this.workspace = workspace;
    this.counts = counts;
    this.runs = runs;
    this.done = done;
  }

  /** Hands over the newest charge of each key that has one, perhaps before it returns. */
  static void start(
      Workspace workspace,
      ReadCounts counts,
      List<Run> runs,
      List<Key> keys,
      Consumer<Map<Key, Charge>> done) {
    runs.forEach(run -> run.file().retain());
    var search = new Search(workspace, counts, runs, done);
    List<Probe> probes = Probe.of(runs);
    if (keys.size() * runs.size() <= MAX_TESTS_ON_LOOP) {
      search.take(new Outcome(0, List.of(), match(probes, keys)));
      return;
    }
    long fitting = (long) (READS_PER_TASK / falseMatches(runs));
    for (List<Key> some : split(keys, Math.clamp(fitting, MIN_KEYS_PER_TASK, MAX_KEYS_PER_TASK))) {
      search.submit(() -> readUnlessMany(match(probes, some)));
    }
  }

  /** Looks one key up at once, and makes the loop wait for any reads. */
  static @Nullable Charge onLoop(Workspace workspace, ReadCounts counts, List<Run> runs, Key key) {
    try {
      Outcome outcome = read(match(Probe.of(runs), List.of(key)));
      counts.onLoop += outcome.reads;
      return outcome.hits.stream().reduce(Hit::orNewer).map(Hit::charge).orElse(null);
    } catch (MalformedException damage) {
      throw workspace.fatal(damage);
    }
  }

  /** The number of pages that a lookup of an absent key is expected to read. */
  static double falseMatches(List<Run> runs) {
    double sum = 0;
    for (Run run : runs) {
      sum += run.filter().falseMatches();
    }
    return sum;
  }

  private void submit(Supplier<Outcome> task) {
    tasksLeft++;
    workspace.read(
        task,
        outcome -> {
          tasksLeft--;
          take(outcome);
        });
  }

  private void take(Outcome outcome) {
    counts.offLoop += outcome.reads;
    outcome.hits.forEach(hit -> newestHits.merge(hit.key, hit, Hit::orNewer));
    split(outcome.unread, READS_PER_TASK).forEach(some -> submit(() -> read(some)));
    if (tasksLeft == 0) {
      runs.forEach(run -> run.file().release());
      Map<Key, Charge> charges = new LinkedHashMap<>();
      newestHits.forEach((key, hit) -> charges.put(key, hit.charge));
      done.accept(charges);
    }
  }

  private static List<Match> match(List<Probe> probes, List<Key> keys) {
    long[] highs = new long[keys.size()];
    long[] selections = new long[keys.size()];
    for (int i = 0; i < highs.length; i++) {
      highs[i] = keys.get(i).high();
      selections[i] = Filter.selection(highs[i], (int) keys.get(i).low());
    }
    int[] matching = new int[highs.length];
    List<Match> matches = new ArrayList<>();
    for (Probe probe : probes) {
      int count = probe.filter.match(highs, selections, matching);
      for (int i = 0; i < count; i++) {
        matches.add(new Match(keys.get(matching[i]), probe.run));
      }
    }
    return matches;
  }

  /** Many matches mean many retries of old IDs, which the size of the task did not allow for. */
  private static Outcome readUnlessMany(List<Match> matches) {
    return matches.size() <= 3 * READS_PER_TASK
        ? read(matches)
        : new Outcome(0, List.of(), matches);
  }

  private static Outcome read(List<Match> matches) {
    List<Hit> hits = new ArrayList<>();
    for (Match match : matches) {
      Charge charge = match.run.read(match.key);
      if (charge != null) {
        hits.add(new Hit(match.key, match.run, charge));
      }
    }
    return new Outcome(matches.size(), hits, List.of());
  }

  private static <T> List<List<T>> split(List<T> items, int size) {
    List<List<T>> parts = new ArrayList<>();
    for (int first = 0; first < items.size(); first += size) {
      parts.add(items.subList(first, Math.min(items.size(), first + size)));
    }
    return parts;
  }
}
