package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folder that a release's archiver left when it was killed, and expects the answers that
 * it had given. Its three sites had made every kind of event, and one of them had been lost.
 */
@ParameterizedClass
@CsvSource({
  "protocol-12, archive",
  "protocol-13, archive",
  "protocol-13, backup",
  "protocol-13-divided, archive",
  "protocol-13-divided, backup"
})
class ReleasedArchivesTest {
  private static final Path FIXTURES = Path.of("src/test/resources/released-archives");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String release;
  private final Path dir;
  private final Path folder;

  ReleasedArchivesTest(String release, String folder, @TempDir Path dir) throws IOException {
    this.release = release;
    this.dir = dir;
    this.folder = dir.resolve(folder);
    unzip(release, dir);
  }

  static void unzip(String release, Path dir) throws IOException {
    try (var zip = new ZipInputStream(Files.newInputStream(FIXTURES.resolve(release + ".zip")))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Path file = dir.resolve(entry.getName());
        if (!entry.isDirectory()) {
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"acme", "brief", "frozen", "globex", "low"})
  void aStatementIsAsTheReleaseGaveIt(String account) throws IOException {
    JsonNode given = saved("statements/" + account + ".json");
    String until = given.path("until").asText();

    assertThat(get("/v1/accounts/" + account + "/statement?until=" + until)).isEqualTo(given);
  }

  @Test
  void soAreTheAlerts() throws IOException {
    assertThat(get("/v1/alerts")).isEqualTo(saved("alerts.json"));
  }

  @Test
  void soIsTheExportThoughNoNewArchiverHasRun() throws IOException {
    List<Balances.Line> lines = new ArrayList<>();

    Balances.export(folder, lines::add);

    List<Balances.Line> given =
        new ArrayList<>(
            Files.readAllLines(dir.resolve("export")).stream()
                .map(ReleasedArchivesTest::lineOf)
                .toList());
    if (release.equals("protocol-12")) {
      // The release wrongly gave as lasting the 141 expiring units that were written off and
      // credited.
      assertThat(given.set(0, new Balances.Line("acme", 1_150 - 141, null)))
          .isEqualTo(new Balances.Line("acme", 1_150, null));
      given.add(1, new Balances.Line("acme", 141, Instant.parse("2100-01-01T00:00:00Z")));
    }
    assertThat(lines).containsExactlyElementsOf(given);
  }

  private static Balances.Line lineOf(String text) {
    JsonNode line = parse(text);
    return new Balances.Line(
        line.path("account").asText(),
        line.path("units").asLong(),
        line.has("expires_at") ? Instant.parse(line.path("expires_at").asText()) : null,
        line.path("frozen").asBoolean());
  }

  private JsonNode get(String uri) throws IOException {
    try (var archive = new Archive(folder)) {
      var metrics = new ArchiveMetrics(() -> true, Map.of(), false);
      var routes = new ArchiveRoutes(archive, (_, _, _) -> null, metrics);
      return parse(routes.answer("GET", uri, null).content().toString(UTF_8));
    }
  }

  private JsonNode saved(String name) throws IOException {
    return parse(Files.readString(dir.resolve(name)));
  }

  private static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new AssertionError(text, e);
    }
  }
}
