package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class HelpTest {
  @Test
  void everyCommandHasHelpWithAnExample() {
    assertHelps(Main.lineOf(Main.COMMANDS));
  }

  private static void assertHelps(CommandLine command) {
    assertThat(command.getUsageMessage())
        .contains("--help", "./" + command.getCommandSpec().qualifiedName());
    command.getSubcommands().values().forEach(HelpTest::assertHelps);
  }
}
