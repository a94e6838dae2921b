package io.schemalog.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two releases refuse each other by name, and an upgrade that stops the cluster keeps its data. */
@RequiresTool(ExternalTool.RELEASE_0_4_1)
class ReleaseUpgradeTest {
  private static final List<String> STREAM = List.of("stream", "--from=earliest", "--until=now");

  @TempDir private Path directory;

  @Test
  void releasesRefuseEachOtherAndTheUpgradeKeepsRollouts() throws Exception {
    List<String> earlier = List.of(requireNonNull(System.getenv("SCHEMALOG_0_4_1")));
    List<String> current = JavaCommand.createSchemalogCommand();
    try {
      runCommand(
              earlier,
              List.of("cluster", "up", "--shards=2", "--base-port=" + FreePorts.reservePorts(20)))
          .requireSuccess();
      for (List<String> options :
          List.of(
              List.of("--sql=CREATE TABLE item (id INT PRIMARY KEY, quantity INT)"),
              List.of("--sql=ALTER TABLE item MODIFY quantity BIGINT", "--pause-after=1"))) {
        List<String> start =
            new ArrayList<>(List.of("rollout", "start", "--duration=0s", "--wait"));
        start.addAll(options);
        runCommand(earlier, start).requireSuccess();
      }

      for (List<String> command :
          List.of(
              STREAM,
              List.of("status"),
              List.of("rollout", "list"),
              List.of("cluster", "restart"),
              List.of("cluster", "up"))) {
        assertRefused(runCommand(current, command));
      }
      runCommand(earlier, List.of("status")).requireSuccess();

      runCommand(current, List.of("cluster", "down")).requireSuccess();
      runCommand(current, List.of("cluster", "up")).requireSuccess();

      for (List<String> command :
          List.of(STREAM, List.of("status"), List.of("rollout", "cancel", "r2"))) {
        assertRefused(runCommand(earlier, command));
      }
      runCommand(current, List.of("rollout", "resume", "r2", "--wait")).requireSuccess();
      assertThat(
              runCommand(current, List.of("schema", "show", "--table=item", "--shard=1"))
                  .requireSuccess())
          .containsIgnoringCase("bigint");
    } finally {
      var _ = runCommand(current, List.of("cluster", "down"));
    }
  }

  private static void assertRefused(CommandResult result) {
    assertThat(result.output() + result.errors())
        .contains("release 0.4.1 or earlier", "release 0.5.0", "'cluster down' on every machine");
    assertThat(result.exitStatus()).isNotZero();
  }

  private CommandResult runCommand(List<String> launcher, List<String> arguments) {
    List<String> words = new ArrayList<>(launcher);
    words.addAll(arguments);
    words.add("--cluster=" + directory.resolve("cluster"));
    return CommandResult.run(words);
  }
}
