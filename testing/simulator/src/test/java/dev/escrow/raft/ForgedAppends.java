package dev.escrow.raft;

import dev.escrow.base.Encoder;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;

/** Lets a test of whole clusters send what only an elected leader should. */
public final class ForgedAppends {
  private ForgedAppends() {}

  public static byte[] heartbeatOfTerm(int term) {
    return Wire.encode(
        new Message.Append(term, 0, 0, EntryBatch.emptyAfter(Position.ORIGIN)), new Encoder());
  }

  public static byte[] rollCallDemandingTerm(int term) {
    return Wire.encode(new Message.RollCall(1, term, 1, CrashVector.NONE, 0), new Encoder());
  }
}
