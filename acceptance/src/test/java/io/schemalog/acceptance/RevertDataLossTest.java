package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revert discards a stored value only with {@code --allow-breaking}. */
final class RevertDataLossTest extends RolloutFixture {
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  private final String table = "kept" + TABLE_COUNT.incrementAndGet();

  @Test
  void filledTableIsDroppedOnlyOnRequest() throws Exception {
    String sql = "CREATE TABLE " + table + " (id INT PRIMARY KEY)";
    assertThat(revert(rollOut(sql), false)).isEqualTo(RolloutStatus.DONE);
    String id = rollOut(sql);
    insertOnShard(2, "INSERT INTO " + table + " VALUES (%d)");

    assertThatThrownBy(() -> revert(id, false))
        .hasMessageContainingAll("shard 2", "The rows of table " + table, "--allow-breaking");
    assertThat(listColumns(table)).containsOnly("id");
    assertThat(revert(id, true)).isEqualTo(RolloutStatus.DONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          TEXT                             | ''
          VARCHAR(9) DEFAULT 'new'         | NULL
          DECIMAL(6,2) NOT NULL DEFAULT 1  | 1.01
          VARBINARY(9) NOT NULL            | 'x'
          DATETIME(6) DEFAULT NOW(6)       | NOW(6)
          INT; ALTER TABLE %s ALTER added SET DEFAULT 5             | 5
          INT DEFAULT 1; ALTER TABLE %s MODIFY added DECIMAL(20,2) DEFAULT 5 | 5
          """)
  void addedColumnIsDroppedOnlyWhileUnwritten(String definition, String value) throws Exception {
    cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY, n INT)");
    insertOnShard(1, "INSERT INTO " + table + " VALUES (%d, 0)");
    String sql = "ALTER TABLE " + table + " ADD added " + definition.formatted(table);
    String unwritten = rollOut(sql);
    cluster.execute("orders:1", "UPDATE " + table + " SET n = 1");
    assertThat(revert(unwritten, false)).isEqualTo(RolloutStatus.DONE);

    String written = rollOut(sql);
    cluster.execute("orders:1", "UPDATE " + table + " SET added = " + value);

    assertThatThrownBy(() -> revert(written, false))
        .hasMessageContainingAll("shard 1", "column " + table + ".added", "--allow-breaking");
    assertThat(listColumns(table)).containsOnly("id,n,added");
    assertThat(revert(written, true)).isEqualTo(RolloutStatus.DONE);
  }

  @Test
  void writeAfterTheCheckFailsItsShard() throws Exception {
    cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY)");
    String id = rollOut("ALTER TABLE " + table + " ADD note INT");
    String revertId = startRevert(id, Duration.ofHours(1), false);
    insertOnShard(2, "INSERT INTO " + table + " VALUES (%d, 7)");

    rollouts.sendCommand(new RouterRequest.ResumeRollout(revertId, Duration.ZERO, null));

    assertThat(waitFor(revertId).error()).hasMessageContaining("cancel " + revertId);
    assertThat(cluster.queryRows("orders:2", "SELECT note FROM " + table)).containsExactly("7");
    rollouts.sendCommand(new RouterRequest.CancelRollout(revertId));
    assertThat(revert(id, true)).isEqualTo(RolloutStatus.DONE);
  }

  @Test
  void onlyTheOpenTransactionThatSetTheColumnIsRolledBack() throws Exception {
    cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY)");
    String id = rollOut("ALTER TABLE " + table + " ADD note INT DEFAULT 3");
    try (Connection setter = cluster.connect(0, "orders");
        Connection other = cluster.connect(0, "orders")) {
      insertUncommitted(setter, "(id, note) VALUES (1, 7)");
      insertUncommitted(other, "(id) VALUES (2)");

      assertThat(revert(id, false)).isEqualTo(RolloutStatus.DONE);

      other.commit();
      assertThatThrownBy(setter::commit)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(9001));
    }
    assertThat(cluster.queryRows("orders", "SELECT * FROM " + table)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void duplicatesOfARestoredKeyRefuseTheRevertBeforeItStarts(boolean allowBreaking)
      throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE "
            + table
            + " (id INT, n INT, code INT, PRIMARY KEY (id, n), UNIQUE u (id, code))");
    String id = rollOut("ALTER TABLE " + table + " DROP KEY u");
    insertOnShard(2, "INSERT INTO " + table + " VALUES (%d, 1, 7)");
    insertOnShard(2, "INSERT INTO " + table + " VALUES (%d, 2, 7)");

    assertThatThrownBy(() -> revert(id, allowBreaking))
        .hasMessageContainingAll("cannot revert", "shard 2", "Duplicate entry");
  }

  private void insertUncommitted(Connection connection, String values) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("INSERT INTO " + table + " " + values);
    }
  }

  private static String rollOut(String sql) {
    return waitFor(cluster.startRollout(sql, Duration.ZERO, true).id()).id();
  }

  private static RolloutStatus revert(String id, boolean allowBreaking) {
    return waitFor(startRevert(id, Duration.ZERO, allowBreaking)).status();
  }

  private static String startRevert(String id, Duration duration, boolean allowBreaking) {
    return rollouts
        .sendCommand(new RouterRequest.RevertRollout(id, duration, allowBreaking))
        .rollouts()
        .getFirst()
        .id();
  }
}
