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
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Reads requests' bodies. Each is a JSON object, in which an unknown member is a mistake. */
final class RequestBodies {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int MAX_QUOTED_LENGTH = 40;

  private static final Member UNITS = Member.counting("units", 1, Call.MAX_UNITS);
  static final Member THRESHOLD = Member.counting("units", 0, Call.MAX_UNITS);
  static final Member EXPIRY =
      new Member("expires_at", "\"TIME\"", in -> EventJson.time("expires_at", in.getText()));
  static final Member TIMEOUT = Member.counting("timeout_s", 1, Call.MAX_HOLD_SECONDS);
  private static final Member NEWEST_ENTRY =
      new Member("newest_entry", "\"TIME\"", RequestBodies::readTime);

  /** What a caller asks of a new hold. */
  record HoldTerms(long units, long timeoutSeconds) {}

  interface ValueReader {
    Object read(JsonParser in) throws IOException, InvalidRequestException;
  }

  /**
   * @param sample stands for its value in the advice to a caller
   */
  record Member(String name, String sample, ValueReader reader) {
    static Member counting(String name, long least, long most) {
      var limit = BigDecimal.valueOf(most);
      return new Member(name, "N", in -> readCount(in, name, BigDecimal.valueOf(least), limit));
    }

    static Member text(String name) {
      return new Member(name, "\"TEXT\"", in -> readText(in, name));
    }

    static Member flag(String name) {
      return new Member(name, "false", in -> readFlag(in, name));
    }
  }

  private RequestBodies() {}

  /** The N of <code>{"units": N}</code>. */
  static long units(byte[] body) throws InvalidRequestException {
    return (long) read(body, 1, UNITS)[0];
  }

  /** The N of <code>{"timeout_s": N}</code>. */
  static long timeoutSeconds(byte[] body) throws InvalidRequestException {
    return (long) read(body, 1, TIMEOUT)[0];
  }

  /** The members of <code>{"units": N, "timeout_s": N}</code>, of which the second is optional. */
  static HoldTerms holdTerms(byte[] body) throws InvalidRequestException {
    Object[] values = read(body, 1, UNITS, TIMEOUT);
    return new HoldTerms(
        (long) values[0], values[1] instanceof Long seconds ? seconds : Call.DEFAULT_HOLD_SECONDS);
  }

  /**
   * The members of <code>{"units": N, "expires_at": "TIME"}</code>, of which the second is
   * optional.
   */
  static Call purchase(String account, String id, byte[] body) throws InvalidRequestException {
    Object[] values = read(body, 1, UNITS, EXPIRY);
    return Call.purchase(account, id, (long) values[0]).expiringAt((Instant) values[1]);
  }

  /** The N of <code>{"units": N}</code>, which may be 0. */
  static long threshold(byte[] body) throws InvalidRequestException {
    return (long) read(body, 1, THRESHOLD)[0];
  }

  /** Accepts no body, or an object without members. */
  static void requireEmpty(byte[] body) throws InvalidRequestException {
    if (body.length > 0) {
      read(body, 0);
    }
  }

  /** The time in <code>{"newest_entry": "TIME"}</code>, or null if there is no body. */
  static @Nullable Instant newestEntry(byte[] body) throws InvalidRequestException {
    return body.length == 0 ? null : (Instant) read(body, 1, NEWEST_ENTRY)[0];
  }

  /** As in JSON Schema, 3.0 and 3e0 are the integer 3. */
  private static long readCount(JsonParser in, String name, BigDecimal least, BigDecimal most)
      throws IOException, InvalidRequestException {
    if (!in.currentToken().isNumeric()) {
      throw new InvalidRequestException(
          in.currentToken() == JsonToken.VALUE_STRING
              ? name + " is a string; write the number without quotes"
              : name + " must be a number");
    }
    // The range is checked first, because rescaling a number such as 1e999999999 takes minutes.
    BigDecimal count = in.getDecimalValue();
    if (count.compareTo(least) < 0 || count.compareTo(most) > 0) {
      throw new InvalidRequestException(name + " must be from " + least + " to " + most);
    }
    try {
      return count.longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidRequestException(name + " has a fraction; it must be a whole number");
    }
  }

  private static String readText(JsonParser in, String name)
      throws IOException, InvalidRequestException {
    if (in.currentToken() != JsonToken.VALUE_STRING) {
      throw new InvalidRequestException(name + " must be a string");
    }
    return in.getText();
  }

  private static boolean readFlag(JsonParser in, String name) throws InvalidRequestException {
    if (!in.currentToken().isBoolean()) {
      throw new InvalidRequestException(name + " must be true or false");
    }
    return in.currentToken() == JsonToken.VALUE_TRUE;
  }

  private static Instant readTime(JsonParser in) throws IOException, InvalidRequestException {
    try {
      return Instant.parse(in.getText());
    } catch (DateTimeParseException e) {
      throw new InvalidRequestException("newest_entry is a time such as 2027-01-31T23:59:00Z");
    }
  }

  /** Reads a body that is one {@linkplain #readObject object}. */
  static Object[] read(byte[] body, int required, Member... members)
      throws InvalidRequestException {
    try (JsonParser in = JSON.createParser(body)) {
      if (in.nextToken() == null) {
        throw mistake("the body is empty", members);
      }
      Object[] values = readObject(in, "the body", required, members);
      if (in.nextToken() != null) {
        throw mistake("the body goes on after its object", members);
      }
      return values;
    } catch (IOException | NumberFormatException e) {
      String place =
          e instanceof JsonProcessingException syntax && syntax.getLocation() != null
              ? " near byte " + syntax.getLocation().getByteOffset()
              : "";
      throw mistake("the body is not valid JSON" + place, members);
    }
  }

  /**
   * The values of the members of the object that begins at the current token, in order, with null
   * for each that is absent or null.
   *
   * @param subject what the advice to a caller calls the object
   * @param required how many of the members, from the first, must be present
   */
  static Object[] readObject(JsonParser in, String subject, int required, Member... members)
      throws IOException, InvalidRequestException {
    if (in.currentToken() != JsonToken.START_OBJECT) {
      throw mistake(subject + " is not a JSON object", members);
    }
    Object[] values = new Object[members.length];
    var isSeen = new boolean[members.length];
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      int place = placeOf(name, subject, members);
      if (isSeen[place]) {
        throw mistake(subject + " has " + name + " twice", members);
      }
      isSeen[place] = true;
      if (in.nextToken() != JsonToken.VALUE_NULL || place < required) {
        values[place] = members[place].reader.read(in);
      }
    }
    for (int place = 0; place < required; place++) {
      if (values[place] == null) {
        throw mistake(subject + " lacks " + members[place].name, members);
      }
    }
    return values;
  }

  private static int placeOf(String name, String subject, Member... members)
      throws InvalidRequestException {
    for (int place = 0; place < members.length; place++) {
      if (members[place].name.equals(name)) {
        return place;
      }
    }
    String shown = name.substring(0, Math.min(name.length(), MAX_QUOTED_LENGTH));
    throw mistake(subject + " has the unknown member '" + shown + "'", members);
  }

  private static InvalidRequestException mistake(String what, Member... members) {
    var sample = new StringJoiner(", ", what + "; send {", "}");
    for (Member member : members) {
      sample.add('"' + member.name + "\": " + member.sample);
    }
    return new InvalidRequestException(sample.toString());
  }
}
