package dev.escrow.server.grpc;

import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.server.machine.ConnectionLimit;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Charges a connection for the messages that gRPC keeps for one of its calls. gRPC copies those
 * that come in small pieces to the heap, where the connection's allocator does not see them.
 */
final class UnreadMessages extends ServerStreamTracer {
  /** About what gRPC keeps for a piece of a message, apart from its bytes. */
  private static final int PIECE_BYTES = 128;

  private final ConnectionLimit limit;

  /** Another kind of call may keep a whole message until its caller ends the call, or reads. */
  private final boolean takesWholeMessagesAtOnce;

  private ConnectionLimit.@Nullable Place place;
  private long chargedBytes;

  private UnreadMessages(ConnectionLimit limit, String method) {
    this.limit = limit;
    takesWholeMessagesAtOnce = method.equals(EscrowGrpc.getExchangeMethod().getFullMethodName());
  }

  static Factory chargedTo(ConnectionLimit limit) {
    return new Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new UnreadMessages(limit, method);
      }
    };
  }

  @Override
  public void serverCallStarted(ServerCallInfo<?, ?> call) {
    place = limit.placeOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
  }

  @Override
  public void inboundWireSize(long bytes) {
    if (bytes > 0) {
      charge(bytes + PIECE_BYTES);
    }
  }

  @Override
  public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
    if (takesWholeMessagesAtOnce) {
      charge(-chargedBytes);
    }
  }

  @Override
  public void streamClosed(Status status) {
    charge(-chargedBytes);
    place = null;
  }

  private void charge(long bytes) {
    if (place != null) {
      place.charge(bytes);
      chargedBytes += bytes;
    }
  }
}
