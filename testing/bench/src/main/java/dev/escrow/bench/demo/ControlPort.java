package dev.escrow.bench.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.escrow.local.DemoFile;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.MessageDigest;

/**
 * The loopback HTTP port on which a demo takes orders as JSON, and answers in a line of text. A GET
 * tells whether the load is on.
 */
public final class ControlPort implements AutoCloseable {
  private static final int MAX_ORDER_BYTES = 4096;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static {
    JSON.configOverride(String.class).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL));
  }

  private final Saboteur saboteur;
  private final byte[] authorization;
  private final HttpServer server;

  /** By this count a console learns that its last order is no longer the newest. */
  private long orders;

  ControlPort(Saboteur saboteur, String token) throws IOException {
    this.saboteur = saboteur;
    authorization = ("Bearer " + token).getBytes(UTF_8);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/orders", this::serve);
    server.start();
  }

  /** Gives an order to a running demo, and returns what it did. */
  public static String send(DemoFile demo, Order order) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(demo.control())
            .header("Authorization", "Bearer " + demo.token())
            .POST(BodyPublishers.ofString(JSON.writeValueAsString(order)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      var response = client.send(request, BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IllegalArgumentException(response.body());
      }
      return response.body();
    } catch (ConnectException e) {
      throw new SetupException("the demo is no longer running; start it with ./escrow demo");
    }
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/orders");
  }

  @Override
  public void close() {
    server.stop(0);
    saboteur.close();
  }

  private void serve(HttpExchange exchange) throws IOException {
    // The console's buttons call from a node's origin. It is the token that keeps others out.
    exchange.getResponseHeaders().set("Access-Control-Allow-Origin", "*");
    if (exchange.getRequestMethod().equals("OPTIONS")) {
      exchange.getResponseHeaders().set("Access-Control-Allow-Headers", "Authorization");
      answer(exchange, 200, "ok");
      return;
    }
    String offered = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    if (!MessageDigest.isEqual(authorization, offered.getBytes(UTF_8))) {
      answer(exchange, 401, "send the token of demo.json as 'Authorization: Bearer <token>'");
      return;
    }
    boolean isOrder = !exchange.getRequestMethod().equals("GET");
    exchange.getResponseHeaders().set("Access-Control-Expose-Headers", "Escrow-Orders");
    exchange.getResponseHeaders().set("Escrow-Orders", Long.toString(isOrder ? ++orders : orders));
    if (!isOrder) {
      answer(exchange, 200, saboteur.isLoading() ? "loading" : "idle");
      return;
    }
    try {
      byte[] order = exchange.getRequestBody().readNBytes(MAX_ORDER_BYTES);
      answer(exchange, 200, saboteur.carryOut(JSON.readValue(order, Order.class)));
    } catch (JacksonException e) {
      answer(exchange, 400, e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      answer(exchange, 400, String.valueOf(e.getMessage()));
    } catch (IOException | InterruptedException | RuntimeException e) {
      answer(exchange, 500, e.toString());
    }
  }

  private static void answer(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
