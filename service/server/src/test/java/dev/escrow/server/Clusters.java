package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Cluster files on free loopback ports, for tests on real sockets. */
public final class Clusters {
  private Clusters() {}

  /** The sites iad and fra. */
  public static ClusterFile of(int nodesPerSite) {
    return new ClusterFile(
        "secret", null, null, null, List.of(site("iad", nodesPerSite), site("fra", nodesPerSite)));
  }

  public static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left until " + what).isPositive();
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** TLS as a caller has it: with the folder's authority, and no certificate of its own. */
  public static Socket secure(Socket socket, Path tls) throws IOException {
    SSLContext context = Tls.trusting(tls.resolve(Authority.CERTIFICATE_FILE));
    var secure = (SSLSocket) context.getSocketFactory().createSocket(socket, "127.0.0.1", 0, true);
    var parameters = secure.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secure.setSSLParameters(parameters);
    return secure;
  }

  private static ClusterFile.Site site(String name, int nodes) {
    return new ClusterFile.Site(
        name,
        IntStream.range(0, nodes)
            .mapToObj(n -> new ClusterFile.Member(name + "-" + n, free(), free(), free()))
            .toList());
  }

  private static Address free() {
    try {
      return Address.loopback(FreePorts.take(1).getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
