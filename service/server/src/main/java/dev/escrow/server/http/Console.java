package dev.escrow.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.escrow.server.ingress.Ingress;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The console's files, which are public and hold no data, and what a browser needs to let them ask
 * every node for it. The browser does the asking, so that it sees both sides of a cut.
 */
final class Console {
  static final String PATH = "/console/";

  private static final String INDEX = "index.html";
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
  private static final int PREFLIGHT_LIFE_SECONDS = 3_600;
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");
  private static final Map<String, byte[]> FILES =
      Stream.of(
              INDEX,
              "icon.svg",
              "console.css",
              "account.js",
              "books.js",
              "events.js",
              "cluster.js",
              "demo.js",
              "draw.js",
              "health.js",
              "main.js",
              "sites.js",
              "traffic.js")
          .collect(toUnmodifiableMap(name -> name, Console::read));

  private Console() {}

  static boolean has(String path) {
    return path.startsWith(PATH) && FILES.containsKey(name(path));
  }

  static FullHttpResponse file(String path) {
    String name = name(path);
    String type = requireNonNull(TYPES.get(name.substring(name.indexOf('.') + 1)));
    FullHttpResponse response = Responses.ok(type, requireNonNull(FILES.get(name)));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
        .set("x-content-type-options", "nosniff");
    return response;
  }

  static FullHttpResponse redirect() {
    FullHttpResponse response = Responses.ok().setStatus(HttpResponseStatus.PERMANENT_REDIRECT);
    response.headers().set(HttpHeaderNames.LOCATION, PATH);
    return response;
  }

  /**
   * The origin of the page that sent this request, if it may read the answer. Any may when tokens
   * are checked, since a browser adds none by itself. Otherwise only a node's own may.
   */
  static @Nullable String reader(HttpRequest request, Ingress ingress) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin == null) {
      return null;
    }
    if (ingress.guard().checksTokens()) {
      return "*";
    }
    return ingress.view().file().sites().stream()
            .flatMap(site -> site.holders().stream())
            .anyMatch(node -> origin.endsWith("://" + node.http()))
        ? origin
        : null;
  }

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  /** It does not allow {@code Idempotency-Key}, so a page from elsewhere can only read. */
  static FullHttpResponse preflight() {
    FullHttpResponse response = Responses.ok();
    response
        .headers()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, HttpHeaderNames.AUTHORIZATION)
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_LIFE_SECONDS);
    return response;
  }

  private static String name(String path) {
    return path.equals(PATH) ? INDEX : path.substring(PATH.length());
  }

  private static byte[] read(String name) {
    try (InputStream in = Console.class.getResourceAsStream(PATH + name)) {
      return requireNonNull(in, name).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
