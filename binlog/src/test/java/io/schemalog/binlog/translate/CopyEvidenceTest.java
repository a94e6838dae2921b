package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An ALTER TABLE refuses the readers of a session-dependent value unless it provably copied no row.
 */
@ExtendWith(MysqlExtension.class)
final class CopyEvidenceTest {
  private static final String COLUMNS =
      " (id INT PRIMARY KEY, third DECIMAL(30,20) AS (id / 3) STORED)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD note INT",
        "ALTER TABLE t ADD KEY (third)",
        "ALTER TABLE t COMMENT 'c'",
        "ALTER TABLE t ADD note INT, RENAME u",
        "OPTIMIZE TABLE t",
        "ALTER TABLE t ADD note INT; SET old_alter_table = OFF; ALTER TABLE t ADD later INT, ALGORITHM = INSTANT"
      })
  void copyByTheSessionIsMarkedAlthoughItsValuesFitTheServerSettings(
      String script, FollowedDatabase database) throws Exception {
    database.defersSnapshots = true;
    database.execute(
        "SET div_precision_increment = 20",
        "CREATE TABLE t" + COLUMNS,
        "INSERT t (id) VALUES (1)",
        "SET div_precision_increment = DEFAULT",
        "FLUSH LOCAL TABLES");
    database.check();
    database.execute("SET old_alter_table = ON");
    database.execute(script.split("; ", -1));
    database.check();

    assertThat(database.unloggedCauses).singleElement().asString().contains("column third");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "`Ab-é 表#p#`", "p"})
  void statementsWithoutARebuildAreNotMarked(String table, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE "
            + table
            + COLUMNS
            + (table.equals("p") ? " PARTITION BY HASH (id) PARTITIONS 2" : ""),
        "INSERT " + table + " (id) VALUES (1)");
    for (String clause : List.of("ADD KEY (third)", "COMMENT 'c'", "ADD note INT", "DROP note")) {
      database.executeAndCheck("ALTER TABLE " + table + " " + clause);
    }

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void addedColumnsAreNotMarkedByALeaderThatStartsAfterThem(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck("CREATE TABLE t" + COLUMNS, "INSERT t (id) VALUES (1)");
    database.execute("ALTER TABLE t ADD a INT", "RENAME TABLE t TO u", "ALTER TABLE u ADD b INT");
    database.resume();
    database.check();

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void idThatIsFirstReadAfterACopyProvesNothing(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t" + COLUMNS, "INSERT t (id) VALUES (1)");
    database.execute("SET old_alter_table = ON", "ALTER TABLE t ADD a INT");
    database.resume();
    database.check();

    assertThat(database.unloggedCauses).hasSize(1);
  }

  @Test
  void tableThatHasNeverHadARowIsNotMarked(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t" + COLUMNS,
        "RENAME TABLE t TO u",
        "ALTER TABLE u FORCE",
        "INSERT u (id) VALUES (1)");
    database.check();

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void quotientBesideAnUnreadTimestampIsMarked(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT, paid_at TIMESTAMP NULL, due DECIMAL(30,20) AS (IF(paid_at IS NULL, n / 3, 0)) STORED)",
        "INSERT t (n) VALUES (1)",
        "SET div_precision_increment = 20",
        "ALTER TABLE t ALGORITHM = COPY");

    assertThat(database.unloggedCauses).hasSize(1);
  }

  @Test
  @Timeout(120)
  void waitingDdlOnAnotherTableDoesNotHideTheProof(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t" + COLUMNS, "INSERT t (id) VALUES (1)", "CREATE TABLE other.busy (n INT)");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        MysqlSession holder = new MysqlSession(database.mysql)) {
      holder.execute("BEGIN");
      holder.execute("SELECT * FROM other.busy");
      database.execute("ALTER TABLE t ADD note INT");
      var _ =
          threads.submit(() -> {
            database.mysql.execute("DROP TABLE other.busy");
            return true;
          });
      waitForLockWait(holder, "info LIKE 'DROP%'");
      var _ =
          threads.submit(() -> {
            waitForLockWait(holder, "info LIKE 'SELECT name%' AND time >= 4");
            holder.execute("COMMIT");
            return true;
          });
      database.follow(Integer.MAX_VALUE);
    }

    assertThat(database.unloggedCauses).isEmpty();
  }

  @Test
  void accountWithoutProcessGetsTheGrantInTheCause(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE USER IF NOT EXISTS limited",
        "GRANT SELECT ON orders.* TO limited",
        "CREATE TABLE t" + COLUMNS,
        "INSERT t (id) VALUES (1)");
    database.connector =
        () ->
            DriverManager.getConnection(
                "jdbc:mariadb://127.0.0.1:" + database.mysql.getPort() + "/", "limited", "");
    database.resume();
    database.executeAndCheck(
        "ALTER TABLE t ADD a INT, ALGORITHM = INSTANT", "ALTER TABLE t ADD b INT");

    assertThat(database.unloggedCauses).singleElement().asString().contains("GRANT PROCESS");
  }

  @Test
  @Timeout(300)
  void largeServerIsFollowedWhileItsTableIdsAreRead(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t" + COLUMNS, "INSERT t (id) VALUES (1)");
    createViews(database);
    Thread testThread = Thread.currentThread();
    CompletableFuture<Thread> reader = new CompletableFuture<>();
    CompletableFuture<Void> permission = new CompletableFuture<>();
    database.connector =
        () -> {
          if (!Thread.currentThread().equals(testThread)) {
            reader.complete(Thread.currentThread());
            permission.join();
          }
          return database.mysql.connect();
        };
    database.resume();
    database.executeAndCheck("INSERT t (id) VALUES (2)");
    permission.complete(null);
    reader.get().join();
    database.executeAndCheck("ALTER TABLE t ADD KEY (third)");
    assertThat(database.unloggedCauses).isEmpty();

    database.executeAndCheck("SET old_alter_table = ON", "ALTER TABLE t ADD note INT");
    assertThat(database.unloggedCauses).singleElement().asString().contains("column third");
  }

  @Test
  @Timeout(300)
  void readingThatTimesOutProvesNothingAndStopsNoShard(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t" + COLUMNS,
        "INSERT t (id) VALUES (1)",
        "CREATE TABLE other.locked (id INT)");
    database.connector =
        () ->
            DriverManager.getConnection(
                "jdbc:mariadb://127.0.0.1:" + database.mysql.getPort() + "/?socketTimeout=5000",
                "root",
                "");
    database.resume();
    database.execute("ALTER TABLE t ADD KEY (third)");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        MysqlSession holder = new MysqlSession(database.mysql)) {
      holder.execute("BEGIN");
      holder.execute("SELECT * FROM other.locked");
      var _ =
          threads.submit(() -> {
            database.mysql.execute("DROP TABLE other.locked");
            return true;
          });
      waitForLockWait(holder, "info LIKE 'DROP%'");
      database.follow(Integer.MAX_VALUE);
    }

    assertThat(database.unloggedCauses).singleElement().asString().contains("column third");
  }

  /** Views count towards the size of a server, and are quicker to create than tables. */
  private static void createViews(FollowedDatabase database) throws SQLException {
    database.execute("SET sql_log_bin = 0");
    for (int index = 0; index < 1_000; index++) {
      database.execute("CREATE VIEW other.v" + index + " AS SELECT 1");
    }
    database.execute("SET sql_log_bin = 1");
  }

  private static void waitForLockWait(MysqlSession session, String condition) throws SQLException {
    String sql =
        "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock' AND ";
    while (session.queryRows(sql + condition).isEmpty()) {
      session.execute("DO SLEEP(0.02)");
    }
  }
}
