package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.launcher.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo passes on the product, and fails on a product without either of its two mechanisms. */
final class DemoTest {
  @TempDir Path directory;

  @Test
  void passesAndCleansUp() throws IOException {
    CommandResult result = runDemo(System.getProperty("java.class.path"));
    assertThat(result.requireSuccess())
        .containsPattern("violations +0\n")
        .containsPattern("answers checked +[1-9]\\d{3}")
        .containsPattern("row events checked +[1-9]\\d{2}")
        .containsPattern("faults: KILL_PRIMARY +1\n");
    try (Stream<Path> remainingFiles = Files.list(directory)) {
      assertThat(remainingFiles.filter(Files::isDirectory)).isEmpty();
    }
  }

  @Test
  void failsWithoutQueryGuard() throws IOException {
    CommandResult result =
        runDemo(InjectedFaults.createClassPath(directory, InjectedFaults.MissingQueryGuard.class));
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output())
        .containsPattern("(WRONG_COLUMN|WRONG_STRUCTURE|UNEXPECTED_ERROR): [1-9]");
  }

  @Test
  void failsWhenEventsAreDecodedWithCurrentDefinition() throws IOException {
    CommandResult result =
        runDemo(InjectedFaults.createClassPath(directory, InjectedFaults.CurrentDefinitions.class));
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).containsPattern("WRONG_EVENT: [1-9]");
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_SERVER)
  void failsOnMysqlWhenEventsAreDecodedWithCurrentDefinition() throws IOException {
    CommandResult result =
        runDemo(
            InjectedFaults.createClassPath(directory, InjectedFaults.CurrentDefinitions.class),
            "--mysql");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).containsPattern("WRONG_EVENT: [1-9]");
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_SERVER)
  void failsOnMysqlWithoutQueryGuard() throws IOException {
    CommandResult result =
        runDemo(
            InjectedFaults.createClassPath(directory, InjectedFaults.MissingQueryGuard.class),
            "--mysql");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output()).containsPattern("(WRONG_COLUMN|WRONG_STRUCTURE): [1-9]");
  }

  /** The demo's nodes inherit its class path. */
  private CommandResult runDemo(String classPath, String... options) {
    List<String> command =
        new ArrayList<>(JavaCommand.createSchemalogCommand("demo", "--duration", "6s"));
    command.addAll(List.of(options));
    command.set(command.indexOf("-cp") + 1, classPath);
    command.add(1, "-Djava.io.tmpdir=" + directory);
    return CommandResult.run(command);
  }
}
