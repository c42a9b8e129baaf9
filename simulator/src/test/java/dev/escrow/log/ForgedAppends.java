package dev.escrow.log;

import dev.escrow.core.bytes.Encoder;

/** Lets a test of whole clusters send what only an elected leader should. */
public final class ForgedAppends {
  private ForgedAppends() {}

  public static byte[] heartbeatOfTerm(int term) {
    return Wire.encode(
        new Message.Append(term, 0, 0, Stretch.emptyAfter(Position.ORIGIN)), new Encoder());
  }

  public static byte[] rollCallDemandingTerm(int term) {
    return Wire.encode(new Message.RollCall(1, term, 1, Runs.NONE, 0), new Encoder());
  }
}
