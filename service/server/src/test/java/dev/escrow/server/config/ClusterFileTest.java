package dev.escrow.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.escrow.host.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final String VALID =
      """
      {"secret": "s", "retention_s": 60, "stewards": ["fra"], "rtt_ms": [[0, 90], [90, 0]],
       "sites": [
        {"name": "iad", "nodes": [{"name": "iad-0", "peer": "a:1", "http": "a:2", "grpc": "a:3"}]},
        {"name": "fra", "nodes": [{"name": "fra-0", "peer": "[::1]:1", "http": "b:2", "grpc": "b:3"}]}]}
      """;

  private final Path path;

  ClusterFileTest(@TempDir Path folder) {
    path = folder.resolve("cluster.json");
  }

  @Test
  void readsWhatItWrites() throws Exception {
    ClusterFile.read(Files.writeString(path, VALID)).write(path);
    ClusterFile file = ClusterFile.read(path);

    assertThat(file.topology().stewards()).containsExactly(1);
    assertThat(file.topology().rttMillis(0, 1)).isEqualTo(90);
    assertThat(file.topology().retentionSeconds()).isEqualTo(60);
    assertThat(file.find("fra-0")).isEqualTo(new NodeId(1, 0));
    assertThat(file.member(new NodeId(1, 0)).peer()).isEqualTo(new Address("::1", 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "secret": "s",   | ``                  | secret is missing
          "retention_s"    | "retention"         | retention: unknown member
          : 60             | : 0                 | retention_s is from 1
          : 60             | : 1.5               | line 1: retention_s: a value is missing or of the wrong type
          : 60             | : ""                | retention_s: a value is missing or of the wrong type
          : 60             | : " "               | retention_s: a value is missing or of the wrong type
          [90, 0]          | ["", 0]             | rtt_ms[1][0]: a value is missing or of the wrong type
          "b:2"            | "b:1:2"             | 'b:1' is not a host name
          [90, 0]          | [90.5, 0]           | rtt_ms[1][0]: a value is missing or of the wrong type
          ["fra"]          | ["sin"]             | stewards are one or more of the sites [iad, fra]
          [90, 0]          | [90]                | a row and a column for each
          "name": "fra",   | "name": "iad",      | site 'iad' is listed twice
          "name": "fra",   | "name": "Fra!",     | sites[1]: a site's name is
          "fra-0"          | "iad-0"             | node 'iad-0' is listed twice
          [::1]:1          | a:1                 | peer address 'a:1' is listed twice
          "b:2"            | "b"                 | sites[1].nodes[0].http: 'b' is not host:port
          "http": "b:2",   | ``                  | sites[1].nodes[0]: http is missing
          "sites": [       | "sites": [null,     | line 2: sites[0]: a value is missing
          "sites": [       | "sites" [           | line 2: not JSON
          """)
  void saysWhatIsWrongInOneLine(String right, String wrong, String message) throws Exception {
    Files.writeString(path, VALID.replace(right, wrong));

    assertThatThrownBy(() -> ClusterFile.read(path))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll(path.toString(), message)
        .hasMessageNotContaining("\n");
  }

  @Test
  void commentsTrailingCommasAndWholeFractionsAreRead() throws Exception {
    String edited =
        "// ours\n# too\n"
            + VALID.replace(": 60,", ": 6e1, /* a minute */").replace("[0, 90]", "[0.0, 90.0,]");

    ClusterFile file = ClusterFile.read(Files.writeString(path, edited));

    assertThat(file.retentionS()).isEqualTo(60);
    assertThat(file.topology().rttMillis(0, 1)).isEqualTo(90);
  }

  @Test
  void anAmendmentKeepsTheComments() throws Exception {
    String commented =
        "// top\n"
            + VALID.replace("90, 0]]", "90 /* far */, 0]]").replace("}]}]}", "}]}, // last\n]}");
    ClusterFile before = ClusterFile.read(Files.writeString(path, commented));
    var node =
        new ClusterFile.Member(
            "sin-0", new Address("c", 1), new Address("c", 2), new Address("c", 3));
    var sites =
        List.of(
            before.sites().getFirst().withSharedNames(List.of("iad.example")),
            before.sites().getLast(),
            new ClusterFile.Site("sin", List.of(node)));
    var after =
        new ClusterFile(
            "s", 60L, before.stewards(), new int[][] {{0, 91, 5}, {91, 0, 6}, {5, 6, 0}}, 2, sites);

    after.amend(path);

    assertThat(ClusterFile.read(path)).usingRecursiveComparison().isEqualTo(after);
    assertThat(path).content().contains("// top", "91 /* far */", "// last");
  }

  /** Some tools give every file that they deploy the same time. */
  @Test
  void anEditIsTakenUpThoughTheFileKeepsItsTime() throws Exception {
    FileTime deployed = FileTime.fromMillis(1_000);
    Files.setLastModifiedTime(Files.writeString(path, VALID), deployed);
    var editions = new Editions(path, ClusterFile.read(path), new NodeId(0, 0), _ -> {});
    var _ = editions.next();
    assertThat(editions.next()).isEmpty();

    Files.setLastModifiedTime(Files.writeString(path, VALID.replace("b:2", "c:2")), deployed);

    assertThat(editions.next().map(file -> file.member(new NodeId(1, 0)).http().host()))
        .contains("c");
  }

  @Test
  void anEditThatMovesAnotherNodeIsIgnoredWithAnAlarmUntilItIsMended() throws Exception {
    var editions =
        new Editions(
            path, ClusterFile.read(Files.writeString(path, VALID)), new NodeId(0, 0), _ -> {});
    String inserted =
        """
        "fra-1", "peer": "c:1", "http": "c:2", "grpc": "c:3"}, {"name": "fra-0"
        """;

    Files.writeString(path, VALID.replace("\"fra-0\"", inserted));
    assertThat(editions.next()).isEmpty();
    assertThat(editions.alarm().orElseThrow()).contains("fra-0 has moved");

    Files.writeString(path, VALID);
    assertThat(editions.next()).isPresent();
    assertThat(editions.alarm()).isEmpty();
  }

  @Test
  void aSiteOfSixtyCanReplaceAFifthNode() {
    assertThat(listing(65, 0, 1, 2, 3, 4).sites().getFirst().members()).hasSize(60);
  }

  @Test
  void aSiteOfSixtyReplacesAThousandNodesAndNoneChangesItsPosition() {
    ClusterFile file = listing(60);
    for (int gone = 1; gone <= 1000; gone++) {
      ClusterFile next = listing(60 + gone, IntStream.range(0, gone).toArray());
      file.checkSuccessor(next, file.find("iad-" + (58 + gone)));
      assertThat(next.cluster().members().getFirst()).hasSize(60).allMatch(node -> node < 64);
      file = next;
    }
    file.write(path);

    ClusterFile last = ClusterFile.read(path);

    assertThat(last.find("iad-1059")).isEqualTo(new NodeId(0, 1059 % 64));
    assertThat(last.cluster().passedOn(0)).hasSize(1060 - 64);
    assertThatThrownBy(() -> last.find("iad-7")).hasMessageContaining("retired for good");
  }

  @Test
  void aNodeIsRefusedIfNoPositionIsFree() {
    assertThatThrownBy(() -> listing(65)).hasMessageContaining("none is free for iad-64");
    assertThatThrownBy(() -> listing(65, 64)).hasMessageContaining("none is free for iad-64");
    assertThatThrownBy(() -> listing(66, 3, 3)).hasMessageContaining("none is free for iad-65");
  }

  @Test
  void noEditMovesANodeToAnotherRetiredOnesPosition() {
    ClusterFile file = listing(65, 3, 5);

    assertThatThrownBy(() -> file.checkSuccessor(listing(65, 5), new NodeId(0, 0)))
        .hasMessageContaining("iad-64 has moved");
    assertThatThrownBy(() -> file.checkSuccessor(listing(64, 3, 5), new NodeId(0, 0)))
        .hasMessageContaining("stays listed");
  }

  private static ClusterFile listing(int count, int... retired) {
    List<ClusterFile.Member> nodes =
        IntStream.range(0, count)
            .mapToObj(number -> "iad-" + number)
            .map(
                name ->
                    new ClusterFile.Member(
                        name, new Address(name, 1), new Address(name, 2), new Address(name, 3)))
            .toList();
    List<String> names = IntStream.of(retired).mapToObj(number -> "iad-" + number).toList();
    return new ClusterFile(
        "secret", null, null, null, List.of(new ClusterFile.Site("iad", nodes, names)));
  }

  /** The file would then be the one that old images have. */
  @Test
  void noEditTakesANameOutOfReturned() throws Exception {
    String returned = VALID.replace("\"fra\", ", "\"fra\", \"returned\": [\"fra-0\"], ");
    ClusterFile later = ClusterFile.read(Files.writeString(path, returned));
    ClusterFile earlier = ClusterFile.read(Files.writeString(path, VALID));

    earlier.checkSuccessor(later, new NodeId(0, 0));
    assertThatThrownBy(() -> later.checkSuccessor(earlier, new NodeId(0, 0)))
        .hasMessageContaining("only ever appended");
  }

  /** The message goes to the node's log. The token keys are read in the same way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "fac459f150f16aae72fa691aced1d11f",
        "fac459f150f16aae72fa691aced1d11f7f7f241d1b5eb52aba1d58eaf5fb2851",
        "fac459f1's words, with 'spaces' and +/= in them"
      })
  void quotesNoSecretWhereverItIsPasted(String secret) throws Exception {
    for (MatchResult text : Pattern.compile("\"[^\"]+\"").matcher(VALID).results().toList()) {
      Files.writeString(
          path, VALID.substring(0, text.start() + 1) + secret + VALID.substring(text.end() - 1));

      assertThat(String.valueOf(catchThrowable(() -> ClusterFile.read(path))))
          .doesNotContain("fac459f1");
    }
  }
}
