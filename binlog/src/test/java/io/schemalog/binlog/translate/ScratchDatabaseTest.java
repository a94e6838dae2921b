package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemalog.binlog.change.ScratchDatabase;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ControlRequest.TryStatements;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link TrialServer} asserts that each trial leaves the definitions and the log unchanged. */
@ExtendWith(MysqlExtension.class)
final class ScratchDatabaseTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE orders.t, other.t",
        "DROP TABLE IF EXISTS `orders` . /* x */ `t`",
        "DROP TABLE /*!50000 orders. */ t",
        "DROP TABLE orders.1t",
        "TRUNCATE orders.t",
        "RENAME TABLE t TO other.u",
        "ALTER TABLE t RENAME TO orders.u",
        "ALTER TABLE t EXCHANGE PARTITION p0 WITH TABLE other.t",
        "CREATE TABLE orders.u LIKE other.t",
        "DROP DATABASE other",
        "DELETE FROM orders.t",
        "DROP TABLE t; DROP TABLE orders.t"
      })
  void qualifiedNameReachesNoRealTable(String sql, FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (n INT) PARTITION BY HASH (n)",
        "CREATE TABLE 1t (n INT)",
        "CREATE TABLE other.t (n INT)",
        "INSERT t VALUES (1)",
        "INSERT other.t VALUES (2)");

    Throwable failure =
        catchThrowable(() -> new TrialServer(database).tryStatements(List.of(sql), List.of("t")));

    assertThat(failure == null || failure instanceof SqlException).as("%s", failure).isTrue();
    assertThat(database.session.queryRows("SELECT * FROM t, other.t AS o"))
        .containsExactly(List.of("1", "2"));
    assertThat(database.session.queryRows("SHOW TABLES FROM other")).hasSize(1);
  }

  @Test
  void copyNeitherLocksAForeignParentNorUsesATablespace(FollowedDatabase database)
      throws Exception {
    database.execute(
        "CREATE TABLESPACE warm",
        "CREATE TABLE other.p (id INT KEY)",
        "CREATE TABLE t (n INT, FOREIGN KEY (n) REFERENCES other.p (id)) TABLESPACE warm");
    try (MysqlSession writer = new MysqlSession(database.mysql)) {
      writer.execute("BEGIN");
      writer.execute("INSERT other.p VALUES (1)");
      writer.execute("INSERT orders.t VALUES (1)");

      assertThat(
              new TrialServer(database)
                  .tryStatements(List.of("ALTER TABLE t ADD m INT"), List.of("t"))
                  .get("t"))
          .contains("`m` int", "REFERENCES `other`.`p` (`id`)")
          .doesNotContain("warm");
    } finally {
      database.execute("DROP TABLE t", "DROP TABLESPACE warm");
    }
  }

  @Test
  void nextTrialDropsWhatAnInterruptedOneHasLeft(FollowedDatabase database) throws Exception {
    database.execute(
        "SET sql_log_bin = 0",
        "CREATE DATABASE schemalog_scratch",
        "CREATE TABLE schemalog_scratch.t (stale INT)",
        "SET sql_log_bin = 1",
        "DO GET_LOCK('schemalog_scratch', 0)");
    TryStatements trial =
        new TryStatements(List.of("CREATE TABLE t (n INT)"), List.of("t"), false, true, null);
    try (MysqlSession session = new MysqlSession(database.mysql)) {
      ScratchDatabase scratch = new ScratchDatabase(session, "orders");
      assertThatThrownBy(() -> scratch.tryStatements(trial))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("another session");
      assertThat(database.session.queryRows("SHOW TABLES FROM schemalog_scratch")).hasSize(1);
      database.execute("DO RELEASE_ALL_LOCKS()");

      assertThat(scratch.tryStatements(trial).get("t")).doesNotContain("stale");
    }
    assertThat(database.session.queryRows("SHOW DATABASES LIKE 'schemalog%'")).isEmpty();
  }

  @Test
  void renameThatCrashesMysqlIsTriedAsARebuild(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (id INT KEY, n INT)",
        "CREATE TABLE u (n INT, FOREIGN KEY (n) REFERENCES t (id))");

    assertThat(
            new TrialServer(database)
                .tryStatements(
                    List.of(
                        "ALTER TABLE orders.t DROP n, RENAME COLUMN id TO k, ALGORITHM = INSTANT"),
                    List.of("u"))
                .get("u"))
        .contains("REFERENCES `t` (`k`)");
  }

  @Test
  void followedDatabaseOfThatNameIsNeverDropped(FollowedDatabase database) throws Exception {
    database.execute("CREATE DATABASE schemalog_scratch");
    try (MysqlSession session = new MysqlSession(database.mysql)) {
      ScratchDatabase scratch = new ScratchDatabase(session, ScratchDatabase.NAME);

      scratch.dropAbandoned();
      assertThatThrownBy(() ->
              scratch.tryStatements(
                  new TryStatements(
                      List.of("CREATE TABLE t (n INT)"), List.of("t"), false, true, null)))
          .hasMessageContaining("must not be named");

      assertThat(database.session.queryRows("SHOW DATABASES LIKE 'schemalog%'")).hasSize(1);
    } finally {
      database.execute("DROP DATABASE IF EXISTS schemalog_scratch");
    }
  }
}
