package dev.escrow.core;

import dev.escrow.core.Message.Paid;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The own IDs that a steward has paid for, in order, for as long as they may be retried. A new heir
 * must be told of them all, and the {@link Shelf}'s charges cannot be listed.
 */
final class PastPayments {
  private static final int RECORD_BYTES = 1 << 10;

  /** The records before that one hold no payment from after that second. */
  private record Mark(long second, long end) {}

  private final Site site;
  private final RequestIds ids;
  private final Shelf.Spool records;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  /** It lasts only until the end of an entry. */
  private final Encoder unsealed = new Encoder();

  // The records that are yet to be told again.
  private long next;
  private long end;

  PastPayments(Site site, RequestIds ids, Shelf.Spool records) {
    this.site = site;
    this.ids = ids;
    this.records = records;
  }

  void add(Paid payment) {
    payment.encode(unsealed);
    if (unsealed.size() >= RECORD_BYTES) {
      seal();
    }
  }

  void seal() {
    if (unsealed.size() == 0) {
      return;
    }
    records.append(unsealed.take());
    // Marks lie a step apart, but for the last.
    Mark last = marks.pollLast();
    Mark before = marks.peekLast();
    if (last != null
        && (before == null || site.nowSecond() - before.second > site.clocks.stepSeconds())) {
      marks.add(last);
    }
    marks.add(new Mark(site.nowSecond(), records.end()));
  }

  void forgetEnded() {
    while (!marks.isEmpty() && ids.haveEnded(marks.getFirst().second)) {
      records.trim(marks.removeFirst().end);
      next = Math.max(next, records.start());
    }
  }

  void beginRetelling() {
    seal();
    next = records.start();
    end = records.end();
  }

  boolean areBeingRetold() {
    return next < end;
  }

  /** Tells of whole records, oldest first, until it has told of at least so many payments. */
  void retell(long payments, Consumer<Paid> listener) {
    for (long left = payments; left > 0 && next < end; ) {
      for (Decoder in = new Decoder(records.read(next++)); in.hasMore(); left--) {
        listener.accept(Paid.decode(in));
      }
    }
  }

  void save(Encoder out) {
    out.count(next).count(end).all(marks, mark -> out.count(mark.second).count(mark.end));
  }

  void load(Decoder in) {
    next = in.count();
    end = in.count();
    marks.addAll(in.all(() -> new Mark(in.count(), in.count())));
  }
}
