package dev.escrow.server.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Edits a JSON text in place, so that an operator's comments and layout survive. It changes values,
 * adds members and appends to arrays. It removes nothing.
 */
final class JsonAmendment {
  private final String text;
  private final JsonParser in;
  private final StringBuilder out = new StringBuilder();

  /** How much of the text has been copied or replaced. */
  private int done;

  private JsonAmendment(String text, JsonParser in) {
    this.text = text;
    this.in = in;
  }

  static String apply(ObjectMapper json, String text, JsonNode wanted) throws IOException {
    try (JsonParser in = json.createParser(text.toCharArray())) {
      var amendment = new JsonAmendment(text, in);
      in.nextToken();
      amendment.amendValue(wanted);
      return amendment.out + text.substring(amendment.done);
    }
  }

  /** Amends the value that begins at the parser's token, and returns where it ends. */
  private int amendValue(JsonNode wanted) throws IOException {
    int start = tokenStart();
    if (in.currentToken().isStructStart()) {
      amendContainer(wanted);
      return tokenStart() + 1;
    }
    String old = in.getText();
    int end =
        in.hasToken(JsonToken.VALUE_STRING)
            ? (int) in.currentLocation().getCharOffset()
            : start + old.length();
    if (!wanted.isMissingNode() && !old.equals(wanted.asText())) {
      replace(start, end, wanted.toString());
    }
    return end;
  }

  private void amendContainer(JsonNode wanted) throws IOException {
    int lastEnd = tokenStart() + 1;
    Set<String> names = new HashSet<>();
    int count = 0;
    for (; !in.nextValue().isStructEnd(); count++) {
      String name = in.currentName();
      names.add(name);
      lastEnd = amendValue(name == null ? wanted.path(count) : wanted.path(name));
    }
    Stream<String> added =
        wanted.isArray()
            ? wanted.valueStream().skip(count).map(JsonNode::toPrettyString)
            : wanted
                .propertyStream()
                .filter(member -> !names.contains(member.getKey()))
                .map(
                    member ->
                        "\n\"" + member.getKey() + "\" : " + member.getValue().toPrettyString());
    String line = text.substring(text.lastIndexOf('\n', lastEnd - 1) + 1, lastEnd);
    String indent = line.substring(0, line.length() - line.stripLeading().length());
    for (String item : added.toList()) {
      String separator = count++ == 0 ? "" : wanted.isArray() ? ", " : ",";
      replace(lastEnd, lastEnd, separator + item.replace("\n", "\n" + indent));
    }
  }

  private int tokenStart() {
    return (int) in.currentTokenLocation().getCharOffset();
  }

  private void replace(int start, int end, String replacement) {
    out.append(text, done, start).append(replacement);
    done = end;
  }
}
