package dev.escrow.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.escrow.api.Call;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads requests' bodies. Each is a JSON object with exactly one member. */
final class RequestBodies {
  private static final JsonFactory JSON = new JsonFactory();
  private static final BigDecimal MAX_UNITS = BigDecimal.valueOf(Call.MAX_UNITS);
  private static final int MAX_QUOTED_LENGTH = 40;

  private interface ValueReader<T> {
    T read(JsonParser in) throws IOException, InvalidRequestException;
  }

  private RequestBodies() {}

  /** The N of <code>{"units": N}</code>. As in JSON Schema, 3.0 and 3e0 are the integer 3. */
  static long units(byte[] body) throws InvalidRequestException {
    return onlyMember(body, "units", "N", RequestBodies::readUnits);
  }

  /** The time in <code>{"newest_entry": "TIME"}</code>, or null if there is no body. */
  static @Nullable Instant newestEntry(byte[] body) throws InvalidRequestException {
    return body.length == 0
        ? null
        : onlyMember(body, "newest_entry", "\"TIME\"", RequestBodies::readTime);
  }

  private static long readUnits(JsonParser in) throws IOException, InvalidRequestException {
    if (!in.currentToken().isNumeric()) {
      throw new InvalidRequestException(
          in.currentToken() == JsonToken.VALUE_STRING
              ? "units is a string; write the number without quotes"
              : "units must be a number");
    }
    // The range is checked first, because rescaling a number such as 1e999999999 takes minutes.
    BigDecimal units = in.getDecimalValue();
    if (units.compareTo(BigDecimal.ONE) < 0 || units.compareTo(MAX_UNITS) > 0) {
      throw new InvalidRequestException("units must be from 1 to " + Call.MAX_UNITS);
    }
    try {
      return units.longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidRequestException("units has a fraction; it must be a whole number");
    }
  }

  private static Instant readTime(JsonParser in) throws IOException, InvalidRequestException {
    try {
      return Instant.parse(in.getText());
    } catch (DateTimeParseException e) {
      throw new InvalidRequestException("newest_entry is a time such as 2027-01-31T23:59:00Z");
    }
  }

  private static <T> T onlyMember(byte[] body, String name, String sample, ValueReader<T> reader)
      throws InvalidRequestException {
    Function<String, InvalidRequestException> mistake =
        what ->
            new InvalidRequestException(
                "the body %s; send {\"%s\": %s}".formatted(what, name, sample));
    try (JsonParser in = JSON.createParser(body)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw mistake.apply(in.hasCurrentToken() ? "is not a JSON object" : "is empty");
      }
      T value = null;
      for (String member = in.nextFieldName(); member != null; member = in.nextFieldName()) {
        if (!member.equals(name)) {
          String shown = member.substring(0, Math.min(member.length(), MAX_QUOTED_LENGTH));
          throw mistake.apply("has the unknown member '" + shown + "'");
        }
        if (value != null) {
          throw mistake.apply("has " + name + " twice");
        }
        in.nextToken();
        value = reader.read(in);
      }
      if (value == null) {
        throw mistake.apply("lacks " + name);
      }
      if (in.nextToken() != null) {
        throw mistake.apply("goes on after its object");
      }
      return value;
    } catch (IOException | NumberFormatException e) {
      String place =
          e instanceof JsonProcessingException syntax && syntax.getLocation() != null
              ? " near byte " + syntax.getLocation().getByteOffset()
              : "";
      throw mistake.apply("is not valid JSON" + place);
    }
  }
}
