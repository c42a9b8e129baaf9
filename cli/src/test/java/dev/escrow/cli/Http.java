package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * One node's HTTP port as curl sees it: text on a socket, with no library to tidy what we send.
 *
 * @param token empty to send none
 */
record Http(URI node, String token) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final ObjectMapper JSON = new ObjectMapper();

  record Response(int status, List<String> headers, String body) {
    JsonNode json() throws IOException {
      return JSON.readTree(body);
    }

    /** Such as "402 insufficient", or just "200". */
    String outcome() throws IOException {
      return status == 200 ? "200" : status + " " + json().path("code").asText();
    }

    String header(String name) {
      return headers.stream()
          .filter(line -> line.regionMatches(true, 0, name + ":", 0, name.length() + 1))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst()
          .orElse("");
    }
  }

  /** Reads JSON written with single quotes. */
  static JsonNode json(String text) throws IOException {
    return JSON.readTree(text.replace('\'', '"'));
  }

  Response buy(String account, String id, long units) throws IOException, InterruptedException {
    return post("/v1/accounts/" + account + "/purchases", id, "{\"units\": " + units + "}");
  }

  Response redeem(String account, String id, long units) throws IOException, InterruptedException {
    return post("/v1/accounts/" + account + "/redemptions", id, "{\"units\": " + units + "}");
  }

  Response post(String path, String id, String body) throws IOException, InterruptedException {
    return untilDecided(request("POST", path, "Idempotency-Key: " + id + "\r\n", body));
  }

  Response put(String path, String body) throws IOException, InterruptedException {
    return untilDecided(request("PUT", path, "", body));
  }

  Response get(String path) throws IOException, InterruptedException {
    return untilDecided(request("GET", path, "", ""));
  }

  String request(String method, String path, String headers, String body) {
    return (method + " " + path + " HTTP/1.1\r\nHost: escrow\r\nConnection: close\r\n")
        + (token.isEmpty() ? "" : "Authorization: Bearer " + token + "\r\n")
        + (headers + "Content-Type: application/json\r\n")
        + ("Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
  }

  /** Retries {@code unavailable}, as the contract tells callers to. */
  private Response untilDecided(String request) throws IOException, InterruptedException {
    long limitNanos = System.nanoTime() + PATIENCE.toNanos();
    Response response = sendOnce(request);
    while (response.outcome().equals("503 unavailable") && System.nanoTime() - limitNanos < 0) {
      Thread.sleep(50);
      response = sendOnce(request);
    }
    return response;
  }

  Response sendOnce(String request) throws IOException {
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
      List<String> head = Arrays.asList(parts[0].split("\r\n", -1));
      return new Response(Integer.parseInt(head.getFirst().substring(9, 12)), head, parts[1]);
    }
  }
}
