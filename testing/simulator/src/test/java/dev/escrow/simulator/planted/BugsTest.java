package dev.escrow.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The hunt is too slow for every build, but its list must not rot as the code changes. */
class BugsTest {
  static Stream<String> names() {
    return Bugs.ALL.stream().map(Bug::name);
  }

  @ParameterizedTest
  @MethodSource("names")
  void everyBugCanStillBePlanted(String name, @TempDir Path classes) throws IOException {
    Bug bug = Bugs.named(name);
    bug.compile(Path.of("../.."), classes);
    for (Bug.Edit edit : bug.edits()) {
      assertThat(classes).isDirectoryRecursivelyContaining("glob:**/" + edit.victim() + ".class");
    }
  }

  @Test
  void everyTestThatHuntsABugExists() {
    for (Bug bug : Bugs.ALL) {
      if (bug.hunter() instanceof TestClass test) {
        assertThat(test.source(Path.of("../.."))).as(bug.name()).exists();
      }
    }
  }
}
