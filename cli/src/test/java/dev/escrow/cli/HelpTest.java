package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class HelpTest {
  @Test
  void everyCommandHasHelpWithAnExample() {
    assertHelps(Main.lineOf(Main.installed()));
  }

  @Test
  void theTestingCommandsAreFoundInTheirOwnJar() {
    assertThat(Main.lineOf(Main.installed()).getSubcommands())
        .containsKeys("demo", "fault", "bench", "capacity", "simulate");
  }

  private static void assertHelps(CommandLine command) {
    assertThat(command.getUsageMessage())
        .contains("--help", "./" + command.getCommandSpec().qualifiedName());
    command.getSubcommands().values().forEach(HelpTest::assertHelps);
  }
}
