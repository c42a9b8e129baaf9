package dev.escrow.core;

import java.util.List;

/** Lets a test of whole clusters write a record that no ledger would. */
public final class ForgedFrames {
  private ForgedFrames() {}

  /** The next record that the receiver expects, with a roster in which it is itself fenced. */
  public static Frame fencingItsReceiver(int from, int to, Ledger receiver) {
    return fencing(to, from, receiver);
  }

  public static Frame fencing(int to, int from, Ledger receiver) {
    Roster roster = receiver.topology().roster().fencing(to);
    byte[] record =
        MessageCodec.recordOf(new Message.Step(roster, Consent.NONE, 0, Census.Stage.BEGUN, 0));
    Streams streams = receiver.streams();
    int checksum = Frame.extend(streams.checksum(from, Lane.URGENT), record);
    return new Frame(
        from, Lane.URGENT, streams.cursor(from, Lane.URGENT), List.of(record), checksum);
  }
}
