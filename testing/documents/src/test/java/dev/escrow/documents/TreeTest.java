package dev.escrow.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeTest {
  @Test
  void aMissingFileOrAnchorIsReportedAndNothingElse(@TempDir Path root) throws IOException {
    Path docs = Files.createDirectory(root.resolve("docs"));
    Files.writeString(
        docs.resolve("a.md"),
        """
        # A site's `peak`

        [good](#a-sites-peak) [outside](https://example.com/x) `[code](none.md)` ![gone](gone.png)

        | Table |
        |---|
        | [stale](a.md#old) [up](../run) |
        """);
    Files.writeString(
        root.resolve("run"), "# See %s/a.md#a-sites-peak and %<s/b.md.".formatted("docs"));

    assertThat(new Tree(root).brokenLinks())
        .map(broken -> broken.substring(broken.indexOf(' ') + 1))
        .containsExactly("gone.png", "a.md#old");
    assertThat(new Tree(root).brokenCitations()).singleElement().asString().endsWith("/b.md");
  }
}
