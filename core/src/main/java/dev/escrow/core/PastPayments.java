package dev.escrow.core;

import dev.escrow.core.Message.IdCopy;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Payments for own IDs, in the order in which this site learnt of them, for as long as they may be
 * retried. {@link Keepers} must list them, which the {@link Shelf}'s charges do not allow.
 */
final class PastPayments {
  private static final int RECORD_BYTES = 1 << 10;

  /** The records before that one hold no payment from after that second. */
  private record Mark(long second, long end) {}

  private final Site site;
  private final RequestIds ids;
  private final Shelf.Spool records;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  /** It lasts only until the end of an entry, and begins with the second that its ages are of. */
  private final Encoder unsealed = new Encoder();

  private long unsealedSecond;

  PastPayments(Site site, RequestIds ids, Shelf.Spool records) {
    this.site = site;
    this.ids = ids;
    this.records = records;
  }

  void add(IdCopy payment) {
    if (unsealed.size() >= RECORD_BYTES || unsealedSecond != site.nowSecond()) {
      seal();
    }
    if (unsealed.size() == 0) {
      unsealedSecond = site.nowSecond();
      unsealed.count(unsealedSecond);
    }
    payment.encode(unsealed);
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
    }
  }

  long start() {
    return records.start();
  }

  long end() {
    return records.end();
  }

  /** The payments of one record, with their present ages. */
  List<IdCopy> read(long record, boolean again) {
    Decoder in = new Decoder(records.read(record));
    long sinceSeconds = site.timeline.leastAge(site.timeline.latest(in.count()));
    List<IdCopy> payments = new ArrayList<>();
    while (in.hasMore()) {
      payments.add(IdCopy.decode(in, again).olderBy(sinceSeconds));
    }
    return payments;
  }

  void save(Encoder out) {
    out.all(marks, mark -> out.count(mark.second).count(mark.end));
  }

  void load(Decoder in) {
    marks.addAll(in.all(() -> new Mark(in.count(), in.count())));
  }
}
