package dev.escrow.server.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import java.util.concurrent.Semaphore;

/**
 * Anyone may call the health service, so a stranger could fill the heap with calls that it never
 * finishes. This bounds how many there are and how long their messages may be.
 */
final class HealthLimit extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final int MAX_CALLS = 4_096;
  private static final int MAX_REQUEST_BYTES = 1_024;

  private final Semaphore room = new Semaphore(MAX_CALLS);

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!room.tryAcquire()) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription("too many health calls"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Context.current().addListener(ended -> room.release(), Runnable::run);
    return next.startCall(call, headers);
  }

  /** gRPC has one size limit for the whole server. Only a tracer sees a message as it grows. */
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
