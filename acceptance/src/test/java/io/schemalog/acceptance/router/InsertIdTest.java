package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code LAST_INSERT_ID()} and the insert id of a reply. */
class InsertIdTest {
  @Test
  void agreesWithMySqlOnOneShard(@TempDir Path directory) throws Exception {
    // InnoDB skips values after some inserts, so an explicit key precedes each generated one.
    String script =
        """
        CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE, n INT DEFAULT 0)
        INSERT INTO t (id, u) VALUES (10, 1)
        INSERT INTO t (u) VALUES (2)
        INSERT INTO t VALUES (20, 3, 0), (21, 4, 0)
        INSERT INTO t VALUES (0, 5, 0)
        INSERT INTO t (u, id) VALUES (6, '0')
        INSERT INTO t SET u = 7, id = DEFAULT
        INSERT INTO t VALUES ()
        INSERT INTO t (id, u) VALUES (30, 8), (NULL, 9), (NULL, 10)
        INSERT INTO t (id, u) VALUES (10, 1) ON DUPLICATE KEY UPDATE n = 1
        INSERT INTO t (u) VALUES (1) ON DUPLICATE KEY UPDATE n = 2
        INSERT INTO t (u) VALUES (1) ON DUPLICATE KEY UPDATE n = 2
        INSERT INTO t (id, u) VALUES (50, 11) ON DUPLICATE KEY UPDATE n = 3
        INSERT INTO t (u) VALUES (12) ON DUPLICATE KEY UPDATE n = 3
        INSERT INTO t (u) VALUES (13), (1) ON DUPLICATE KEY UPDATE n = 4
        UPDATE t SET id = 70 WHERE id = 50
        DELETE FROM t WHERE id = 70
        """;
    try (ReferenceMySql reference = ReferenceMySql.start(directory);
        TestCluster cluster = TestCluster.start(1, 1);
        Connection expected = reference.connectToEmptyDatabase();
        Connection actual = cluster.connect("orders")) {
      for (String sql : script.lines().toList()) {
        assertThat(executeForKeys(actual, sql)).as(sql).isEqualTo(executeForKeys(expected, sql));
        assertThat(queryLastInsertId(actual)).as(sql).isEqualTo(queryLastInsertId(expected));
      }
      for (String rows : List.of("(NULL, 1), (NULL, 2)", "(NULL, 1), (90, 14)")) {
        String sql = "INSERT INTO t (id, u) VALUES " + rows + " ON DUPLICATE KEY UPDATE n = n + 1";
        execute(expected, sql);
        assertThat(executeForKeys(actual, sql)).as(sql).isEmpty();
        assertThat(queryLastInsertId(actual)).as(sql).isEqualTo(queryLastInsertId(expected));
      }
    }
  }

  private static List<String> executeForKeys(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql, Statement.RETURN_GENERATED_KEYS);
      return formatRows(statement.getGeneratedKeys());
    }
  }

  private static String queryLastInsertId(Connection connection) throws SQLException {
    return queryRows(connection, "SELECT LAST_INSERT_ID()").getFirst();
  }
}
