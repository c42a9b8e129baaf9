package dev.escrow.node.wan;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.node.config.Millis;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of an ordered channel between two sites' leaders, for messages that enter neither log. A
 * {@link LaneSender} paces it and repairs its losses, as it does for a lane.
 *
 * <p>A pipe lives in memory. Messages are lost if their sender stops leading, and may be delivered
 * again if their receiver does.
 */
public final class Pipe implements LaneSender.Source<Pipe.Segment> {
  /** Messages are cut into chunks of this size, so that any message can cross in datagrams. */
  private static final int CHUNK_BYTES = 900;

  private static final int MAX_MESSAGE_BYTES = 4 << 20;
  private static final int MAX_SEGMENTS_AHEAD = 64;

  /** Packets carry an ack for this long after a segment, so an idle pipe costs them nothing. */
  private static final long ACK_NANOS = Millis.toNanos(1_000);

  /**
   * @param last whether it ends its message
   */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  record Chunk(byte[] bytes, boolean last) {}

  /**
   * Consecutive chunks.
   *
   * @param session tells the sender's pipe from those of its site's other leaders
   * @param start the oldest chunk that the sender keeps, which begins a message
   * @param first the number of the first chunk here
   */
  public record Segment(int session, long start, long first, List<Chunk> chunks) {
    public void encode(Encoder out) {
      out.checksum(session).count(start).count(first);
      out.all(chunks, chunk -> out.blob(chunk.bytes).flag(chunk.last));
    }

    public static Segment decode(Decoder in) {
      return new Segment(
          in.checksum(), in.count(), in.count(), in.all(() -> new Chunk(in.blob(), in.flag())));
    }
  }

  /**
   * Says how many chunks of a session have arrived in order.
   *
   * @param idlePercent how much of one processor the receiver has to spare for a backlog
   */
  public record Ack(int session, long received, long idlePercent) {
    public void encode(Encoder out) {
      out.checksum(session).count(received).count(idlePercent);
    }

    public static Ack decode(Decoder in) {
      return new Ack(in.checksum(), in.count(), in.count());
    }
  }

  private final int session;
  private final NavigableMap<Long, Chunk> kept = new TreeMap<>();
  private long end;

  private int farSession;
  private long received;
  private long ackUntilNanos;
  private final ByteArrayOutputStream partial = new ByteArrayOutputStream();

  /** Segments that have overtaken an earlier one, which may be coming on the other channel. */
  private final NavigableMap<Long, Segment> ahead = new TreeMap<>();

  Pipe(int session, long nowNanos) {
    ackUntilNanos = nowNanos;
    this.session = session;
  }

  void write(byte[] message) {
    for (int from = 0; from < message.length; from += CHUNK_BYTES) {
      int to = Math.min(message.length, from + CHUNK_BYTES);
      kept.put(end++, new Chunk(Arrays.copyOfRange(message, from, to), to == message.length));
    }
  }

  /** At most how many bytes follow that chunk. */
  long bytesFrom(long chunk) {
    return (end - chunk) * CHUNK_BYTES;
  }

  @Override
  public long start() {
    return kept.isEmpty() ? end : kept.firstKey();
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public LaneSender.Slice<Segment> slice(long first, int maxBytes) {
    List<Chunk> chunks = new ArrayList<>();
    int bytes = 0;
    for (Chunk chunk : kept.tailMap(first).values()) {
      int size = chunk.bytes.length + 3;
      if (!chunks.isEmpty() && bytes + size > maxBytes) {
        break;
      }
      chunks.add(chunk);
      bytes += size;
    }
    var segment = new Segment(session, start(), first, chunks);
    return new LaneSender.Slice<>(segment, first + chunks.size(), bytes, bytes + 16);
  }

  /**
   * Drops the messages that have arrived whole, and returns whether the ack is for this pipe. The
   * start of a message is kept, since the far site's next leader would need it.
   */
  boolean acknowledge(Ack ack) {
    if (ack.session != session || ack.received > end) {
      return false;
    }
    for (var chunk : kept.headMap(ack.received, false).descendingMap().entrySet()) {
      if (chunk.getValue().last) {
        kept.headMap(chunk.getKey(), true).clear();
        break;
      }
    }
    return true;
  }

  /** The ack for the next packet, if one is owed. */
  @Nullable Ack ack(DoubleSupplier idleProcessors, long nowNanos) {
    return ackUntilNanos - nowNanos > 0
        ? new Ack(farSession, received, (long) Math.max(0, 100 * idleProcessors.getAsDouble()))
        : null;
  }

  /** Returns the messages that the segment completes. */
  List<byte[]> receive(Segment segment, long nowNanos) {
    ackUntilNanos = nowNanos + ACK_NANOS;
    if (segment.session != farSession || segment.start > received) {
      farSession = segment.session;
      received = segment.start;
      partial.reset();
      ahead.clear();
    }
    ahead.put(segment.first, segment);
    List<byte[]> messages = new ArrayList<>();
    while (!ahead.isEmpty() && ahead.firstKey() <= received) {
      Segment next = ahead.pollFirstEntry().getValue();
      while (received - next.first < next.chunks.size()) {
        append(next.chunks.get((int) (received++ - next.first)), messages);
      }
    }
    if (ahead.size() > MAX_SEGMENTS_AHEAD) {
      ahead.pollLastEntry();
    }
    return messages;
  }

  private void append(Chunk chunk, List<byte[]> messages) {
    if (received < 0 || partial.size() + chunk.bytes.length > MAX_MESSAGE_BYTES) {
      received = 0;
      partial.reset();
      throw new MalformedException("more than a pipe carries");
    }
    partial.writeBytes(chunk.bytes);
    if (chunk.last) {
      messages.add(partial.toByteArray());
      partial.reset();
    }
  }
}
