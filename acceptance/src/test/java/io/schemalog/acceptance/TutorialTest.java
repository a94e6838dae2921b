package io.schemalog.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each block of commands in docs/tutorial.md, and requires the output that follows it. */
@RequiresTool(ExternalTool.MYSQL_CLIENT)
final class TutorialTest {
  private static final Pattern STEP =
      Pattern.compile("```sh\n(.*?)```\n(?:\n```\n(.*?)```)?", Pattern.DOTALL);

  /** Three for the router, and two for each of six servers. */
  private static final int PORT_COUNT = 15;

  @TempDir Path directory;

  @Test
  void commandsPrintTheDocumentedOutput() throws IOException {
    String tutorial =
        Files.readString(Path.of(System.getProperty("schemalog.home"), "docs/tutorial.md"))
            .replace("cluster up", "cluster up --base-port " + FreePorts.reservePorts(PORT_COUNT));
    List<MatchResult> steps = STEP.matcher(tutorial).results().toList();
    assertThat(steps).isNotEmpty();
    ManualShell shell = ManualShell.create(directory, JavaCommand.createSchemalogCommand("$@"));
    try {
      for (MatchResult step : steps) {
        String commands = step.group(1);
        CommandResult result = shell.run(commands);
        String output = result.output() + result.errors();
        assertThat(result.exitStatus())
            .as(commands + output)
            .isEqualTo(commands.contains("# exit status 1") ? 1 : 0);
        if (step.group(2) != null) {
          step.group(2)
              .lines()
              .filter(line -> !line.isEmpty())
              .forEach(
                  line -> assertThat(output).as(commands).containsPattern(createPattern(line)));
        }
      }
    } finally {
      shell.run("bin/schemalog cluster down");
    }
  }

  /** Matches a whole line, in which "..." is any text and a run of spaces has any length. */
  private static Pattern createPattern(String line) {
    return Pattern.compile(
        Arrays.stream(line.split(" *\\.\\.\\. *", -1))
            .map(text -> Pattern.quote(text).replaceAll(" +", "\\\\E +\\\\Q"))
            .collect(joining(".*", "^", "$")),
        Pattern.MULTILINE);
  }
}
