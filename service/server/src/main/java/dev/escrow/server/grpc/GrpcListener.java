package dev.escrow.server.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.machine.Arrivals;
import dev.escrow.server.machine.DescriptorBudget;
import dev.escrow.server.machine.Sockets;
import dev.escrow.server.security.Tls;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The gRPC port: the Escrow service and reflection for those with a token, and health for all. */
public final class GrpcListener {
  private static final int MAX_CALLS_PER_CONNECTION = 1_024;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** It would log a stack trace for each caller that hangs up or sends nonsense. */
  private static final Logger TRANSPORT_LOG = Logger.getLogger("io.grpc.netty");

  private final Ingress ingress;
  private final EscrowService service;
  private final HealthStatusManager health = new HealthStatusManager();
  private final Server server;

  public GrpcListener(Address address, Ingress ingress, @Nullable Tls tls, EventLoopGroup threads) {
    TRANSPORT_LOG.setLevel(Level.SEVERE);
    this.ingress = ingress;
    this.service = new EscrowService(ingress);
    var limit =
        DescriptorBudget.ofThisProcess(ingress.view().file())
            .limitFor(DescriptorBudget.Port.GRPC, Credentials::objectBytes);
    var credentials = new Credentials(ingress.guard(), ingress.metrics(), limit);
    var healthLimit = new HealthLimit();
    server =
        NettyServerBuilder.forAddress(address.resolve())
            .bossEventLoopGroup(threads)
            .workerEventLoopGroup(threads)
            .channelFactory(() -> Sockets.listening(Arrivals.before(limit)))
            .directExecutor()
            .sslContext(tls == null ? null : tls.grpc())
            .addTransportFilter(credentials)
            .addService(ServerInterceptors.intercept(service, credentials))
            .addService(ServerInterceptors.intercept(new FeedService(ingress), credentials))
            .addService(
                ServerInterceptors.intercept(
                    ProtoReflectionServiceV1.newInstance(), new ReflectionLimit(), credentials))
            .addService(ServerInterceptors.intercept(health.getHealthService(), healthLimit))
            .addTransportFilter(healthLimit)
            .addStreamTracerFactory(new HealthLimit.Size())
            .addStreamTracerFactory(new KeptBatches.ForStreams())
            .flowControlWindow(KeptBatches.WINDOW_BYTES)
            .addStreamTracerFactory(UnreadMessages.chargedTo(limit))
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .handshakeTimeout(10, SECONDS)
            .keepAliveTime(30, SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .build();
    announce();
    try {
      server.start();
    } catch (IOException e) {
      throw new SetupException("cannot listen on " + address, e);
    }
  }

  /** Tells those who listen that the leader, or this node's readiness, has changed. */
  public synchronized void announce() {
    ServingStatus status =
        ingress.view().ready() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    health.setStatus(EscrowGrpc.SERVICE_NAME, status);
    service.announce();
  }

  int port() {
    return server.getPort();
  }

  void closeNow() {
    server.shutdownNow();
  }

  /** Closes the port, and tells callers to start no more calls here. Open streams go on. */
  public void stopListening() {
    server.shutdown();
  }

  /** Gives the last replies a moment to leave. Streams end when the threads do. */
  public void close() throws InterruptedException {
    server.shutdown().awaitTermination(100, MILLISECONDS);
    server.shutdownNow();
  }
}
