package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemalog.acceptance.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.PipedInputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Connector/J reports, and what is stored, when a statement cannot finish. */
class InterruptedStatementTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 2);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queryTimeoutCancelsOnlyTheWaitingWrite(boolean autocommit) throws Exception {
    String table = createCounters("timeout_" + autocommit);
    try (Connection holder = cluster.connect("orders");
        Connection writer = cluster.connect("orders");
        Statement statement = writer.createStatement()) {
      holder.setAutoCommit(false);
      TestCluster.queryRows(holder, "SELECT id FROM " + table + " WHERE id = 2 FOR UPDATE");
      writer.setAutoCommit(autocommit);
      statement.execute(createIncrement(table, 1));
      statement.setQueryTimeout(1);

      assertThatThrownBy(() -> statement.execute(createIncrement(table, 2)))
          .isInstanceOf(SQLTimeoutException.class);

      holder.commit();
      writer.setAutoCommit(true);
      assertThat(cluster.queryRows("orders", "SELECT total FROM " + table + " ORDER BY id"))
          .containsExactly("1", "0");
    }
  }

  @Test
  void batchEndsWithItsTransaction() throws Exception {
    String table = createCounters("batched");
    try (Connection writer = cluster.connect("orders");
        Statement statement = writer.createStatement()) {
      statement.execute("BEGIN");
      statement.execute(createIncrement(table, 1));
      cluster.execute("orders", "ALTER TABLE batched ADD UNIQUE (id, total)");
      statement.addBatch(createIncrement(table, 1));
      statement.addBatch(createIncrement(table, 2));
      statement.addBatch(createIncrement(table, 2));

      assertThatThrownBy(statement::executeBatch)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));

      assertThat(cluster.queryRows("orders", "SELECT total FROM batched")).containsOnly("0");
    }
  }

  @Test
  void batchEndsWhenTheRouterRefusesARowForLackOfMemory() throws Exception {
    try (TestCluster small = TestCluster.start(1, 1, "router_heap=128MB");
        Connection holder = small.connect("orders", "useServerPrepStmts=true");
        PreparedStatement upload = holder.prepareStatement("INSERT INTO line VALUES (?, ?)");
        Connection writer = small.connect("orders");
        Statement batch = writer.createStatement()) {
      execute(writer, "CREATE TABLE line (id INT PRIMARY KEY, note LONGTEXT)");
      String note = "x".repeat(5_000_000);
      execute(writer, "BEGIN");
      // The second argument fails, so the long data of the first keeps the router's memory.
      upload.setBinaryStream(1, new ByteArrayInputStream(new byte[10_000_000]));
      upload.setBinaryStream(2, new PipedInputStream());
      assertThatThrownBy(upload::execute).hasMessageContaining("binary stream");
      execute(holder, "SELECT 1");
      batch.addBatch("INSERT INTO line VALUES (1, '" + note + "')");
      batch.addBatch("INSERT INTO line VALUES (2, '')");

      assertThatThrownBy(batch::executeBatch).isInstanceOf(SQLException.class);
      assertThat(small.queryRows("orders", "SELECT id FROM line")).isEmpty();
    }
  }

  @Test
  void commitFailsIfTheDriverHidTheRollbackOfAPrepare() throws Exception {
    try (TestCluster small = TestCluster.start(1, 1, "router_heap=128MB");
        Connection writer = small.connect("orders", "useServerPrepStmts=true");
        PreparedStatement upload = writer.prepareStatement("INSERT INTO line VALUES (?, ?)")) {
      execute(writer, "CREATE TABLE line (id INT PRIMARY KEY, note LONGTEXT)");
      // The second argument fails, so the long data of the first keeps the router's memory.
      upload.setBinaryStream(1, new ByteArrayInputStream(new byte[10_000_000]));
      upload.setBinaryStream(2, new PipedInputStream());
      assertThatThrownBy(upload::execute).hasMessageContaining("binary stream");
      writer.setAutoCommit(false);
      execute(writer, "INSERT INTO line VALUES (1, '')");

      String largeQuery = "SELECT id FROM line WHERE note = '" + "x".repeat(5_000_000) + "'";
      writer.prepareStatement(largeQuery).close();

      assertThatThrownBy(writer::commit).hasMessageContaining("has rolled back the transaction");

      execute(writer, "INSERT INTO line VALUES (1, '')");
      writer.prepareStatement(largeQuery).close();

      assertThatThrownBy(() -> execute(writer, "START TRANSACTION"))
          .hasMessageContaining("has rolled back the transaction");
      execute(writer, "START TRANSACTION");
    }
  }

  @Test
  void killQueryThatPrecedesItsStatementReportsAnUnknownOutcome() throws Exception {
    try (Connection idle = cluster.connect("orders")) {
      String id = TestCluster.queryRows(idle, "SELECT CONNECTION_ID()").getFirst();
      TestCluster.queryRows(idle, "SELECT id FROM " + createCounters("idle"));

      assertThatThrownBy(() -> cluster.execute("orders", "KILL QUERY " + id))
          .hasMessageContaining("may take effect");
    }
  }

  @Test
  void killQueryReachesAConnectionOfAnotherRouter() throws Exception {
    String table = createCounters("forwarded");
    try (Connection holder = cluster.connect("orders");
        Connection writer =
            DriverManager.getConnection(
                cluster.getJdbcUrl(0, "orders"), "app", cluster.getPassword());
        Connection killer =
            DriverManager.getConnection(
                cluster.getJdbcUrl(1, "orders"), "app", cluster.getPassword())) {
      holder.setAutoCommit(false);
      TestCluster.queryRows(holder, "SELECT id FROM " + table + " WHERE id = 2 FOR UPDATE");
      String id = TestCluster.queryRows(writer, "SELECT CONNECTION_ID()").getFirst();
      CompletableFuture<Throwable> failure =
          CompletableFuture.supplyAsync(
              () -> catchThrowable(() -> execute(writer, createIncrement(table, 2))),
              Thread::startVirtualThread);
      Throwable refusal;
      do {
        refusal = catchThrowable(() -> execute(killer, "KILL QUERY " + id));
      } while (refusal != null && !failure.isDone());

      assertThat(failure.join())
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(1317));
      assertThat(refusal).isNull();
    }
  }

  @Test
  void commitReportsARollbackThatABatchMayHaveHidden() throws Exception {
    String table = createCounters("pipelined");
    try (Connection writer = connectWithMariadb()) {
      writer.setAutoCommit(false);
      execute(writer, createIncrement(table, 1));
      assertThatThrownBy(() -> execute(writer, "INSERT INTO pipelined VALUES (1, 0)"))
          .hasMessageContaining("Duplicate");
      cluster.execute("orders", "ALTER TABLE pipelined ADD UNIQUE (id, total)");
      assertThatThrownBy(() -> execute(writer, createIncrement(table, 2)))
          .isInstanceOf(SQLException.class);

      execute(writer, "SELECT LAST_INSERT_ID()");
      assertThat(writer.isValid(0)).isTrue();
      assertThatThrownBy(writer::commit).hasMessageContaining("has rolled back the transaction");
      execute(writer, createIncrement(table, 2));
      writer.commit();
      assertThat(cluster.queryRows("orders", "SELECT total FROM pipelined ORDER BY id"))
          .containsExactly("0", "1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitReportsARollbackThatASyntaxErrorHid(boolean usesMariadb) throws Exception {
    String table = createCounters("unparsed_" + usesMariadb);
    try (Connection writer = usesMariadb ? connectWithMariadb() : cluster.connect("orders");
        Statement batch = writer.createStatement()) {
      writer.setAutoCommit(false);
      execute(writer, createIncrement(table, 1));
      cluster.execute("orders", "ALTER TABLE " + table + " ADD UNIQUE (id, total)");
      // MariaDB Connector/J reports the first error, and MySQL Connector/J the last.
      String invalid = "UPDATE " + table + " SET";
      String setting = "SET unique_checks = 1";
      for (String sql : List.of(invalid, setting, createIncrement(table, 2), setting, invalid)) {
        batch.addBatch(sql);
      }
      assertThatThrownBy(batch::executeBatch)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(1064));

      assertThatThrownBy(writer::commit).hasMessageContaining("has rolled back the transaction");
    }
  }

  @Test
  void transactionCanBeRetriedWithoutRollback() throws Exception {
    String table = createCounters("retried");
    try (Connection writer = connectWithMariadb()) {
      writer.setAutoCommit(false);
      loseTransaction(writer, table);
      execute(writer, createIncrement(table, 1));
      writer.commit();
      assertThat(cluster.queryRows("orders", "SELECT SUM(total) FROM retried"))
          .containsExactly("1");
    }
  }

  @Test
  void queuedWriteIsRefusedAfterAReadThatWaited() throws Exception {
    String table = createCounters("waited");
    String lockingRead = "SELECT id FROM " + createCounters("held") + " FOR UPDATE";
    try (Connection holder = cluster.connect("orders");
        Connection writer = connectWithMariadb()) {
      execute(holder, "BEGIN", lockingRead);
      execute(writer, "BEGIN");
      loseTransaction(writer, table);
      assertThatThrownBy(() -> execute(writer, lockingRead)).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> execute(writer, createIncrement(table, 2)))
          .hasMessageContaining("has rolled back the transaction");
    }
  }

  private static void loseTransaction(Connection writer, String table) throws SQLException {
    execute(writer, createIncrement(table, 1));
    cluster.execute("orders", "ALTER TABLE " + table + " ADD UNIQUE (id, total)");
    assertThatThrownBy(() -> execute(writer, createIncrement(table, 2)))
        .isInstanceOf(SQLException.class);
  }

  private static Connection connectWithMariadb() throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(0, "orders").replace("jdbc:mysql:", "jdbc:mariadb:"),
        "app",
        cluster.getPassword());
  }

  private static String createCounters(String table) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, total INT)",
        "INSERT INTO " + table + " VALUES (1, 0), (2, 0)");
    return table;
  }

  private static String createIncrement(String table, int id) {
    return "UPDATE %s SET total = total + 1 WHERE id = %d".formatted(table, id);
  }
}
