package dev.escrow.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.escrow.api.Call;
import dev.escrow.server.http.EventJson;
import dev.escrow.server.http.InvalidRequestException;
import dev.escrow.server.http.Parameters;
import dev.escrow.server.http.Responses;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The answers for a customer's page: a summary, the usage by day, and accounts by balance.
 *
 * @param currentFeeds see {@link Readings#currentAt}
 */
record AccountPages(Tables tables, Set<String> currentFeeds) {
  private static final int USUAL_DAYS = 31;
  private static final int MOST_DAYS = 366;
  private static final int ACCOUNTS_PER_PAGE = 1_000;
  private static final int SEARCHED_PER_PAGE = 50_000;

  FullHttpResponse summary(String account, String query) throws InvalidRequestException {
    var _ = new Parameters(query);
    long remaining = tables.totals().of(account).remaining();
    List<Lot> lots =
        tables.lots().leftAt(List.of(account), Long.MAX_VALUE).getOrDefault(account, List.of());
    int part = tables.identity().partOf(account);
    Coverage.Reach reach = tables.coverage().reachOf(feed -> feed.part() == part, currentFeeds);
    boolean isComplete = reach.behind().isEmpty() && tables.coverage().isReconciled(account);
    long threshold = tables.alerts().thresholdOf(account);
    return Responses.json(
        out -> {
          out.writeNumberField("remaining", remaining);
          writeReach(reach, isComplete, out);
          out.writeNumberField("threshold", threshold);
          writePurchases(lots, out);
        });
  }

  private static void writeReach(Coverage.Reach reach, boolean isComplete, JsonGenerator out)
      throws IOException {
    writeTime("as_of", reach.asOfMillis(), out);
    out.writeBooleanField("complete", isComplete);
    out.writeObjectFieldStart("behind");
    for (var site : reach.behind().entrySet()) {
      writeTime(site.getKey(), site.getValue(), out);
    }
    out.writeEndObject();
  }

  private static void writePurchases(List<Lot> lots, JsonGenerator out) throws IOException {
    out.writeArrayFieldStart("purchases");
    for (Lot lot : lots) {
      out.writeStartObject();
      out.writeStringField("ref", lot.ref());
      out.writeNumberField("left", lot.units());
      writeTime("expires_at", lot.expiresMillis(), out);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  FullHttpResponse usage(String account, String query, long nowMillis)
      throws InvalidRequestException {
    var parameters = new Parameters(query, "since", "until", "by");
    long endDay = dayOf(parameters, "until", Catalogue.dayOf(nowMillis) + 1);
    long firstDay = dayOf(parameters, "since", endDay - USUAL_DAYS);
    if (endDay < firstDay || endDay - firstDay > MOST_DAYS) {
      throw new InvalidRequestException("until must be 0 to " + MOST_DAYS + " days after since");
    }
    String by = parameters.text("by");
    boolean isBySite = "day,site".equals(by);
    if (!(by == null || by.equals("day") || isBySite)) {
      throw new InvalidRequestException("by must be day or day,site");
    }
    long sinceMillis = firstDay * Catalogue.DAY_MILLIS;
    long untilMillis = endDay * Catalogue.DAY_MILLIS;
    var days = Usage.ofAccount(tables, account, firstDay, endDay);
    boolean isComplete = tables.coverage().isComplete(sinceMillis, untilMillis);
    return Responses.json(
        out -> {
          writeTime("since", sinceMillis, out);
          writeTime("until", untilMillis, out);
          out.writeBooleanField("complete", isComplete);
          out.writeArrayFieldStart("usage");
          for (var day : days.entrySet()) {
            if (isBySite) {
              for (var site : day.getValue().entrySet()) {
                writeRow(day.getKey(), site.getKey(), site.getValue(), out);
              }
            } else {
              writeRow(
                  day.getKey(),
                  null,
                  day.getValue().values().stream().reduce(Usage::plus).orElseThrow(),
                  out);
            }
          }
          out.writeEndArray();
        });
  }

  private static long dayOf(Parameters parameters, String name, long usual)
      throws InvalidRequestException {
    String text = parameters.text(name);
    if (text == null) {
      return usual;
    }
    long millis = EventJson.time(name, text).toEpochMilli();
    if (millis % Catalogue.DAY_MILLIS != 0) {
      throw new InvalidRequestException(name + " must be a midnight by UTC");
    }
    return Catalogue.dayOf(millis);
  }

  private static void writeRow(LocalDate day, @Nullable String site, Usage usage, JsonGenerator out)
      throws IOException {
    out.writeStartObject();
    out.writeStringField("day", day.toString());
    if (site != null) {
      out.writeStringField("site", site);
    }
    out.writeNumberField("purchased", usage.purchased());
    out.writeNumberField("redeemed", usage.redeemed());
    out.writeNumberField("refunded", usage.refunded());
    out.writeNumberField("withdrawn", usage.withdrawn());
    out.writeEndObject();
  }

  /** A page's work is bounded, so one with few matches may be empty and still have a next. */
  FullHttpResponse list(String query) throws InvalidRequestException {
    var parameters = new Parameters(query, "below", "from");
    long below = parameters.number("below").orElse(Long.MAX_VALUE);
    String from = parameters.text("from");
    if (from != null && Call.balance(from).problem() != null) {
      throw new InvalidRequestException("from must be the next of the page before");
    }
    Totals.Page searched =
        tables
            .totals()
            .pageAfter(
                from == null ? "" : from,
                below == Long.MAX_VALUE ? ACCOUNTS_PER_PAGE : SEARCHED_PER_PAGE);
    var found =
        searched.sums().entrySet().stream()
            .filter(account -> account.getValue().remaining() < below)
            .limit(ACCOUNTS_PER_PAGE)
            .toList();
    String last =
        found.size() == ACCOUNTS_PER_PAGE ? found.getLast().getKey() : searched.lastAccount();
    Coverage.Reach reach = tables.coverage().reachOf(_ -> true, currentFeeds);
    boolean isComplete = reach.behind().isEmpty() && tables.coverage().addsUp();
    return Responses.json(
        out -> {
          out.writeArrayFieldStart("accounts");
          for (var account : found) {
            out.writeStartObject();
            out.writeStringField("account", account.getKey());
            out.writeNumberField("remaining", account.getValue().remaining());
            out.writeEndObject();
          }
          out.writeEndArray();
          writeReach(reach, isComplete, out);
          if (!last.equals(Catalogue.LAST_ACCOUNT)) {
            out.writeStringField("next", last);
          }
        });
  }

  private static void writeTime(String name, long millis, JsonGenerator out) throws IOException {
    out.writeStringField(name, EventJson.text(Instant.ofEpochMilli(millis)));
  }
}
