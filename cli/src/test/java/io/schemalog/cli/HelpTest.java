package io.schemalog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class HelpTest {
  @Test
  void everyCommandHasHelpWithAnExampleOfItself() {
    assertHelp(Main.createCommandLine());
  }

  private static void assertHelp(CommandLine command) {
    assertThat(command.getUsageMessage())
        .contains("--help")
        .containsPattern("Examples?:")
        .contains(
            "  "
                + command.getCommandSpec().qualifiedName()
                + " ".repeat(command.getSubcommands().isEmpty() ? 0 : 1));
    command.getSubcommands().values().forEach(HelpTest::assertHelp);
  }
}
