package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker that continues after another has taken its task over. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@Timeout(600)
final class KafkaPausedWorkerTest {
  private static final String QUERY = "SELECT id, revision FROM item ORDER BY id";

  @Test
  void replacedTaskWritesNoOlderRow(@TempDir Path directory) throws Exception {
    try (var mirror = new MirrorFixture(directory)) {
      mirror.execute(
          "CREATE TABLE item (id INT PRIMARY KEY, revision INT)",
          IntStream.range(0, 500)
              .mapToObj("(%d, 0)"::formatted)
              .collect(Collectors.joining(",", "INSERT INTO item VALUES ", "")));
      mirror.createSource("item", Map.of());
      waitUntil(
          "the snapshot is committed",
          () ->
              mirror
                  .connect
                  .callApi("GET", "/connectors/item/offsets")
                  .findPath("snapshot")
                  .asText()
                  .equals("false"));

      Process paused = mirror.connect.pauseAndReplaceWorker();
      for (int revision = 1; revision <= 10; revision++) {
        mirror.execute("UPDATE item SET revision = " + revision);
      }
      mirror.createSink("item");
      assertThat(mirror.waitUntilMirrored(QUERY)).hasSize(500);
      // The sink fails at any older row, also one that a later record would correct.
      try (Statement statement = mirror.target.createStatement()) {
        statement.execute("ALTER TABLE item ADD CHECK (revision >= 10)");
      }
      paused.destroy();
      ConnectCluster.sendSignal(paused, "CONT");
      waitUntil("the replaced worker exits", () -> !paused.isAlive());

      mirror.execute("INSERT INTO item VALUES (500, 10)");
      assertThat(mirror.waitUntilMirrored(QUERY)).hasSize(501);

      checkThatTaskFailsWithoutTransactions(mirror);
    }
  }

  /** Connect checks exactly.once.support only when a connector's properties are submitted. */
  private static void checkThatTaskFailsWithoutTransactions(MirrorFixture mirror) throws Exception {
    mirror.connect.restartWorker("exactly.once.source.support=disabled");
    mirror.execute("INSERT INTO item VALUES (501, 10)");
    mirror.connect.callApi("GET", "/connectors");
    assertThat(mirror.connect.waitUntilFailed("item"))
        .contains("without transactions", "exactly.once.source.support=enabled");
    assertThat(TestCluster.queryRows(mirror.target, QUERY)).hasSize(501);
  }
}
