package dev.escrow.workload.model;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A JSON value that knows where it is in its file, and which of its fields nobody has read. */
final class Json {
  private final JsonNode node;
  private final String path;
  private final Set<String> unread = new LinkedHashSet<>();

  Json(JsonNode node, String path) {
    this.node = node;
    this.path = path;
    node.fieldNames().forEachRemaining(unread::add);
  }

  /** Reads an object, which must have no field that the reader did not ask for. */
  <T> T object(Function<Json, T> reader) {
    expect(node.isObject(), "an object");
    T value = located(() -> reader.apply(this));
    if (!unread.isEmpty()) {
      throw problem("unknown field \"" + unread.iterator().next() + "\"");
    }
    return value;
  }

  /** Adds this value's place to the complaint of a constructor, which cannot know it. */
  <T> T located(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (InvalidWorkloadException e) {
      String message = String.valueOf(e.getMessage());
      throw message.startsWith(path) ? e : problem(message);
    }
  }

  Json get(String field) {
    Json value = find(field);
    if (value == null) {
      throw problem("missing field \"" + field + "\"");
    }
    return value;
  }

  <T> T get(String field, Function<Json, T> reader, T fallback) {
    Json value = find(field);
    return value == null ? fallback : reader.apply(value);
  }

  @Nullable Json find(String field) {
    unread.remove(field);
    return node.has(field) ? new Json(node.get(field), path + "/" + field) : null;
  }

  <T> List<T> list(Function<Json, T> reader) {
    expect(node.isArray(), "a list");
    List<T> values = new ArrayList<>();
    for (int i = 0; i < node.size(); i++) {
      values.add(reader.apply(new Json(node.get(i), path + "/" + i)));
    }
    return values;
  }

  <T> List<T> objects(Function<Json, T> reader) {
    return list(item -> item.object(reader));
  }

  boolean is(String text) {
    return text.equals(node.textValue());
  }

  boolean isNumber() {
    return node.isNumber();
  }

  String text() {
    expect(node.isTextual(), "a string");
    return node.textValue();
  }

  boolean bool() {
    expect(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  double number() {
    expect(node.isNumber() && Double.isFinite(node.doubleValue()), "a number");
    return node.doubleValue();
  }

  long integer() {
    expect(node.isIntegralNumber() && node.canConvertToLong(), "an integer");
    return node.longValue();
  }

  /** An integer as 64 bits, whether it was written signed or unsigned. */
  long bits() {
    expect(node.isIntegralNumber() && node.bigIntegerValue().bitLength() <= 64, "a 64-bit integer");
    return node.bigIntegerValue().longValue();
  }

  int count() {
    expect(node.isIntegralNumber() && node.canConvertToInt(), "an integer");
    return node.intValue();
  }

  <E extends Enum<E>> E oneOf(E[] choices) {
    List<String> names =
        Arrays.stream(choices).map(e -> e.name().toLowerCase(Locale.ROOT)).toList();
    expect(names.contains(node.asText()), "one of " + names);
    return choices[names.indexOf(node.asText())];
  }

  void expect(boolean met, String what) {
    if (!met) {
      throw problem("expected " + what + ", not " + node);
    }
  }

  InvalidWorkloadException problem(String message) {
    return new InvalidWorkloadException(path + ": " + message);
  }
}
