package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.server.config.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * An http or https URL that an operator has given. Its host may be any name that a resolver takes,
 * such as a container's with an underscore, which the JDK's newer client refuses.
 */
public final class WebAddress {
  private final URI uri;
  private final URL url;

  /** Throws an {@link IllegalArgumentException} that says what is wrong with it. */
  public WebAddress(URI uri) {
    this.uri = uri;
    if (!String.valueOf(uri.getScheme()).matches("https?") || uri.getRawAuthority() == null) {
      throw new IllegalArgumentException("a URL begins with http:// or https://, and then a host");
    }
    try {
      url = uri.toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException("that is no URL: " + e.getMessage(), e);
    }
    if (isSecure() && uri.getHost() == null) {
      throw new IllegalArgumentException(
          "TLS cannot name the host '%s'; it takes letters, digits and hyphens between dots"
              .formatted(url.getHost()));
    }
    var _ = address();
  }

  public boolean isSecure() {
    return uri.getScheme().equals("https");
  }

  public Address address() {
    return Address.parse(
        url.getHost() + ":" + (url.getPort() < 0 ? url.getDefaultPort() : url.getPort()));
  }

  /**
   * Returns the answer's body, whatever its status.
   *
   * @param tls null for the JDK's authorities
   */
  public byte[] get(String target, String authorization, @Nullable SSLContext tls, Duration timeout)
      throws IOException, InterruptedException {
    HttpURLConnection link = linkTo(uri.resolve(target).toURL());
    if (tls != null && link instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls.getSocketFactory());
    }
    link.setRequestProperty("Authorization", authorization);
    return within(
        timeout,
        () -> {
          try (InputStream body = bodyOf(link)) {
            return body.readAllBytes();
          }
        });
  }

  /** Returns the status. A user and password in the URL are sent by Basic authentication. */
  int post(Map<String, String> headers, byte[] body, Duration timeout)
      throws IOException, InterruptedException {
    HttpURLConnection link = linkTo(url);
    headers.forEach(link::setRequestProperty);
    if (url.getUserInfo() != null) {
      String user = URLDecoder.decode(url.getUserInfo().replace("+", "%2B"), UTF_8);
      byte[] credentials = (user.contains(":") ? user : user + ":").getBytes(UTF_8);
      link.setRequestProperty(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    link.setDoOutput(true);
    return within(
        timeout,
        () -> {
          try (OutputStream out = link.getOutputStream()) {
            out.write(body);
          }
          try (InputStream answer = bodyOf(link)) {
            answer.transferTo(OutputStream.nullOutputStream());
          }
          return link.getResponseCode();
        });
  }

  private static HttpURLConnection linkTo(URL url) throws IOException {
    var link = (HttpURLConnection) url.openConnection();
    link.setInstanceFollowRedirects(false);
    return link;
  }

  private static InputStream bodyOf(HttpURLConnection link) throws IOException {
    InputStream body =
        link.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
            ? link.getInputStream()
            : link.getErrorStream();
    return body == null ? InputStream.nullInputStream() : body;
  }

  /** To interrupt a virtual thread closes the socket that it waits for. */
  private static <T> T within(Duration timeout, Callable<T> exchange)
      throws IOException, InterruptedException {
    var outcome = new FutureTask<>(exchange);
    Thread.ofVirtual().start(outcome);
    try {
      return outcome.get(timeout.toNanos(), NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException known ? known : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("no answer within " + timeout.toMillis() + " ms", e);
    } finally {
      outcome.cancel(true);
    }
  }
}
