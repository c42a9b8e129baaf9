package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.http.EventJson;
import dev.escrow.server.http.InvalidRequestException;
import dev.escrow.server.http.Parameters;
import dev.escrow.server.http.Problems;
import dev.escrow.server.http.Responses;
import dev.escrow.server.http.Target;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each request to the archiver means. docs/billing.md says the same for callers. */
record ArchiveRoutes(Archive archive, TokenCheck tokens, ArchiveMetrics metrics) {
  private static final int ALERTS_PER_PAGE = 1_000;
  private static final List<String> OF_ALL_ACCOUNTS = List.of("/v1/alerts", "/v1/accounts");
  private static final List<String> OF_ONE_ACCOUNT = List.of("statement", "summary", "usage");

  FullHttpResponse answer(String method, String uri, @Nullable String authorization) {
    Target target = Target.of(uri);
    if (target.path().equals("/metrics") && method.equals("GET")) {
      try (Tables tables = archive.snapshot()) {
        return metrics.of(tables, archive.setbacks());
      }
    }
    String account = OF_ALL_ACCOUNTS.contains(target.path()) ? null : target.segment(2);
    String page = account == null ? target.path() : target.segment(3);
    if (account != null
        && !(OF_ONE_ACCOUNT.contains(page)
            && target.segments().equals(List.of("v1", "accounts", account, page)))) {
      return Problems.noSuchPath();
    }
    if (!method.equals("GET")) {
      return Problems.wrongMethod("GET");
    }
    String mistake = account == null ? null : Call.balance(account).problem();
    Reply.Problem objection =
        mistake != null
            ? new Reply.Problem(Code.INVALID, mistake)
            : tokens.objection(authorization, account, this::isFenced);
    if (objection != null) {
      return Problems.of(objection);
    }
    Set<String> current = archive.readings().currentAt(System.nanoTime());
    try (Tables tables = archive.snapshot()) {
      var pages = new AccountPages(tables, current);
      String query = target.parameters();
      if (account == null) {
        return page.equals("/v1/alerts") ? alerts(tables, query) : pages.list(query);
      }
      return switch (page) {
        case "summary" -> pages.summary(account, query);
        case "usage" -> pages.usage(account, query, System.currentTimeMillis());
        default -> statement(tables, account, query);
      };
    } catch (InvalidRequestException e) {
      return Problems.of(e.problem());
    }
  }

  private boolean isFenced(String site) {
    try (Tables tables = archive.snapshot()) {
      return tables.coverage().isFenced(site);
    }
  }

  private static FullHttpResponse alerts(Tables tables, String query)
      throws InvalidRequestException {
    List<Alert> alerts =
        tables
            .alerts()
            .after(new Parameters(query, "after").number("after").orElse(0), ALERTS_PER_PAGE);
    return Responses.json(
        out -> {
          out.writeArrayFieldStart("alerts");
          for (Alert alert : alerts) {
            out.writeStartObject();
            alert.writeMembers(out);
            out.writeEndObject();
          }
          out.writeEndArray();
        });
  }

  private static FullHttpResponse statement(Tables tables, String account, String query)
      throws InvalidRequestException {
    var parameters = new Parameters(query, "since", "until", "from");
    long keptMillis = tables.events().catalogue().keptSinceMillis();
    long sinceMillis = millis(parameters, "since").orElse(keptMillis);
    long untilMillis =
        millis(parameters, "until")
            .orElse(Math.max(sinceMillis, tables.coverage().throughMillis()));
    String from = parameters.text("from");
    Statement.Cursor cursor = from == null ? null : Statement.Cursor.parse(from);
    long firstMillis =
        cursor == null ? Math.min(sinceMillis, untilMillis) : cursor.after().millis();
    if (keptMillis > 0 && firstMillis < keptMillis) {
      return Problems.of(
          new Reply.Problem(
              Code.EXPIRED,
              "the events before %s have been deleted; their usage by day remains"
                  .formatted(EventJson.text(Instant.ofEpochMilli(keptMillis)))));
    }
    if (untilMillis < sinceMillis) {
      throw new InvalidRequestException("until must not be before since");
    }
    if (from != null && cursor == null) {
      throw new InvalidRequestException("from must be the next of the page before");
    }
    return responseOf(
        cursor == null
            ? Statement.of(tables, account, sinceMillis, untilMillis)
            : Statement.at(tables, account, cursor),
        tables.identity().parts(),
        keptMillis);
  }

  private static OptionalLong millis(Parameters parameters, String name)
      throws InvalidRequestException {
    String text = parameters.text(name);
    return text == null
        ? OptionalLong.empty()
        : OptionalLong.of(EventJson.time(name, text).toEpochMilli());
  }

  private static FullHttpResponse responseOf(Statement page, int parts, long keptMillis) {
    return Responses.json(
        out -> {
          out.writeNumberField("opening", page.cursor().opening());
          out.writeNumberField("closing", page.cursor().closing());
          EventJson.writeAll(page.events(), parts, out);
          out.writeBooleanField("complete", page.cursor().complete());
          out.writeStringField(
              "until", EventJson.text(Instant.ofEpochMilli(page.cursor().untilMillis())));
          if (keptMillis > 0) {
            out.writeStringField("kept_since", EventJson.text(Instant.ofEpochMilli(keptMillis)));
          }
          if (page.next() != null) {
            out.writeStringField("next", page.next().text());
          }
        });
  }
}
