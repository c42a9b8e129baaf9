package dev.escrow.server.grpc;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Ends a reflection call at a long request. The service keeps a request, parsed, for as long as its
 * caller does not read, and a short message can expand to a long request.
 */
final class ReflectionLimit implements ServerInterceptor {
  private static final int MAX_REQUEST_BYTES = 1_024;

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q request) {
        if (((MessageLite) request).getSerializedSize() <= MAX_REQUEST_BYTES) {
          super.onMessage(request);
        } else {
          refused = true;
          call.close(Status.RESOURCE_EXHAUSTED.withDescription("too long"), new Metadata());
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }
}
