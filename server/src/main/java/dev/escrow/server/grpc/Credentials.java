package dev.escrow.server.grpc;

import dev.escrow.api.Messages;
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
import java.net.SocketAddress;
import java.util.Objects;
import java.util.function.Supplier;

/** Ends a call that has no valid token before any of its messages is read. */
final class Credentials extends ServerTransportFilter implements ServerInterceptor {
  /** What the call's token is worth at the moment of asking. */
  static final Context.Key<Supplier<Access>> ACCESS = Context.key("access");

  /** Closes the call's connection. */
  static final Context.Key<Runnable> HANG_UP = Context.key("hang up");

  private static final Attributes.Key<Guard.Checker> CHECKER = Attributes.Key.create("checker");

  private final Guard guard;
  private final ConnectionLimit limit;

  Credentials(Guard guard, ConnectionLimit limit) {
    this.guard = guard;
    this.limit = limit;
  }

  @Override
  public Attributes transportReady(Attributes connection) {
    return connection.toBuilder().set(CHECKER, guard.newChecker()).build();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Guard.Checker checker = Objects.requireNonNull(call.getAttributes().get(CHECKER));
    String authorization = headers.get(Messages.AUTHORIZATION);
    if (checker.check(authorization) instanceof Access.Denied denied) {
      StatusRuntimeException error = Messages.toError(denied.problem());
      call.close(error.getStatus(), Objects.requireNonNull(error.getTrailers()));
      return new ServerCall.Listener<>() {};
    }
    SocketAddress remote = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    limit.trust(remote);
    Context context =
        Context.current()
            .withValues(
                ACCESS, () -> checker.check(authorization), HANG_UP, () -> limit.hangUp(remote));
    return Contexts.interceptCall(context, call, headers, next);
  }
}
