package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Which leaders wrote the committed part of a log.
 *
 * <p>Committed entries are the same on every disk, unless a majority went back to old copies and
 * ran on. That makes a fork, and neither terms nor indexes tell which branch is the true one. Both
 * may even use the same terms, so a leader is known by its {@linkplain CrashVector run} too.
 *
 * @param committedIndex where the committed part ends
 * @param origins oldest first
 */
public record Lineage(long committedIndex, List<Origin> origins) {
  public static final Lineage NONE = new Lineage(Position.ORIGIN.index(), List.of());

  /**
   * So many take about a megabyte of a checkpoint. Beyond that the first stands for those that are
   * dropped, so a disk that is so many leaders behind is taken for a fork, and is left alone.
   */
  static final int MAX_ORIGINS = 1 << 16;

  private static final int EXCERPT_ORIGINS = 16;

  /** A leader's first entry, and its run. */
  record Origin(Position opening, long run) {}

  /** The same once the next entry is committed. */
  public Lineage after(Entry entry) {
    if (!(entry.content() instanceof Content.Opening opening)) {
      return new Lineage(entry.index(), origins);
    }
    List<Origin> kept = new ArrayList<>(origins);
    kept.add(new Origin(entry.position(), opening.run()));
    if (kept.size() > MAX_ORIGINS) {
      kept.remove(1);
    }
    return new Lineage(entry.index(), Collections.unmodifiableList(kept));
  }

  /** The latest few leaders that still show a fork to a log which is committed up to that index. */
  public Lineage excerptFor(long index) {
    int first = Math.max(0, origins.size() - EXCERPT_ORIGINS);
    while (first > 0 && origins.get(first).opening().index() > index) {
      first--;
    }
    int end = Math.min(origins.size(), first + EXCERPT_ORIGINS);
    return new Lineage(
        end == origins.size() ? committedIndex : origins.get(end).opening().index() - 1,
        origins.subList(first, end));
  }

  /** The least that shows a fork at a committed index, of a term that this lineage has reached. */
  public Lineage at(long index) {
    return new Lineage(index, originOf(index).map(List::of).orElse(List.of()));
  }

  /** Whether the two logs are known to have committed different entries at one index. */
  public boolean forksFrom(Lineage other) {
    long index = Math.min(committedIndex, other.committedIndex);
    Optional<Origin> ours = originOf(index);
    Optional<Origin> theirs = other.originOf(index);
    return ours.isPresent() && theirs.isPresent() && !ours.equals(theirs);
  }

  private Optional<Origin> originOf(long index) {
    for (int i = origins.size() - 1; i >= 0; i--) {
      if (origins.get(i).opening().index() <= index) {
        return Optional.of(origins.get(i));
      }
    }
    return Optional.empty();
  }

  public void write(Encoder out) {
    out.count(committedIndex).all(origins, each -> each.opening().write(out.count(each.run())));
  }

  public static Lineage read(Decoder in) {
    return new Lineage(in.count(), in.all(() -> readOrigin(in)));
  }

  private static Origin readOrigin(Decoder in) {
    long run = in.count();
    return new Origin(Position.read(in), run);
  }
}
