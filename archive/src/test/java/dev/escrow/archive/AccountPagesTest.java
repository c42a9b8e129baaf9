package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static dev.escrow.api.Event.Type.THRESHOLD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.http.InvalidRequestException;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archiver's summary, usage and list of accounts. */
class AccountPagesTest {
  private static final long DAY = Catalogue.DAY_MILLIS;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Set<String> BOTH = Set.of("east", "west");
  private static final Page SUMMARY = pages -> pages.summary("acme", "");
  private static final Page LIST = pages -> pages.list("");

  private interface Page {
    FullHttpResponse of(AccountPages pages) throws InvalidRequestException;
  }

  @AutoClose private final Archive archive;
  private final FakeFeed east = new FakeFeed("east");
  private final FakeFeed west = new FakeFeed("west");
  private TokenCheck tokens = (_, _, _) -> null;

  AccountPagesTest(@TempDir Path folder) throws IOException {
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
  }

  private void copy() {
    east.copyTo(archive);
    west.copyTo(archive);
  }

  /** As it is while just those feeds have been read lately. */
  private JsonNode pageWith(Set<String> currentFeeds, Page page) throws IOException {
    copy();
    try (Tables tables = archive.snapshot()) {
      return JSON.readTree(
          page.of(new AccountPages(tables, currentFeeds)).content().toString(UTF_8));
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
  }

  private JsonNode get(String uri) throws IOException {
    copy();
    return getWithoutCopying(uri);
  }

  private JsonNode getWithoutCopying(String uri) throws IOException {
    var routes =
        new ArchiveRoutes(archive, tokens, new ArchiveMetrics(() -> true, Map.of(), false));
    return JSON.readTree(routes.answer("GET", uri, null).content().toString(UTF_8));
  }

  private static JsonNode json(String text) throws IOException {
    return JSON.readTree(text.replace('\'', '"'));
  }

  @Test
  void aSummaryHasAFigureThoughASiteIsBehind() throws IOException {
    west.add(1_000, PURCHASE, "acme", "lot", 100, Instant.parse("2999-01-01T00:00:00Z"));
    west.add(1_999, THRESHOLD, "acme", "", 50);
    east.add(9_000, REDEMPTION, "acme", "job", 7);
    east.throughMillis = System.currentTimeMillis() + DAY;

    assertThat(pageWith(Set.of("east"), SUMMARY))
        .isEqualTo(
            json(
                """
                {'remaining': 93, 'as_of': '1970-01-01T00:00:02.000Z', 'complete': false,
                 'behind': {'west': '1970-01-01T00:00:02.000Z'}, 'threshold': 50,
                 'purchases': [{'ref': '%s', 'left': 93, 'expires_at': '2999-01-01T00:00:00.000Z'}]}
                """
                    .formatted(FakeFeed.refOf("lot"))));

    assertThat(pageWith(BOTH, SUMMARY).path("complete").asBoolean()).isTrue();
    archive.change(tables -> tables.coverage().noteGap("west", 5_000));
    assertThat(pageWith(BOTH, SUMMARY).path("complete").asBoolean()).isFalse();
  }

  /** See journal/bug-summary-trusted-a-sites-clock.md. */
  @Test
  void aSiteIsBehindFiveSecondsAfterItWasReadWhateverItsClockSays() throws IOException {
    east.add(System.currentTimeMillis() + DAY, PURCHASE, "acme", "order", 100);
    west.throughMillis = 1;
    long beforeNanos = System.nanoTime();
    copy();

    for (Page page : List.of(SUMMARY, LIST)) {
      JsonNode fresh = pageWith(archive.readings().currentAt(beforeNanos), page);
      assertThat(fresh.path("complete").asBoolean()).isTrue();
    }
    long laterNanos = System.nanoTime() + Duration.ofMillis(5_001).toNanos();
    assertThat(archive.readings().currentAt(laterNanos)).isEmpty();
    for (Page page : List.of(SUMMARY, LIST)) {
      JsonNode stale = pageWith(Set.of("west"), page);
      assertThat(stale.path("complete").asBoolean()).isFalse();
      assertThat(stale.path("behind").fieldNames()).toIterable().containsExactly("east");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/accounts/acme/summary", "/v1/accounts"})
  void theRouteNamesASiteWhoseReadingIsStale(String uri) throws IOException {
    east.add(1, PURCHASE, "acme", "order", 100);
    west.throughMillis = 1;
    copy();
    archive.readings().note("east", System.nanoTime() - Duration.ofMillis(5_001).toNanos());
    archive.readings().note("west", System.nanoTime() + Duration.ofHours(1).toNanos());

    JsonNode page = getWithoutCopying(uri);

    assertThat(page.path("behind").fieldNames()).toIterable().containsExactly("east");
    assertThat(page.path("complete").asBoolean()).isFalse();
  }

  @Test
  void theListStaysAsOfTheJoinOfASiteThatIsNotCopied() throws IOException {
    east.add(999, PURCHASE, "acme", "order", 100);
    west.throughMillis = 1_000;
    copy();
    archive.change(tables -> tables.coverage().noteSite("north"));
    east.throughMillis = 9_000;
    west.throughMillis = 9_000;

    JsonNode list = get("/v1/accounts");

    assertThat(list.path("as_of").asText()).isEqualTo("1970-01-01T00:00:01.000Z");
    assertThat(list.path("complete").asBoolean()).isFalse();
  }

  @Test
  void usageIsTheSameFromEventsAndFromTotals() throws IOException {
    east.add(1, PURCHASE, "acme", "order", 100);
    east.add(2, REDEMPTION, "other", "job", 1);
    west.add(3, REDEMPTION, "acme", "job", 7);
    west.add(2 * DAY, REFUND, "acme", "job", 2);
    east.throughMillis = 2 * DAY;
    String uri = "/v1/accounts/acme/usage?since=1970-01-01T00:00:00Z&until=1970-01-0";

    for (int round = 0; round < 2; round++) {
      assertThat(get(uri + "4T00:00:00Z").path("usage"))
          .isEqualTo(
              json(
                  """
                  [{'day': '1970-01-01', 'purchased': 100, 'redeemed': 7, 'refunded': 0, 'withdrawn': 0},
                   {'day': '1970-01-03', 'purchased': 0, 'redeemed': 0, 'refunded': 2, 'withdrawn': 0}]
                  """));
      assertThat(get(uri + "4T00:00:00Z").path("complete").asBoolean()).isFalse();
      JsonNode bySite = get(uri + "3T00:00:00Z&by=day,site");
      assertThat(bySite.path("complete").asBoolean()).isTrue();
      assertThat(bySite.path("usage"))
          .map(row -> row.path("site").asText() + row.path("redeemed"))
          .containsExactly("east0", "west7");
      assertThat(new Merger(archive, Merger.Shape.USUAL).step().isZero()).isEqualTo(round == 0);
    }
  }

  /** The second purchases are of too many accounts for a checkpoint, and some are new. */
  @Test
  void thePagesOfTheListHaveEachAccountBelowTheBoundOnce() throws IOException {
    IntStream.range(0, 1_500)
        .forEach(i -> east.add(1, PURCHASE, "a%04d".formatted(2 * i), "first", 5));
    east.copyTo(archive);
    IntStream.range(0, 3_100)
        .forEach(i -> east.add(2, PURCHASE, "a%04d".formatted(i), "second", 1));

    assertThat(listed(""))
        .isEqualTo(IntStream.range(0, 3_100).mapToObj("a%04d"::formatted).toList());
    assertThat(listed("below=6&"))
        .isEqualTo(
            IntStream.range(0, 3_100)
                .filter(i -> i % 2 == 1 || i >= 3_000)
                .mapToObj("a%04d"::formatted)
                .toList());
  }

  private List<String> listed(String filter) throws IOException {
    List<String> accounts = new ArrayList<>();
    for (String query = filter.replace("&", ""); ; ) {
      JsonNode page = get("/v1/accounts?" + query);
      page.path("accounts").forEach(each -> accounts.add(each.path("account").asText()));
      if (!page.has("next")) {
        return accounts;
      }
      query = filter + "from=" + page.path("next").asText();
    }
  }

  @Test
  void aTokenReadsOnlyItsOwnAccounts() throws IOException {
    tokens =
        (_, account, _) -> "acme".equals(account) ? null : new Reply.Problem(Code.FORBIDDEN, "no");

    assertThat(get("/v1/accounts/acme/summary").has("remaining")).isTrue();
    for (String uri :
        List.of("/v1/accounts", "/v1/accounts/other/summary", "/v1/accounts/other/usage")) {
      assertThat(get(uri).path("code").asText()).as(uri).isEqualTo("forbidden");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/acme/summary?since=1",
        "/acme/usage?by=hour",
        "/acme/usage?since=2027-01-01T01:00:00Z",
        "/acme/usage?since=2020-01-01T00:00:00Z&until=2027-01-01T00:00:00Z",
        "?below=few",
        "?from=%00"
      })
  void badInputIsRefused(String rest) throws IOException {
    assertThat(get("/v1/accounts" + rest).path("code").asText()).isEqualTo("invalid");
  }
}
