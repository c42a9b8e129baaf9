package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.Limits;
import java.util.Map;
import java.util.TreeMap;

/** A place in the log. Two logs that share a position share everything before it. */
public record Position(int term, long index) implements Comparable<Position> {
  /** The end of an empty log. MicroRaft treats index 0 specially, so we start past it. */
  public static final Position ORIGIN = new Position(0, 1);

  /** Orders logs by how up to date they are (Raft, section 5.4.1). */
  @Override
  public int compareTo(Position other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  public Position furthest(Position other) {
    return reaches(other) ? this : other;
  }

  public void write(Encoder out) {
    out.count(term).count(index);
  }

  public static Position read(Decoder in) {
    return new Position(readTerm(in), in.count());
  }

  static void writeBySite(Map<Integer, Position> positions, Encoder out) {
    out.all(positions.entrySet(), each -> each.getValue().write(out.count(each.getKey())));
  }

  static Map<Integer, Position> readBySite(Decoder in) {
    Map<Integer, Position> positions = new TreeMap<>();
    in.repeat(() -> positions.put(in.below(Limits.MAX_SITES), read(in)));
    return positions;
  }

  public static int readTerm(Decoder in) {
    return in.below(Integer.MAX_VALUE);
  }
}
