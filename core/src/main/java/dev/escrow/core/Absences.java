package dev.escrow.core;

import dev.escrow.core.Message.Absent;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The time that one site's clock has surely lost, as other ledgers' clocks have shown it. No wall
 * clock has a part in it, so it tells a steward on which side of a payment that time was lost.
 */
final class Absences {
  /** Forgetting one only makes some payments look younger. */
  private static final int MAX_KEPT = 16;

  /** Each has all that is known to be lost from its first second on. The oldest comes first. */
  private final List<Absent> known = new ArrayList<>();

  /** Time that is lost in stretches which overlap may be the same, so only the longer counts. */
  void add(Absent news) {
    known.replaceAll(
        earlier ->
            earlier.toSecond() <= news.fromSecond()
                ? new Absent(
                    earlier.fromSecond(), news.toSecond(), earlier.seconds() + news.seconds())
                : earlier);
    known.add(news);
    if (known.size() > MAX_KEPT) {
      known.removeFirst();
    }
  }

  /** How much the clock has surely lost since it showed that second. */
  long lostAfter(long second) {
    long seconds = 0;
    for (Absent absence : known) {
      seconds = Math.max(seconds, absence.fromSecond() > second ? absence.seconds() : 0);
    }
    return seconds;
  }

  void save(Encoder out) {
    out.all(known, absence -> absence.encode(out));
  }

  void load(Decoder in) {
    known.addAll(in.all(() -> Absent.decode(in)));
  }
}
