package dev.escrow.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Messages;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A real server around a {@link ScriptedNode}. It always checks tokens. */
final class TestServer implements AutoCloseable {
  static final NodeId SELF = new NodeId(0, 0);

  final ClusterFile file = Clusters.of(1);
  final ClusterFile.Member member = file.member(SELF);
  final Keyring keyring = Keyring.fresh();
  final String admin = token(Role.ADMIN);
  final Path keys;
  final ScriptedNode node;

  private final @Nullable Path tls;
  private final Server server;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private @Nullable ManagedChannel channel;
  private boolean stopped;

  static TestServer plain(Path folder) {
    return new TestServer(folder, null);
  }

  static TestServer secured(Path folder) {
    return new TestServer(folder, folder.resolve("tls"));
  }

  private TestServer(Path folder, @Nullable Path tls) {
    this.tls = tls;
    keys = folder.resolve("keys.json");
    keyring.write(keys);
    if (tls != null) {
      Authority.certify(tls, file);
    }
    var made = new AtomicReference<ScriptedNode>();
    server =
        new Server(
            new Settings(file, SELF, folder.resolve("data"), folder, tls, keys, false),
            host -> made.updateAndGet(none -> new ScriptedNode(host.loop())),
            failures::add);
    node = requireNonNull(made.get());
  }

  String token(Role role) {
    return keyring.issue(new Access.Granted(Set.of(role), null, Instant.now().plusSeconds(3600)));
  }

  /** Stops the doors' threads, as a pause of the process would, until the result is run. */
  Runnable pauseDoors() {
    var resumed = new CompletableFuture<Boolean>();
    for (EventExecutor thread : server.doorThreads()) {
      var paused = new CompletableFuture<Boolean>();
      thread.execute(
          () -> {
            paused.complete(true);
            resumed.orTimeout(30, TimeUnit.SECONDS).join();
          });
      paused.join();
    }
    return () -> resumed.complete(true);
  }

  RawHttp http() throws IOException {
    return http(new Socket(member.http().host(), member.http().port()));
  }

  RawHttp http(Socket socket) throws IOException {
    return new RawHttp(tls == null ? socket : Clusters.secure(socket, tls), admin);
  }

  /** An empty token sends none. */
  Channel grpc(String token) throws IOException {
    if (channel == null) {
      var builder = NettyChannelBuilder.forAddress(member.grpc().resolve());
      if (tls == null) {
        builder.usePlaintext();
      } else {
        var authority = tls.resolve(Authority.CERTIFICATE_FILE).toFile();
        builder.sslContext(GrpcSslContexts.forClient().trustManager(authority).build());
      }
      channel = builder.build();
    }
    var headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(Messages.AUTHORIZATION, "Bearer " + token);
    }
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  void drain() throws InterruptedException {
    server.drain(Duration.ofMillis(1));
  }

  synchronized void stop() {
    try {
      if (!stopped) {
        stopped = true;
        server.stop();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    if (channel != null) {
      channel.shutdownNow();
    }
    node.release();
    stop();
    assertThat(failures).isEmpty();
  }
}
