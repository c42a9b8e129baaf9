package dev.escrow.node.lookup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.EntryIds;
import dev.escrow.node.config.Ownership;
import dev.escrow.store.IdFindings;
import dev.escrow.store.lsm.Slice;

/** What the nodes of one site ask and tell each other about request IDs. */
public sealed interface LookupMessage {
  /** Names one set of IDs. No two processes are likely to use the same number. */
  long number();

  /** The asker's clock as it asked, which the reply repeats. */
  long askedNanos();

  /**
   * @param entries how many the asker has applied
   * @param insistent whether the leader has nobody better to ask. The receiver then answers even if
   *     it is slow to, and loads the slice's filters if it is asked so for long
   */
  record Question(
      long number, long askedNanos, Slice slice, long entries, boolean insistent, EntryIds ids)
      implements LookupMessage {}

  /** The answer to a {@link Question}. */
  sealed interface Reply extends LookupMessage {}

  record Found(long number, long askedNanos, IdFindings findings) implements Reply {}

  /** The node is up to date, but has too much to do or lacks the filters. */
  record Busy(long number, long askedNanos) implements Reply {}

  /** The node lacks so many entries that its findings would be of no use. */
  record Lagging(long number, long askedNanos) implements Reply {}

  default Encoder encode(Encoder out) {
    out.count(number()).word(askedNanos());
    return switch (this) {
      case Question question -> {
        out.tag(0).count(question.slice.count() - 1).count(question.slice.number());
        yield question.ids.encode(out.count(question.entries).flag(question.insistent));
      }
      case Found found -> found.findings.encode(out.tag(1));
      case Busy _ -> out.tag(2);
      case Lagging _ -> out.tag(3);
    };
  }

  static LookupMessage decode(Decoder in) {
    long number = in.count();
    long askedNanos = in.word();
    return switch (in.tag()) {
      case 0 -> {
        int count = in.below(Ownership.MOST_SLICES) + 1;
        var slice = new Slice(in.below(count), count);
        yield new Question(number, askedNanos, slice, in.count(), in.flag(), EntryIds.decode(in));
      }
      case 1 -> new Found(number, askedNanos, IdFindings.decode(in));
      case 2 -> new Busy(number, askedNanos);
      case 3 -> new Lagging(number, askedNanos);
      default -> throw new MalformedException("unknown kind of message about request IDs");
    };
  }
}
