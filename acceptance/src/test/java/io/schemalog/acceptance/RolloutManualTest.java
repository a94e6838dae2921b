package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the walk-through of docs/rollouts.md, and checks the table after each block of commands. */
final class RolloutManualTest {
  private static final String HEADING = "## Rename and drop with no client error\n";
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir Path directory;

  @Test
  void commandsRenameAndDropAColumn() throws Exception {
    String manual =
        Files.readString(Path.of(System.getProperty("schemalog.home"), "docs/rollouts.md"));
    int start = manual.indexOf(HEADING);
    Iterator<String> blocks =
        BLOCK
            .matcher(manual.substring(start, manual.indexOf("\n## ", start)))
            .results()
            .map(match -> match.group(1))
            .iterator();
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      ManualShell shell = ManualShell.create(directory, cluster.createCommand("$@"));
      shell.run(blocks.next()).requireSuccess();
      cluster.execute(
          "orders",
          "INSERT INTO invoice VALUES (1, 'Ann', NULL)",
          "INSERT INTO invoice VALUES (3, 'Bo', NULL)");
      for (int count = 0; count < 2; count++) {
        shell.run(blocks.next()).requireSuccess();
        assertThat(cluster.queryRows("orders", "SELECT customer, buyer FROM invoice ORDER BY id"))
            .containsExactly("Ann|Ann", "Bo|Bo");
      }
      shell.run(blocks.next()).requireSuccess();
      assertThatThrownBy(() -> cluster.queryRows("orders", "SELECT customer FROM invoice"))
          .hasMessageContaining("Unknown column");
      shell.run(blocks.next()).requireSuccess();
      assertThat(cluster.queryRows("orders", "SELECT * FROM invoice ORDER BY buyer"))
          .containsExactly("1|Ann", "3|Bo");
      assertThat(blocks).isExhausted();
    }
  }
}
