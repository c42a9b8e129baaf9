package dev.escrow.ledger;

import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.SiteVersions;
import dev.escrow.ledger.model.Topology;
import java.util.List;

/** Lets a test of whole clusters write a record that no ledger would. */
public final class ForgedFrames {
  private ForgedFrames() {}

  /** The next record that the receiver expects, with a roster in which it is itself fenced. */
  public static Frame fencingItsReceiver(int from, int to, Ledger receiver) {
    return fencing(to, from, receiver);
  }

  public static Frame fencing(int to, int from, Ledger receiver) {
    Topology topology = receiver.topology();
    Configuration fenced = topology.configuration().with(topology.roster().fencing(to));
    var header = new LaneHeader(0, 0, topology.founders(), fenced, SiteVersions.FIRST);
    byte[] record = MessageCodec.recordOf(new Message.Ping());
    Streams streams = receiver.streams();
    int checksum = Frame.extend(streams.checksum(from, Lane.URGENT), record);
    return new Frame(
        from, Lane.URGENT, streams.cursor(from, Lane.URGENT), List.of(record), checksum, header);
  }
}
