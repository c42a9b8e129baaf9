package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.escrow.api.Event;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;

/** An event as JSON, the same in a node's feed, in a statement and on the command line. */
public final class EventJson {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private EventJson() {}

  /** RFC 3339 in UTC, always with milliseconds, so that times sort as text. */
  public static String text(Instant time) {
    return TIME.format(time);
  }

  public static String line(Event event) {
    return new String(Responses.object(out -> writeMembers(event, out)), UTF_8).strip();
  }

  /** Writes the member {@code events} of an object. */
  public static void writeAll(List<Event> events, JsonGenerator out) throws IOException {
    out.writeArrayFieldStart("events");
    for (Event event : events) {
      out.writeStartObject();
      writeMembers(event, out);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeMembers(Event event, JsonGenerator out) throws IOException {
    out.writeStringField("site", event.site());
    out.writeNumberField("seq", event.seq());
    out.writeStringField("time", text(event.time()));
    out.writeStringField("type", event.type().text());
    out.writeStringField("account", event.account());
    if (!event.id().isEmpty()) {
      out.writeStringField("id", event.id());
    }
    if (!event.ref().isEmpty()) {
      out.writeStringField("ref", event.ref());
    }
    out.writeNumberField("units", event.units());
    if (event.type() == Event.Type.DUPLICATE) {
      out.writeNumberField("refunded", event.refunded());
    }
  }
}
