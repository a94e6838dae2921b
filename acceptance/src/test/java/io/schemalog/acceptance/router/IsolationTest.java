package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What concurrent transactions see of each other at each isolation level. */
class IsolationTest {
  private static final int CLIENT_COUNT = 8;

  /** The ways to choose a level, and whether the next two transactions then see later commits. */
  private static final List<Choice> CHOICES =
      List.of(
          new Choice(false, false),
          new Choice(true, true, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
          new Choice(true, true, "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED"),
          new Choice(true, true, "SET transaction_isolation = 'READ-COMMITTED'"),
          new Choice(true, true, "SET @@session.transaction_isolation = 'READ-COMMITTED'"),
          new Choice(true, false, "SET @@transaction_isolation = 'READ-COMMITTED'"),
          new Choice(true, false, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"),
          new Choice(
              true,
              false,
              "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
              "SET TRANSACTION READ WRITE"),
          new Choice(
              false,
              false,
              "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
              "SELECT id FROM account"),
          new Choice(
              false,
              false,
              "SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
              "SET transaction_isolation = 'REPEATABLE-READ'"),
          new Choice(false, true, "BEGIN", "SET transaction_isolation = 'READ-COMMITTED'"));

  private record Choice(
      boolean firstSeesCommit, boolean secondSeesCommit, List<String> statements) {
    Choice(boolean firstSeesCommit, boolean secondSeesCommit, String... statements) {
      this(firstSeesCommit, secondSeesCommit, List.of(statements));
    }
  }

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void eachLevelSeesWhatItPromises() throws Exception {
    checkChoices(() -> cluster.connect("orders"));
  }

  @Test
  void mySqlMeetsTheSameExpectations(@TempDir Path directory) throws Exception {
    try (ReferenceMySql mysql = ReferenceMySql.start(directory)) {
      mysql.connectToEmptyDatabase().close();
      checkChoices(() -> mysql.connect("orders", ""));
    }
  }

  /**
   * Each client takes the account's lock, and then pays out only while the sum is below a limit.
   */
  @Test
  void aReadAfterALockSeesTheCommitOfItsPreviousOwner() throws Exception {
    for (String level : List.of("READ COMMITTED", "REPEATABLE READ")) {
      try (Connection connection = cluster.connect("orders")) {
        createTables(connection);
      }
      runClients(
          level,
          connection -> {
            execute(connection, "UPDATE account SET version = version + 1 WHERE id = 1");
            return queryRows(connection, "SELECT COUNT(*) FROM payout").getFirst();
          });
    }
  }

  /** No row is locked while the table is empty, and a count locks no row that is yet to come. */
  @Test
  void aLockingReadKeepsOutTheRowsThatWouldMatch() throws Exception {
    try (Connection connection = cluster.connect("orders")) {
      createTables(connection);
    }
    runClients(
        "REPEATABLE READ",
        connection -> {
          List<String> latest =
              queryRows(connection, "SELECT amount FROM payout WHERE amount > -1 FOR UPDATE");
          return Integer.toString(latest.size());
        });
  }

  @Test
  void anAutocommitLockingReadByPrimaryKeyWaitsForTheLock() throws Exception {
    String select = "SELECT version FROM account WHERE id = 1 FOR UPDATE";
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection reader = cluster.connect("orders");
        Connection writer = cluster.connect("orders")) {
      createTables(writer);
      assertThat(queryRows(reader, select)).containsExactly("0");

      execute(writer, "BEGIN", "UPDATE account SET version = 1 WHERE id = 1");
      Future<List<String>> rows = executor.submit(() -> queryRows(reader, select));
      assertThatThrownBy(() -> rows.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      execute(writer, "COMMIT");

      assertThat(rows.get()).containsExactly("1");
    }
  }

  private interface RowCounter {
    String countPayouts(Connection connection) throws SQLException;
  }

  /** Serial transactions that each insert the count of rows would insert no amount twice. */
  private static void runClients(String level, RowCounter counter) throws Exception {
    int transactionCount = 20;
    Callable<Void> client =
        () -> {
          try (Connection connection = cluster.connect("orders")) {
            execute(connection, "SET SESSION TRANSACTION ISOLATION LEVEL " + level);
            for (int committed = 0; committed < transactionCount; ) {
              try {
                execute(connection, "BEGIN");
                String count = counter.countPayouts(connection);
                execute(connection, "INSERT INTO payout (amount) VALUES (" + count + ")", "COMMIT");
                committed++;
              } catch (SQLException e) {
                assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(1213);
              }
            }
          }
          return null;
        };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(CLIENT_COUNT, client))) {
        result.get();
      }
    }
    assertThat(cluster.queryRows("orders", "SELECT amount FROM payout"))
        .as(level)
        .hasSize(CLIENT_COUNT * transactionCount)
        .doesNotHaveDuplicates();
  }

  private static void checkChoices(Callable<Connection> connector) throws Exception {
    for (Choice choice : CHOICES) {
      try (Connection reader = connector.call();
          Connection writer = connector.call()) {
        createTables(writer);
        execute(reader, choice.statements().toArray(String[]::new));
        List<String> sums = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
          execute(writer, "DELETE FROM payout");
          if (round > 0 || !choice.statements().contains("BEGIN")) {
            execute(reader, "BEGIN");
          }
          queryRows(reader, "SELECT * FROM account");
          execute(writer, "INSERT INTO payout (amount) VALUES (100)");
          queryRows(reader, "SELECT * FROM account WHERE id = 1 FOR UPDATE");
          execute(reader, "INSERT INTO payout (amount) VALUES (1)");
          sums.addAll(queryRows(reader, "SELECT SUM(amount) FROM payout"));
          execute(reader, "COMMIT");
        }
        assertThat(sums)
            .as("after %s", choice.statements())
            .containsExactly(
                choice.firstSeesCommit() ? "101" : "1", choice.secondSeesCommit() ? "101" : "1");
      }
    }
  }

  private static void createTables(Connection connection) throws SQLException {
    execute(
        connection,
        "DROP TABLE IF EXISTS account, payout",
        "CREATE TABLE account (id INT PRIMARY KEY, version INT)",
        "CREATE TABLE payout (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)",
        "INSERT INTO account VALUES (1, 0)");
  }
}
