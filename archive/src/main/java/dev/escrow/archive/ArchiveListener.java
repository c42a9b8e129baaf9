package dev.escrow.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.http.Problems;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The archiver's HTTP port. Each request has a thread, since it waits for the disk. */
final class ArchiveListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveListener.class);

  static {
    // The JDK's server has no other way to limit its connections, or how slowly a request may come.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "256");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ArchiveRoutes routes;

  ArchiveListener(Address address, @Nullable SSLContext tls, ArchiveRoutes routes)
      throws IOException {
    this.routes = routes;
    if (tls == null) {
      server = HttpServer.create();
    } else {
      HttpsServer secure = HttpsServer.create();
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
      server = secure;
    }
    try {
      server.bind(address.resolve(), 0);
    } catch (IOException e) {
      throw new SetupException("cannot listen on " + address, e);
    }
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
  }

  URI uri() {
    var address = new Address(server.getAddress().getHostString(), server.getAddress().getPort());
    return URI.create((server instanceof HttpsServer ? "https://" : "http://") + address);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      FullHttpResponse response = answer(exchange);
      response
          .headers()
          .forEach(header -> exchange.getResponseHeaders().set(header.getKey(), header.getValue()));
      byte[] body = ByteBufUtil.getBytes(response.content());
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status().code(), hasBody ? body.length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private FullHttpResponse answer(HttpExchange exchange) {
    try {
      return routes.answer(
          exchange.getRequestMethod(),
          exchange.getRequestURI().toString(),
          exchange.getRequestHeaders().getFirst("Authorization"));
    } catch (UncheckedIOException e) {
      LOG.error("Cannot read the archive", e);
      return Problems.of(
          new Reply.Problem(
              Code.UNAVAILABLE, "the archive cannot be read; see the archiver's log"));
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
