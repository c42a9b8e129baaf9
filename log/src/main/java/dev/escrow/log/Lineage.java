package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which leaders wrote the committed part of a log, as far as the last few go.
 *
 * <p>Committed entries are the same on every disk, unless a majority went back to old copies and
 * ran on. That makes a fork, and neither terms nor indexes tell which branch is the true one. Both
 * may even use the same terms, so a leader is known by its {@linkplain Runs run} too.
 *
 * @param committedIndex where the committed part ends
 * @param origins oldest first
 */
record Lineage(long committedIndex, List<Origin> origins) {
  static final Lineage NONE = new Lineage(Position.ORIGIN.index(), List.of());

  /** Every answer to a roll call carries them all. */
  static final int MAX_ORIGINS = 16;

  /** A leader's first entry, and its run. */
  record Origin(Position opening, long run) {}

  /** The same once the next entry is committed. */
  Lineage after(Entry entry) {
    if (!(entry.content() instanceof Content.Opening opening)) {
      return new Lineage(entry.index(), origins);
    }
    Stream<Origin> kept = origins.stream().skip(origins.size() < MAX_ORIGINS ? 0 : 1);
    var next = new Origin(entry.position(), opening.run());
    return new Lineage(entry.index(), Stream.concat(kept, Stream.of(next)).toList());
  }

  /** Whether the two logs are known to have committed different entries at one index. */
  boolean forksFrom(Lineage other) {
    long index = Math.min(committedIndex, other.committedIndex);
    Optional<Origin> ours = originOf(index);
    Optional<Origin> theirs = other.originOf(index);
    return ours.isPresent() && theirs.isPresent() && !ours.equals(theirs);
  }

  private Optional<Origin> originOf(long index) {
    return origins.reversed().stream().filter(each -> each.opening().index() <= index).findFirst();
  }

  void write(Encoder out) {
    out.count(committedIndex).all(origins, each -> each.opening().write(out.count(each.run())));
  }

  static Lineage read(Decoder in) {
    return new Lineage(in.count(), in.all(() -> readOrigin(in)));
  }

  private static Origin readOrigin(Decoder in) {
    long run = in.count();
    return new Origin(Position.read(in), run);
  }
}
