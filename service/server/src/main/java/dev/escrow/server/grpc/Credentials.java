package dev.escrow.server.grpc;

import dev.escrow.api.Code;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.server.ingress.Metrics;
import dev.escrow.server.ingress.Shares;
import dev.escrow.server.machine.ConnectionLimit;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerTransportFilter;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Ends a call before any of its messages is read, if it has no valid token or that token has too
 * many calls open.
 */
final class Credentials extends ServerTransportFilter implements ServerInterceptor {
  /** What the call's token is worth at the moment of asking. */
  static final Context.Key<Supplier<Access>> ACCESS = Context.key("access");

  static final Context.Key<String> AUTHORIZATION = Context.key("authorization");

  /** See {@link Messages#PART}. */
  static final Context.Key<String> PART = Context.keyWithDefault("part", "0");

  /** The standing of the call's connection. */
  static final Context.Key<ConnectionLimit.Place> PLACE = Context.key("place");

  /** About what gRPC and HTTP/2 keep on the heap for a call. */
  private static final int CALL_BYTES = 4 << 10;

  private static final Attributes.Key<Guard.Checker> CHECKER = Attributes.Key.create("checker");
  private static final Reply.Problem TOO_MANY =
      new Reply.Problem(Code.OVERLOADED, "this token has too many streams and calls open here");
  private static final Reply.Problem CLOSING =
      new Reply.Problem(Code.OVERLOADED, "this node is closing the connection to make room");

  private final Guard guard;
  private final Metrics metrics;
  private final ConnectionLimit limit;
  private final Shares calls = new Shares((int) (ConnectionLimit.CALLERS_BYTES / CALL_BYTES));

  Credentials(Guard guard, Metrics metrics, ConnectionLimit limit) {
    this.guard = guard;
    this.metrics = metrics;
    this.limit = limit;
  }

  @Override
  public Attributes transportReady(Attributes connection) {
    ConnectionLimit.Place place = limit.placeOf(connection.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    if (place != null) {
      EmptyFlushes.dropOn(place.socket());
    }
    return connection.toBuilder().set(CHECKER, guard.newChecker()).build();
  }

  /**
   * Counts HTTP/2's streams, since one that gRPC has ended may stay until its caller ends it, and
   * the bytes of messages that no call has asked for yet, as far as the connection's buffers cannot
   * hold them. {@link UnreadMessages} counts those that were asked for.
   */
  static long objectBytes(Channel socket) {
    Http2ConnectionHandler http2 = socket.pipeline().get(Http2ConnectionHandler.class);
    if (http2 == null) {
      return 0;
    }
    Http2Connection streams = http2.connection();
    long bufferedBytes =
        ((ByteBufAllocatorMetricProvider) socket.alloc()).metric().usedDirectMemory();
    return (long) streams.numActiveStreams() * CALL_BYTES
        + Math.max(0, unconsumedBytes(streams) - bufferedBytes);
  }

  /** gRPC reopens the connection's own window at once, so only those of its streams tell. */
  private static long unconsumedBytes(Http2Connection streams) {
    long[] bytes = {0};
    try {
      streams.forEachActiveStream(
          stream -> {
            bytes[0] += streams.local().flowController().unconsumedBytes(stream);
            return true;
          });
    } catch (Http2Exception e) {
      throw new IllegalStateException("adding cannot fail", e);
    }
    return bytes[0];
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Guard.Checker checker = Objects.requireNonNull(call.getAttributes().get(CHECKER));
    String authorization = headers.get(Messages.AUTHORIZATION);
    ConnectionLimit.Place place =
        limit.placeOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    if (place == null) {
      return refuse(call, CLOSING);
    }
    Supplier<Access> access = () -> checker.check(authorization, place);
    return switch (access.get()) {
      case Access.Denied denied -> refuse(call, denied.problem());
      case Access.Granted grant when !calls.hasRoomFor(grant.id(), 0) -> refuse(call, TOO_MANY);
      case Access.Granted grant -> {
        calls.take(grant.id(), 1);
        Context.current().addListener(_ -> calls.take(grant.id(), -1), Runnable::run);
        Context context =
            Context.current()
                .withValues(
                    ACCESS,
                    access,
                    PLACE,
                    place,
                    AUTHORIZATION,
                    authorization,
                    PART,
                    headers.get(Messages.PART));
        yield Contexts.interceptCall(context, call, headers, next);
      }
    };
  }

  private <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call, Reply.Problem problem) {
    metrics.countUnread(problem.code());
    StatusRuntimeException error = Messages.toError(problem);
    call.close(error.getStatus(), Objects.requireNonNull(error.getTrailers()));
    return new ServerCall.Listener<>() {};
  }
}
