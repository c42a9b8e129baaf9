package dev.escrow.server.grpc;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import java.util.Objects;
import java.util.concurrent.Semaphore;

/**
 * Anyone may call the health service, so a stranger could fill the heap with calls that it never
 * finishes. This bounds how long their messages may be, and how many each connection may have open.
 * The connections share no allowance, so no stranger can use up another caller's.
 */
final class HealthLimit extends ServerTransportFilter implements ServerInterceptor {
  private static final int MAX_CALLS_PER_CONNECTION = 4;
  private static final int MAX_REQUEST_BYTES = 1_024;
  private static final Metadata.Key<String> ENCODING =
      Metadata.Key.of("grpc-encoding", Metadata.ASCII_STRING_MARSHALLER);
  private static final Attributes.Key<Semaphore> ROOM = Attributes.Key.create("health calls");

  @Override
  public Attributes transportReady(Attributes connection) {
    return connection.toBuilder().set(ROOM, new Semaphore(MAX_CALLS_PER_CONNECTION)).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String encoding = headers.get(ENCODING);
    if (encoding != null && !encoding.equals("identity")) {
      // A short message could expand to a long name, which a watch keeps.
      call.close(
          Status.UNIMPLEMENTED.withDescription("a health call cannot be compressed"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Semaphore room = Objects.requireNonNull(call.getAttributes().get(ROOM));
    if (!room.tryAcquire()) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription("too many health calls on this connection"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Context.current().addListener(ended -> room.release(), Runnable::run);
    return next.startCall(call, headers);
  }

  /** gRPC has one size limit for the whole server. Only a tracer sees a message as it grows. */
  static final class Size extends ServerStreamTracer.Factory {
    @Override
    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
      boolean health = method.startsWith(HealthGrpc.SERVICE_NAME);
      return new ServerStreamTracer() {
        private long readBytes;

        @Override
        public void inboundWireSize(long bytes) {
          readBytes += bytes;
          if (health && readBytes > MAX_REQUEST_BYTES) {
            throw Status.RESOURCE_EXHAUSTED.withDescription("too long").asRuntimeException();
          }
        }
      };
    }
  }
}
