package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Events and rows of any size are read, skipped or refused, and end no server. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlLargeValueTest extends FollowedShardFixture {

  @Test
  void eventsOfSeveralPacketsAreReadOrSkipped() throws Exception {
    shard.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, body LONGTEXT)",
        "CREATE DATABASE other",
        "CREATE TABLE other.file (body LONGBLOB)");
    shard.startCluster();
    shard.execute("INSERT document VALUES (1, CONCAT(REPEAT('x', 17000000), 'end'))");
    // The packet's header, the event's fields and its checksum take 41 bytes. So these fill one
    // packet exactly, and split the checksum.
    for (int packetBytes : List.of(0xFF_FFFF, 0xFF_FFFF + 2)) {
      shard.execute("INSERT other.file VALUES (REPEAT('x', " + (packetBytes - 41) + "))");
    }
    shard.execute(
        "SET binlog_transaction_compression = ON, cte_max_recursion_depth = 20000",
        "BEGIN",
        "INSERT other.file WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 17000) SELECT RANDOM_BYTES(1024) FROM s",
        "INSERT item VALUES (1, 'compressed')",
        "COMMIT");

    assertSaved();
    List<String> rows = shard.readRows();
    assertThat(rows.size()).isEqualTo(2);
    assertThat(rows.getFirst().replace("x".repeat(1_000), ""))
        .isEqualTo("{\"id\":1,\"body\":\"end\"}");
    assertThat(rows.getFirst().length()).isEqualTo(17_000_021);
    assertThat(rows.getLast()).contains("compressed");
  }

  @Test
  void smallHeapSurvivesLargeRowsInEventsAndSnapshots() throws Exception {
    shard.execute(
        "SET binlog_transaction_compression = ON",
        "CREATE DATABASE other",
        "CREATE TABLE other.file (n INT PRIMARY KEY, body LONGBLOB)",
        "INSERT other.file VALUES (1, REPEAT('x', 40000000))",
        "CREATE TABLE wide (body LONGTEXT)",
        "CREATE TABLE oversized LIKE wide",
        "INSERT oversized VALUES (REPEAT('x', 40000000))",
        "INSERT wide WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 64) SELECT REPEAT('x', 1000000) FROM s");
    shard.mysql.waitForReplicas();
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up", "--set", "server_heap=64MB").requireSuccess();

    shard.execute("SET binlog_transaction_compression = ON", "UPDATE other.file SET n = 2");

    assertSaved();
    CommandResult refused = runSnapshot("oversized");
    assertThat(refused.exitStatus()).isOne();
    assertThat(refused.errors())
        .contains("a row of table `oversized` has too many bytes", "raise server_heap");
    assertThat(
            runSnapshot("wide")
                .requireSuccess()
                .lines()
                .filter(line -> line.length() > 1_000_000)
                .count())
        .isEqualTo(64);
    assertThat(
            shard.runForJson("status", "--json").getFirst().get("servers").findValuesAsText("role"))
        .containsExactlyInAnyOrder("primary", "replica", "replica");
  }

  @Test
  void jsonWhoseTextExceedsTheLimitStopsTheShard() throws Exception {
    shard.execute("CREATE TABLE segment (members JSON)");
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up", "--set", "server_heap=64MB").requireSuccess();

    shard.execute("INSERT segment VALUES (JSON_ARRAY(REPEAT(CHAR(1 USING utf8mb4), 3900000)))");

    assertThat(shard.waitUntilStopped()).contains("`segment`", "has too many bytes");
    assertThat(getServerStatuses()).hasSize(3);
  }

  @Test
  void jsonThatThePrimaryCannotSendIsRefused() throws Exception {
    shard.execute(
        "CREATE TABLE segment (members JSON)",
        "INSERT segment VALUES (JSON_ARRAY(REPEAT(CHAR(1 USING utf8mb4), 100000), 1))");
    shard.mysql.waitForReplicas();
    primary.execute("SET GLOBAL max_allowed_packet = 262144");
    shard.startCluster();

    CommandResult result = runSnapshot("segment");

    assertThat(result.output()).doesNotContain("\"after\"");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errors()).contains("`segment` exceeds max_allowed_packet");
  }

  private void assertSaved() throws SQLException {
    String executed = ReplicaSet.queryExecutedSet(primary).toString();
    assertThat(
            shard
                .waitForStatus(status ->
                    status.state() == SourceStatus.State.STOPPED
                        || status.savedGtids().equals(executed))
                .savedGtids())
        .isEqualTo(executed);
  }
}
