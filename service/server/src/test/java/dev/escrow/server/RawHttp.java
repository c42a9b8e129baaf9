package dev.escrow.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP client that sends exactly what it is given, however wrong. */
final class RawHttp implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  record Response(int status, Map<String, String> headers, String body) {
    JsonNode json() {
      try {
        return JSON.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Such as {@code 402 insufficient}, or {@code 200}. */
    String outcome() {
      return status == 200 ? "200" : status + " " + json().path("code").asText();
    }
  }

  final Socket socket;
  String token;
  private final InputStream in;

  RawHttp(Socket socket, String token) throws IOException {
    this.socket = socket;
    this.token = token;
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  String getting(String target) {
    return start("GET", target) + "\r\n";
  }

  String posting(String target, String id, String body) {
    return start("POST", target)
        + "Idempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s".formatted(id, body.length(), body);
  }

  String start(String method, String target) {
    String authorization = token.isEmpty() ? "" : "Authorization: Bearer " + token + "\r\n";
    return method + " " + target + " HTTP/1.1\r\nHost: escrow\r\n" + authorization;
  }

  Response get(String target) {
    return ask(getting(target));
  }

  Response post(String target, String id, String body) {
    return ask(posting(target, id, body));
  }

  Response put(String target, String body) {
    return ask(
        start("PUT", target) + "Content-Length: %d\r\n\r\n%s".formatted(body.length(), body));
  }

  Response ask(String request) {
    send(request);
    return read();
  }

  void send(String bytes) {
    try {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Response read() {
    try {
      String[] start = line().split(" ", 3);
      assertThat(start[0]).isEqualTo("HTTP/1.1");
      int status = Integer.parseInt(start[1]);
      var headers = new HashMap<String, String>();
      for (String line = line(); !line.isEmpty(); line = line()) {
        String[] parts = line.split(": ", 2);
        headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
      }
      int length = Integer.parseInt(headers.getOrDefault("content-length", "0"));
      return new Response(status, headers, new String(in.readNBytes(length), ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Everything until the server closes the connection. */
  String rest() throws IOException {
    return new String(in.readAllBytes(), ISO_8859_1);
  }

  private String line() throws IOException {
    var line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
