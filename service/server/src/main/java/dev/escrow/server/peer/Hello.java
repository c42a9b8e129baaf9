package dev.escrow.server.peer;

import dev.escrow.host.NodeId;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The first frame of a connection. Messages follow it at once. The other node answers with its own,
 * for the sake of the datagram number. Every release must write it in the same way, so that any two
 * can tell whether they work together. Only a site that has listed over 64 nodes adds a tail.
 *
 * @param cluster the sender's {@code ClusterFile.identityUpTo}
 * @param bulk whether this is the sender's second connection, for catching up
 * @param run tells one process of the sender from the next
 * @param serial counts the connections that this process has made
 * @param roundTripMillis how long the connection took to open
 * @param sizes what the sender knows of the two sites' sizes
 * @param datagramNumber its later datagrams have higher numbers: see {@link Seals}
 */
record Hello(
    String cluster,
    NodeId from,
    NodeId to,
    boolean bulk,
    long run,
    long serial,
    int roundTripMillis,
    SiteSizes.Report sizes,
    long datagramNumber,
    Dialect dialect) {
  private static final int CLUSTER_BYTES = 16;
  static final int BYTES =
      CLUSTER_BYTES + 5 + SiteSizes.Report.BYTES + 3 * Long.BYTES + Short.BYTES + Dialect.BYTES;
  static final int MOST_BYTES = BYTES + SiteSizes.Report.TAIL_BYTES;

  byte[] encode() {
    byte[] tail = sizes.tail();
    return ByteBuffer.allocate(BYTES + tail.length)
        .put(HexFormat.of().parseHex(cluster))
        .put((byte) from.site())
        .put((byte) from.number())
        .put((byte) to.site())
        .put((byte) to.number())
        .put((byte) (bulk ? 1 : 0))
        .putLong(run)
        .putLong(serial)
        .putShort((short) Math.min(roundTripMillis, Dialer.CONNECT_MILLIS))
        .put(sizes.head())
        .putLong(datagramNumber)
        .put(dialect.encode())
        .put(tail)
        .array();
  }

  static Hello decode(Frames.Frame frame) {
    byte[] bytes = frame.message();
    if (frame.type() != Frames.HELLO || (bytes.length != BYTES && bytes.length != MOST_BYTES)) {
      throw new CorruptedFrameException("it did not say who it is");
    }
    var in = ByteBuffer.wrap(bytes).position(CLUSTER_BYTES);
    return new Hello(
        HexFormat.of().formatHex(bytes, 0, CLUSTER_BYTES),
        new NodeId(in.get(), in.get()),
        new NodeId(in.get(), in.get()),
        in.get() != 0,
        in.getLong(),
        in.getLong(),
        Math.clamp(in.getShort(), 0, Dialer.CONNECT_MILLIS),
        SiteSizes.Report.readHead(in).withTail(ByteBuffer.wrap(bytes).position(BYTES)),
        in.getLong(),
        Dialect.read(in));
  }

  boolean precedes(Hello other) {
    return run == other.run && serial < other.serial;
  }
}
