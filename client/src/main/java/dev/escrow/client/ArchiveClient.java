package dev.escrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.LocalDate;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the figures for customers' pages from an archiver, which answers even while sites are down.
 * Any call may return an {@link ArchiveReply.Failure}. Thread-safe.
 */
public final class ArchiveClient {
  private static final long PAUSE_MILLIS = 200;

  private final URI archiver;
  private final TokenSource tokens;
  private final HttpClient http;
  private final Duration timeout;

  /** It trusts the authorities that the JVM does, and a call may take 10 s. */
  public ArchiveClient(URI archiver, String token) {
    this(archiver, () -> token, HttpClient.newHttpClient(), Duration.ofSeconds(10));
  }

  /**
   * Takes all the settings.
   *
   * @param archiver such as {@code https://10.0.0.9:8400}
   * @param token it is asked for each attempt, and so must return promptly
   * @param http it says which authorities to trust
   * @param timeout how long a call may take, retries included
   */
  public ArchiveClient(URI archiver, Supplier<String> token, HttpClient http, Duration timeout) {
    if (!archiver.toString().matches("https?://[^/]+/?")) {
      throw new IllegalArgumentException(
          "an archiver's address is like https://10.0.0.9:8400, not " + archiver);
    }
    this.archiver = archiver;
    tokens = new TokenSource(token);
    this.http = http;
    this.timeout = timeout;
  }

  /** Returns an {@link ArchiveReply.Summary} of the account and its purchases that expire. */
  public ArchiveReply summary(String account) throws InterruptedException {
    return get(pathOf(account) + "/summary", ArchiveJson::summary);
  }

  /** Returns the {@link ArchiveReply.Usage} from the first day until before the second, by UTC. */
  public ArchiveReply usage(String account, LocalDate since, LocalDate until, boolean bySite)
      throws InterruptedException {
    return get(
        pathOf(account)
            + "/usage?since=%sT00:00:00Z&until=%sT00:00:00Z&by=%s"
                .formatted(since, until, bySite ? "day,site" : "day"),
        ArchiveJson::usage);
  }

  /**
   * Returns an {@link ArchiveReply.BalancePage} of the accounts with fewer units than that.
   *
   * @param below {@link Long#MAX_VALUE} for all accounts
   * @param after the last page's next, or null for the first page
   */
  public ArchiveReply balances(long below, @Nullable String after) throws InterruptedException {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (below != Long.MAX_VALUE) {
      query.add("below=" + below);
    }
    if (after != null) {
      query.add("from=" + encoded(after));
    }
    return get("/v1/accounts" + query, ArchiveJson::balances);
  }

  private static String pathOf(String account) {
    return "/v1/accounts/" + encoded(account);
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private ArchiveReply get(String target, Function<JsonObject, ArchiveReply> reader)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      CompletableFuture<HttpResponse<String>> attempt =
          http.sendAsync(
              HttpRequest.newBuilder(archiver.resolve(target))
                  .version(HttpClient.Version.HTTP_1_1)
                  .header("Authorization", tokens.header())
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      try {
        return attempt
            .thenApply(response -> read(response, reader))
            .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException e) {
        if (TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) <= PAUSE_MILLIS) {
          return new ArchiveReply.Failure(
              new Reply.Problem(Code.UNAVAILABLE, "no archiver answers at " + archiver + ": " + e));
        }
      } finally {
        attempt.cancel(true);
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private static ArchiveReply read(
      HttpResponse<String> response, Function<JsonObject, ArchiveReply> reader) {
    JsonObject json = JsonParser.parseString(response.body()).getAsJsonObject();
    return response.statusCode() == 200 ? reader.apply(json) : ArchiveJson.failure(json);
  }
}
