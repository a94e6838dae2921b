package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.log.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The size and the content of the row batches that writes log. */
class LoggedBatchTest {
  private final ServerFixture server = ServerFixture.startPrimary();
  private final RouterFixture first = new RouterFixture(server);
  private final RouterFixture second = new RouterFixture(server);

  @Test
  void sizeLimitCountsTheTableNameOfEachBatch() {
    List<String> tables = List.of("注".repeat(64), "文".repeat(64));
    tables.forEach(table -> server.applyDdl("CREATE TABLE `" + table + "` (id INT PRIMARY KEY)"));
    first.begin();
    second.begin();

    for (int id = 0; id < 100; id++) {
      first.write("INSERT INTO `%s` VALUES (%d)".formatted(tables.get(id / 50), 1000 + id));
    }
    long groupedBytes = server.context.memory().getReservedBytes();
    for (int id = 0; id < 100; id++) {
      second.write("INSERT INTO `%s` VALUES (%d)".formatted(tables.get(id % 2), 2000 + id));
    }

    // 98 more names of 192 bytes. The heap of a write set depends slightly on the order of its
    // rows.
    assertThat(server.context.memory().getReservedBytes() - 2 * groupedBytes)
        .isBetween(98 * 192L, 98 * 192L + 1024);
  }

  @Test
  void updateBeyondKeyPrefixIsLoggedAsDeleteAndInsert() {
    server.applyDdl(
        "CREATE TABLE file (owner INT, path VARBINARY(20), PRIMARY KEY (owner, path(4)))");
    first.write("INSERT INTO file VALUES (1, 'docs/old')", "UPDATE file SET path = 'docs/new'");

    var logged = (LogRecord.Transaction) LogRecord.decode(server.log.entries.getLast().payload());
    assertThat(logged.batches().getFirst().decodeRows())
        .extracting(images -> images.after() == null)
        .containsExactly(true, false);
    assertThat(first.queryRows("SELECT owner FROM file WHERE path = 'docs/new'"))
        .containsExactly("1");
  }
}
