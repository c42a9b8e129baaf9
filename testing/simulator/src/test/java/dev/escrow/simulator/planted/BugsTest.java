package dev.escrow.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The hunt is too slow for every build, but its list must not rot as the code changes. */
class BugsTest {
  @Test
  void everyBugCanStillBePlanted(@TempDir Path scratch) throws IOException {
    for (Bug bug : Bugs.ALL) {
      Path classes = scratch.resolve(bug.name());
      bug.compile(Path.of("../.."), classes);
      for (Bug.Edit edit : bug.edits()) {
        assertThat(classes).isDirectoryRecursivelyContaining("glob:**/" + edit.victim() + ".class");
      }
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
