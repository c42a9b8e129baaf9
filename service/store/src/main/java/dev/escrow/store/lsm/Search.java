package dev.escrow.store.lsm;

import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.file.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of many keys in a set of runs, which never reads the disk on the loop. The keys are
 * divided among tasks that each make a few reads, so that the disk serves the reads side by side. A
 * small lookup is tested against the filters on the loop, and mostly needs no task at all.
 */
public final class Search<R extends SortedFile, T> {
  private static final int READS_PER_TASK = 4;
  private static final int MIN_KEYS_PER_TASK = 4;
  private static final int MAX_KEYS_PER_TASK = 256;

  /** So many tests of a key against a filter take up to half a millisecond. */
  private static final int MAX_TESTS_ON_LOOP = 8_192;

  /** Reads what a run has under a key, if anything, whatever its filter says. */
  public interface Reader<R, T> {
    @Nullable T read(R run, Key key);
  }

  public record Hit<R, T>(Key key, R run, T found) {}

  /** A run with the filter that it had when the search began, since a merge narrows filters. */
  public record Probe<R>(R run, Filter filter) {
    public static <R extends SortedFile> List<Probe<R>> of(List<R> runs) {
      List<Probe<R>> probes = new ArrayList<>(runs.size());
      for (R run : runs) {
        probes.add(new Probe<>(run, run.filter()));
      }
      return probes;
    }
  }

  /** A run whose filter matches the key. */
  private record Match<R>(Key key, R run) {}

  /** What a task found, and the matches that it left for other tasks to read. */
  private record Outcome<R, T>(int reads, List<Hit<R, T>> hits, List<Match<R>> unread) {}

  private final Workspace workspace;
  private final ReadCounts counts;
  private final List<R> runs;
  private final Reader<R, T> reader;
  private final Consumer<List<Hit<R, T>>> done;
  private final List<Hit<R, T>> hits = new ArrayList<>();
  private int tasksLeft;

  private Search(
      Workspace workspace,
      ReadCounts counts,
      List<R> runs,
      Reader<R, T> reader,
      Consumer<List<Hit<R, T>>> done) {
    this.workspace = workspace;
    this.counts = counts;
    this.runs = runs;
    this.reader = reader;
    this.done = done;
  }

  /** Hands over what each run has under each key, in any order and perhaps before it returns. */
  public static <R extends SortedFile, T> void start(
      Workspace workspace,
      ReadCounts counts,
      List<R> runs,
      List<Key> keys,
      Reader<R, T> reader,
      Consumer<List<Hit<R, T>>> done) {
    runs.forEach(run -> run.file().retain());
    var search = new Search<>(workspace, counts, runs, reader, done);
    List<Probe<R>> probes = Probe.of(runs);
    if (keys.size() * runs.size() <= MAX_TESTS_ON_LOOP) {
      search.take(new Outcome<>(0, List.of(), match(probes, keys)));
      return;
    }
    long fitting = (long) (READS_PER_TASK / falseMatches(runs));
    for (List<Key> some : split(keys, Math.clamp(fitting, MIN_KEYS_PER_TASK, MAX_KEYS_PER_TASK))) {
      search.submit(() -> search.readUnlessMany(match(probes, some)));
    }
  }

  /** Looks one key up at once, and makes the loop wait for any reads. */
  public static <R extends SortedFile, T> List<Hit<R, T>> onLoop(
      Workspace workspace, ReadCounts counts, List<R> runs, Key key, Reader<R, T> reader) {
    try {
      Outcome<R, T> outcome = read(match(Probe.of(runs), List.of(key)), reader);
      counts.onLoop += outcome.reads;
      return outcome.hits;
    } catch (MalformedException damage) {
      throw workspace.fatal(damage);
    }
  }

  /** The number of pages that a lookup of an absent key is expected to read. */
  public static double falseMatches(List<? extends SortedFile> runs) {
    double sum = 0;
    for (SortedFile run : runs) {
      sum += run.filter().falseMatches();
    }
    return sum;
  }

  private void submit(Supplier<Outcome<R, T>> task) {
    tasksLeft++;
    workspace.read(
        task,
        outcome -> {
          tasksLeft--;
          take(outcome);
        });
  }

  private void take(Outcome<R, T> outcome) {
    counts.offLoop += outcome.reads;
    hits.addAll(outcome.hits);
    split(outcome.unread, READS_PER_TASK).forEach(some -> submit(() -> read(some, reader)));
    if (tasksLeft == 0) {
      runs.forEach(run -> run.file().release());
      done.accept(hits);
    }
  }

  private static <R> List<Match<R>> match(List<Probe<R>> probes, List<Key> keys) {
    List<Filter> filters = new ArrayList<>(probes.size());
    for (Probe<R> probe : probes) {
      filters.add(probe.filter);
    }
    List<Match<R>> matches = new ArrayList<>();
    new FilterQuery(keys)
        .match(
            filters,
            (probe, key) -> matches.add(new Match<>(keys.get(key), probes.get(probe).run)));
    return matches;
  }

  /** Many matches mean many retries of old IDs, which the size of the task did not allow for. */
  private Outcome<R, T> readUnlessMany(List<Match<R>> matches) {
    return matches.size() <= 3 * READS_PER_TASK
        ? read(matches, reader)
        : new Outcome<>(0, List.of(), matches);
  }

  private static <R, T> Outcome<R, T> read(List<Match<R>> matches, Reader<R, T> reader) {
    List<Hit<R, T>> hits = new ArrayList<>();
    for (Match<R> match : matches) {
      T found = reader.read(match.run, match.key);
      if (found != null) {
        hits.add(new Hit<>(match.key, match.run, found));
      }
    }
    return new Outcome<>(matches.size(), hits, List.of());
  }

  private static <T> List<List<T>> split(List<T> items, int size) {
    List<List<T>> parts = new ArrayList<>();
    for (int first = 0; first < items.size(); first += size) {
      parts.add(items.subList(first, Math.min(items.size(), first + size)));
    }
    return parts;
  }
}
