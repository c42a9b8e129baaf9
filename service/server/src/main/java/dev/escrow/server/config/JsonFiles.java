package dev.escrow.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Records kept as JSON files that people may edit. They may have comments and trailing commas, but
 * no unknown member. They are replaced atomically.
 */
public final class JsonFiles {
  /** No token key is shorter, nor is a cluster's secret as {@code escrow init} makes it. */
  private static final int SECRET_LENGTH = 32;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .withCoercionConfig(
              LogicalType.Integer,
              numbers ->
                  numbers
                      .setAcceptBlankAsEmpty(true)
                      .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(
              JsonReadFeature.ALLOW_JAVA_COMMENTS,
              JsonReadFeature.ALLOW_YAML_COMMENTS,
              JsonReadFeature.ALLOW_TRAILING_COMMA)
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
    try (JsonParser parser = new WholeNumbers(JSON.createParser(content))) {
      return required(JSON.readValue(parser, type), path + ": the content");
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

  /** Changes a file that holds an earlier form of the value. See {@link JsonAmendment}. */
  static void amend(Path path, Object value) {
    try {
      String text = new String(bytesOf(path), UTF_8).replaceFirst("^\uFEFF", "");
      SecretFiles.write(path, JsonAmendment.apply(JSON, text, JSON.valueToTree(value)));
    } catch (IOException e) {
      throw new SetupException("cannot write " + path, e);
    }
  }

  /** Reads 60.0 as an integer but refuses 1.5, which Jackson would round down. */
  private static final class WholeNumbers extends JsonParserDelegate {
    WholeNumbers(JsonParser parser) {
      super(parser);
    }

    @Override
    public int getValueAsInt() throws IOException {
      checkWhole();
      return super.getValueAsInt();
    }

    @Override
    public long getValueAsLong() throws IOException {
      checkWhole();
      return super.getValueAsLong();
    }

    private void checkWhole() throws IOException {
      if (hasToken(JsonToken.VALUE_NUMBER_FLOAT)
          && getDoubleValue() != Math.rint(getDoubleValue())) {
        throw MismatchedInputException.from(this, Long.class, "not a whole number");
      }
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
      // The parser's own words may quote a secret.
      default ->
          "not JSON"
              + (e.getLocation() == null ? "" : " at column " + e.getLocation().getColumnNr());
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
