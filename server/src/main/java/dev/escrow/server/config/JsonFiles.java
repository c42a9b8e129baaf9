package dev.escrow.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Records kept as JSON files that people may edit: read strictly, and replaced atomically. */
public final class JsonFiles {
  /** No token key is shorter, nor is a cluster's secret as {@code escrow init} makes it. */
  private static final int SECRET_LENGTH = 32;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private JsonFiles() {}

  public static <T> T read(Path path, Class<T> type) {
    return parse(bytesOf(path), type, path);
  }

  static byte[] bytesOf(Path path) {
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw new SetupException("cannot read " + path, e);
    }
  }

  static <T> T parse(byte[] content, Class<T> type, Path path) {
    try {
      return required(JSON.readValue(content, type), path + ": the content");
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      String complaint =
          e.getCause() instanceof SetupException invalid
              ? ": " + place(e) + invalid.getMessage()
              : line + ": " + place(e) + mistake(e);
      throw new SetupException(path + withoutSecrets(complaint, content));
    } catch (IOException e) {
      throw new SetupException("cannot read " + path, e);
    }
  }

  /** Any name or value that is long enough may be a secret that was pasted in the wrong place. */
  private static String withoutSecrets(String complaint, byte[] content) {
    String safe = complaint;
    try (JsonParser parser = JSON.createParser(content)) {
      while (parser.nextToken() != null) {
        if (parser.getTextLength() >= SECRET_LENGTH) {
          safe = safe.replace(parser.getText(), "(withheld)");
        }
      }
    } catch (IOException _) {
      // The complaint can quote nothing from here on.
    }
    return safe;
  }

  /** Only the owner can read the file, since most of these hold a secret. */
  public static void write(Path path, Object value) {
    try {
      SecretFiles.write(path, JSON.writeValueAsString(value) + "\n");
    } catch (IOException e) {
      throw new SetupException("cannot write " + path, e);
    }
  }

  /** For the constructors of such records, which get null for a member that was left out. */
  public static <T> T required(@Nullable T value, String member) {
    if (value == null) {
      throw new SetupException(member + " is missing");
    }
    return value;
  }

  private static String mistake(JsonProcessingException e) {
    return switch (e) {
      case UnrecognizedPropertyException unknown ->
          "unknown member; the known ones are " + unknown.getKnownPropertyIds();
      case MismatchedInputException _ -> "a value is missing or of the wrong type";
      default -> "not JSON"; // The parser's own words may quote a secret.
    };
  }

  /** Such as {@code sites[2].nodes[0].peer: }. */
  private static String place(JsonProcessingException e) {
    var place = new StringBuilder();
    if (e instanceof JsonMappingException mapping) {
      for (var step : mapping.getPath()) {
        String field = step.getFieldName();
        place.append(field == null ? "[" + step.getIndex() + "]" : "." + field);
      }
    }
    return place.isEmpty() ? "" : place.substring(1) + ": ";
  }
}
