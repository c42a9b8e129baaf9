package dev.escrow.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads an archiver's answers. Each method throws if it is given anything else. */
final class ArchiveJson {
  private ArchiveJson() {}

  static ArchiveReply failure(JsonObject json) {
    return new ArchiveReply.Failure(
        new Reply.Problem(Code.ofText(text(json, "code")), text(json, "detail")));
  }

  static ArchiveReply summary(JsonObject json) {
    JsonObject sites = json.getAsJsonObject("behind");
    Map<String, Instant> behind = new TreeMap<>();
    sites.keySet().forEach(site -> behind.put(site, time(sites, site)));
    return new ArchiveReply.Summary(
        number(json, "remaining"),
        time(json, "as_of"),
        json.get("complete").getAsBoolean(),
        Collections.unmodifiableMap(behind),
        number(json, "threshold"),
        list(
            json,
            "purchases",
            each ->
                new ArchiveReply.ExpiringPurchase(
                    text(each, "ref"), number(each, "left"), time(each, "expires_at"))));
  }

  static ArchiveReply usage(JsonObject json) {
    return new ArchiveReply.Usage(
        time(json, "since"),
        time(json, "until"),
        json.get("complete").getAsBoolean(),
        list(
            json,
            "usage",
            row ->
                new ArchiveReply.DayUsage(
                    LocalDate.parse(text(row, "day")),
                    textIfAny(row, "site"),
                    number(row, "purchased"),
                    number(row, "redeemed"),
                    number(row, "refunded"),
                    number(row, "withdrawn"))));
  }

  static ArchiveReply balances(JsonObject json) {
    return new ArchiveReply.BalancePage(
        list(
            json,
            "accounts",
            each ->
                new ArchiveReply.AccountBalance(text(each, "account"), number(each, "remaining"))),
        time(json, "as_of"),
        textIfAny(json, "next"));
  }

  private static <T> List<T> list(JsonObject json, String name, Function<JsonObject, T> reader) {
    return json.getAsJsonArray(name).asList().stream()
        .map(JsonElement::getAsJsonObject)
        .map(reader)
        .toList();
  }

  private static long number(JsonObject json, String name) {
    return json.get(name).getAsLong();
  }

  private static Instant time(JsonObject json, String name) {
    return Instant.parse(text(json, name));
  }

  private static String text(JsonObject json, String name) {
    return json.get(name).getAsString();
  }

  private static @Nullable String textIfAny(JsonObject json, String name) {
    return json.has(name) ? text(json, name) : null;
  }
}
