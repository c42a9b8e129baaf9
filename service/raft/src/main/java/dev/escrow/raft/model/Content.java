package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.recovery.Vouching;
import java.util.Map;

/** What an entry says. Only {@link Data} reaches the state machine. */
public sealed interface Content {
  record Data(byte[] bytes) implements Content {}

  /**
   * A leader's first entry. The very first one fixes the founders, whatever nodes are told later.
   *
   * @param run the leader's, for the {@link Lineage}
   */
  record Opening(Members members, long run) implements Content {}

  /** Shows each node that it has caught up since it began the run named. See {@link Recovery}. */
  record Rejoin(CrashVector runs) implements Content {}

  /** The members from here on, who differ from those before by one node. */
  record Change(Members members) implements Content {}

  /** The nodes that the members are to become, and its file's counts. See {@link Membership}. */
  record Goal(Members members, int listed, int returns) implements Content {}

  /** Every other site has logged that this one has its present goal. See {@link Vouching}. */
  record Announced() implements Content {}

  /** Other sites' logs have come at least this far, by site. */
  record Heard(Map<Integer, Position> positions) implements Content {}

  default void write(Encoder out) {
    switch (this) {
      case Data data -> out.tag(0).blob(data.bytes());
      case Opening opening -> {
        opening.members().write(out.tag(1));
        out.count(opening.run());
      }
      case Rejoin rejoin -> rejoin.runs().write(out.tag(2));
      case Change change -> change.members().write(out.tag(3));
      case Goal goal -> goal.members().write(out.tag(4).count(goal.listed()).count(goal.returns()));
      case Announced _ -> out.tag(5);
      case Heard heard -> Position.writeBySite(heard.positions(), out.tag(6));
    }
  }

  static Content read(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Data(in.blob());
      case 1 -> new Opening(Members.read(in), in.count());
      case 2 -> new Rejoin(CrashVector.read(in));
      case 3 -> new Change(Members.read(in));
      case 4 -> {
        int listed = in.below(Integer.MAX_VALUE);
        int returns = in.below(Integer.MAX_VALUE);
        yield new Goal(Members.read(in), listed, returns);
      }
      case 5 -> new Announced();
      case 6 -> new Heard(Position.readBySite(in));
      default -> throw new MalformedException("unknown kind of entry");
    };
  }
}
