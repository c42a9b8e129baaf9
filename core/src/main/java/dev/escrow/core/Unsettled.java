package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Some records of an outbox for a fenced site, whose payments a {@link Census} must recount. They
 * pass through the log, so that only the leader reads them and looks their IDs up, and it does that
 * beforehand. Records that are not next when their entry is applied are ignored.
 */
public record Unsettled(int fencedSite, Frame frame) {
  /**
   * These records, with those left blank that hold no message that is needed, given its record's
   * number. The others need no room in the log.
   */
  Unsettled keeping(BiPredicate<Long, Message> isNeeded) {
    List<byte[]> records = new ArrayList<>();
    for (byte[] record : frame.records()) {
      long number = frame.first() + records.size();
      records.add(holds(record, message -> isNeeded.test(number, message)) ? record : new byte[0]);
    }
    return new Unsettled(
        fencedSite,
        new Frame(frame.from(), frame.lane(), frame.first(), records, frame.checksum()));
  }

  /** The blank records with which these begin, and one more. There must be one. */
  public Unsettled untilFirstIds() {
    int blanks = (int) frame.records().stream().takeWhile(record -> record.length == 0).count();
    List<byte[]> records = frame.records().subList(0, blanks + 1);
    return new Unsettled(
        fencedSite,
        new Frame(frame.from(), frame.lane(), frame.first(), records, frame.checksum()));
  }

  private static boolean holds(byte[] record, Predicate<Message> wanted) {
    boolean[] found = {false};
    MessageCodec.skim(record, message -> found[0] |= wanted.test(message));
    return found[0];
  }

  void encode(Encoder out) {
    frame.encode(out.count(fencedSite));
  }

  static Unsettled decode(Decoder in) {
    return new Unsettled(in.below(Topology.MAX_SITES), Frame.decode(in));
  }
}
