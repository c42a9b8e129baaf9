package dev.escrow.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DocumentsTest {
  private final Tree project = new Tree(Path.of("../.."));

  @Test
  void everyLinkLeadsToAFileAndItsAnchor() {
    assertThat(project.brokenLinks()).isEmpty();
  }

  @Test
  void everyPageThatCodeCitesExists() {
    assertThat(project.brokenCitations()).isEmpty();
  }

  @Test
  void theJournalsIndexHasOneRowForEachEntry() {
    List<String> entries =
        project.files("journal").stream()
            .filter(file -> file.matches("journal/[^/]+\\.md") && !file.endsWith("/README.md"))
            .map(file -> file.substring("journal/".length()))
            .toList();
    List<String> rows = find("(?m)^\\| .*?\\]\\((.*?)\\)", "journal/README.md");

    assertThat(entries.stream().filter(entry -> !rows.contains(entry)))
        .as("entries with no row in the index")
        .isEmpty();
    assertThat(rows).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void theRunbookHasASectionForEachAlert() {
    assertThat(find("(?m)^## (\\w+)$", "docs/runbook.md"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(find("- alert: (\\w+)", "docs/alerts.yml"));
  }

  @Test
  void everyClassInTheTracesExists() {
    assertThat(find("`([a-z.]+\\.[A-Z]\\w+)`", "docs/tracing.md"))
        .isNotEmpty()
        .allMatch(
            name ->
                project.exists(
                    "service/%s/src/main/java/dev/escrow/%s.java"
                        .formatted(name.substring(0, name.indexOf('.')), name.replace('.', '/'))));
  }

  @Test
  void aTestOfAnOpenBugAcceptsOnlyThatBug() {
    assertThat(
            project.files("").stream()
                .filter(file -> file.endsWith(".java"))
                .flatMap(file -> find("(?ms)^ *(@ExpectedToFail.*? void \\w+)", file).stream()))
        .isNotEmpty()
        .allMatch(test -> test.contains("withExceptions = KnownBug.class)"));
  }

  @Test
  void theReadmeIsUnderEightKilobytes() {
    assertThat(project.read("README.md").getBytes(UTF_8).length).isLessThan(8000);
  }

  private List<String> find(String pattern, String file) {
    var matcher = Pattern.compile(pattern).matcher(project.read(file));
    return matcher.results().map(match -> match.group(1)).toList();
  }
}
