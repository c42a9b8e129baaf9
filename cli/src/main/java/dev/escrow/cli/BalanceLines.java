package dev.escrow.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.escrow.archive.Balances;

/** The lines of JSON that {@code escrow export} writes and {@code escrow import} reads. */
final class BalanceLines {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private BalanceLines() {}

  static String format(Balances.Line line) {
    return Output.object().put("account", line.account()).put("units", line.units()).toString();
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
    JsonNode units = line.path("units");
    if (line.size() != 2
        || !line.path("account").isTextual()
        || !units.isIntegralNumber()
        || !units.canConvertToLong()) {
      throw new IllegalArgumentException(
          "a line has an account as text and units as a whole number, and nothing else");
    }
    return new Balances.Line(line.path("account").asText(), units.asLong());
  }
}
