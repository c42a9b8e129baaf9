package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ProtocolDocumentTest {
  @Test
  void theDocumentHasOneRowForEachMessage() throws IOException {
    String document = Files.readString(Path.of("../../docs/protocol.md"));
    var described = Pattern.compile("(?m)^\\| `(\\w+)` \\|").matcher(document).results();
    var defined = Arrays.stream(Message.class.getDeclaredClasses()).filter(Class::isRecord);

    assertThat(described.map(row -> row.group(1)))
        .containsExactlyInAnyOrderElementsOf(defined.map(Class::getSimpleName).toList());
  }
}
