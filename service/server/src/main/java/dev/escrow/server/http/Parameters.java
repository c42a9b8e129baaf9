package dev.escrow.server.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a query. One that is unknown or repeated is refused, since it would be ignored.
 */
public final class Parameters {
  private final Map<String, String> values = new HashMap<>();

  /**
   * @param query as it was sent. A plus sign stands for itself, as it does in accounts and times
   */
  public Parameters(String query, String... known) throws InvalidRequestException {
    for (String pair : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2
          || !List.of(known).contains(parts[0])
          || values.put(parts[0], Target.decoded(parts[1])) != null) {
        throw new InvalidRequestException(
            "the query takes only these, each at most once and with a value: "
                + String.join(", ", known));
      }
    }
  }

  public @Nullable String text(String name) {
    return values.get(name);
  }

  public OptionalLong number(String name) throws InvalidRequestException {
    String text = values.get(name);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw new InvalidRequestException(name + " must be a whole number of up to 18 digits");
    }
    return text == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
  }
}
