package dev.escrow.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Keyring;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code escrow init} makes is safe, and can be reached. */
class InitDefaultsTest {
  private final Path folder;

  InitDefaultsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void byDefaultTheKeysThatANodeHoldsCannotMakeAnAdminsToken() {
    assertThat(init("127.0.0.1")).isZero();
    assertThat(Keyring.read(folder.resolve("token-keys.json")).keys()).isEmpty();
    assertThat(folder.resolve("tokens/admin")).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"escrow_iad_1", "iad.example.", "iad..example", "10.0.0.256"})
  void aHostThatNoCommandCanReachIsRefused(String host) {
    assertThat(init(host)).isEqualTo(Exit.BAD_INPUT);
    assertThat(folder).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 3, 1",
    "11, 10, 1",
    "60, 9, 1",
    "12, 10, 2",
    "18, 15, 3",
    "60, 10, 2",
    "60, 20, 4",
    "60, 40, 8"
  })
  void onlyLargeSitesAreDividedIntoParts(int iad, int fra, int parts) {
    String[] words = {
      "init", folder.toString(), "--site=iad=" + hosts(0, iad), "--site=fra=" + hosts(1, fra)
    };
    assertThat(Main.lineOf(Main.COMMANDS).execute(words)).isZero();

    assertThat(ClusterFile.read(folder.resolve("cluster.json")).parts())
        .isEqualTo(parts == 1 ? null : parts);
  }

  private static String hosts(int site, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(n -> "10." + site + ".0." + n)
        .collect(joining(","));
  }

  private int init(String host) {
    return Main.lineOf(Main.COMMANDS)
        .execute("init", folder.toString(), "--trial", "--site=iad=" + host);
  }
}
