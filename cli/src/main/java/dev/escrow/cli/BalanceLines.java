package dev.escrow.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.escrow.archive.Balances;
import dev.escrow.server.http.EventJson;
import dev.escrow.server.http.InvalidRequestException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The lines of JSON that {@code escrow export} writes and {@code escrow import} reads. */
final class BalanceLines {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private BalanceLines() {}

  static String format(Balances.Line line) {
    if (line.isFreeze()) {
      return Output.object().put("account", line.account()).put("frozen", true).toString();
    }
    var json = Output.object().put("account", line.account()).put("units", line.units());
    return (line.expiresAt() == null
            ? json
            : json.put("expires_at", EventJson.text(line.expiresAt())))
        .toString();
  }

  static @Nullable Instant expiryOf(@Nullable String text) {
    try {
      return text == null ? null : EventJson.time("an expiry", text);
    } catch (InvalidRequestException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * @throws IllegalArgumentException with what is wrong with the line
   */
  static Balances.Line parse(String text) {
    JsonNode line;
    try {
      line = JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("this is not JSON", e);
    }
    if (line.size() == 2
        && line.path("account").isTextual()
        && line.path("frozen").booleanValue()) {
      return Balances.Line.freezing(line.path("account").asText());
    }
    String expiry = line.has("expires_at") ? line.path("expires_at").asText() : null;
    JsonNode units = line.path("units");
    if (line.size() != (expiry == null ? 2 : 3)
        || !line.path("account").isTextual()
        || !units.isIntegralNumber()
        || !units.canConvertToLong()) {
      throw new IllegalArgumentException(
          "a line has an account as text, and either units as a whole number, perhaps with expires_at, or frozen as true");
    }
    return new Balances.Line(line.path("account").asText(), units.asLong(), expiryOf(expiry));
  }
}
