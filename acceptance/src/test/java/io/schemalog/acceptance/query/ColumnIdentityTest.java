package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Shards that reach their columns by different changes. Id 1 is on shard 0, and id 3 on shard 1.
 */
class ColumnIdentityTest {
  private static final String SWAP =
      "RENAME COLUMN sender TO receiver, RENAME COLUMN receiver TO sender";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesSwappedNamesAfterARevertedDrop() throws Exception {
    createParcels("restored");
    String drop = startCanary("ALTER TABLE restored DROP sender, DROP receiver");
    cluster.runCommand("rollout", "revert", drop, "--duration", "0s", "--wait").requireSuccess();
    cluster.execute("orders", "UPDATE restored SET sender = 'from', receiver = 'to' WHERE id = 1");
    assertRows("SELECT * FROM restored", "1|from|to", "3|from|to");

    String swap = startCanary("ALTER TABLE restored " + SWAP);
    assertRetryable("SELECT * FROM restored");
    assertRetryable("SELECT sender FROM restored");
    assertRetryable("SELECT id FROM restored WHERE receiver = 'to'");
    assertRows("SELECT id FROM restored", "1", "3");

    cluster.runCommand("rollout", "resume", swap, "--wait").requireSuccess();
    assertRows("SELECT sender, receiver FROM restored", "to|from", "to|from");
    assertThat(listDifferingTables()).doesNotContain("restored");
  }

  @Test
  void refusesToOmitAColumnThatAnotherShardReplacedUnderItsOldName() throws SQLException {
    cluster.execute("orders", "CREATE TABLE reused (id INT PRIMARY KEY, a INT)");
    cluster.execute("orders:0", "ALTER TABLE reused DROP a, ADD a INT");
    cluster.execute("orders:1", "ALTER TABLE reused RENAME COLUMN a TO b, ADD a INT");

    assertRetryable("SELECT * FROM reused");
  }

  @Test
  void refusesToOmitARenamedColumnThatWasAddedAgainAfterItsNameWasReused() throws SQLException {
    createTableWithReusedName("readded");
    cluster.execute("orders:0", "ALTER TABLE readded RENAME COLUMN a TO b, ADD a INT");

    assertRetryable("SELECT * FROM readded");
    assertRetryable("SELECT a FROM readded");
  }

  @Test
  void aRolloutAlignsAColumnThatWasAddedAgainWhileOtherColumnsDiffer() throws SQLException {
    createTableWithReusedName("drifted");
    cluster.execute("orders:1", "ALTER TABLE drifted ADD extra INT");
    startCanary("ALTER TABLE drifted RENAME COLUMN a TO b, ADD a INT");

    assertRetryable("SELECT * FROM drifted");
  }

  @Test
  void refusesToOmitAColumnThatIsRenamedBackAfterAnotherShardAddedItAgain() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE returned (id INT PRIMARY KEY, z INT)",
        "ALTER TABLE returned RENAME COLUMN z TO a");
    cluster.execute("orders:0", "ALTER TABLE returned DROP a", "ALTER TABLE returned ADD a INT");
    cluster.execute("orders:1", "ALTER TABLE returned RENAME COLUMN a TO z");

    assertRetryable("SELECT * FROM returned");
  }

  @Test
  void omitsARenamedColumnThatAnotherShardHasDropped() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE contracted (id INT PRIMARY KEY, a INT)",
        "INSERT INTO contracted VALUES (1, 5)",
        "INSERT INTO contracted VALUES (3, 5)",
        "ALTER TABLE contracted RENAME COLUMN a TO b, ADD a INT DEFAULT 7");
    cluster.execute("orders:0", "ALTER TABLE contracted DROP b");

    assertRows("SELECT * FROM contracted", "1|7", "3|7");
  }

  @Test
  void aReusedNameThatAShardIsYetToReceiveIsRetryable() throws SQLException {
    cluster.execute("orders", "CREATE TABLE pending (id INT PRIMARY KEY, a INT)");
    cluster.execute("orders:1", "ALTER TABLE pending DROP a, ADD a INT");
    cluster.execute("orders", "ALTER TABLE pending RENAME COLUMN a TO b");
    cluster.execute("orders:0", "ALTER TABLE pending ADD a INT");

    assertRetryable("SELECT a FROM pending");
    assertRows("SELECT * FROM pending");
  }

  @Test
  void aTableThatAShardIsYetToReceiveAgainIsRetryableAfterAnotherShardIsPruned()
      throws SQLException {
    String create = "CREATE TABLE recreated (id INT PRIMARY KEY)";
    cluster.execute(
        "orders", "CREATE TABLE dropped (id INT PRIMARY KEY)", create, "DROP TABLE recreated");
    cluster.execute("orders:0", create);
    String position =
        cluster.queryRows("orders", "SHOW SHARD VERSIONS").getFirst().split("\\|", -1)[1];
    cluster.runCommand("prune", "--through", position).requireSuccess();
    cluster.execute("orders:1", "DROP TABLE dropped");

    assertRetryable("SELECT * FROM recreated WHERE id = 3");
    assertThatThrownBy(() -> cluster.execute("orders", "SELECT * FROM dropped WHERE id = 3"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(1146));
  }

  @Test
  void refusesAnInsertByPositionWhileTheOrdersDiffer() throws Exception {
    createParcels("moved");
    String reorder = startCanary("ALTER TABLE moved MODIFY receiver TEXT AFTER id");
    cluster.execute("orders", "DELETE FROM moved WHERE id = 1", "DELETE FROM moved WHERE id = 3");

    assertRetryable("INSERT INTO moved VALUES (1, 'from', 'to')");
    assertRetryable("INSERT INTO moved VALUES (3, 'from', 'to')");
    cluster.execute("orders", "INSERT INTO moved (id, sender, receiver) VALUES (1, 'from', 'to')");
    cluster.runCommand("rollout", "resume", reorder, "--wait").requireSuccess();
    cluster.execute("orders", "INSERT INTO moved VALUES (3, 'to', 'from')");
    assertRows("SELECT sender, receiver FROM moved", "from|to", "from|to");
  }

  @Test
  void acceptsAnInsertByPositionWhileOnlyNamesDiffer() throws SQLException {
    cluster.execute(
        "orders", "CREATE TABLE named (id INT PRIMARY KEY, sender TEXT, receiver TEXT)");
    cluster.execute("orders:0", "ALTER TABLE named " + SWAP);
    cluster.execute(
        "orders",
        "INSERT INTO named VALUES (1, 'from', 'to')",
        "INSERT INTO named VALUES (3, 'from', 'to')");
    cluster.execute("orders:1", "ALTER TABLE named " + SWAP);

    assertRows("SELECT receiver FROM named", "from", "from");
  }

  @Test
  void aReorderIsABreakingChange() throws SQLException {
    createParcels("checked");
    CommandResult result =
        cluster.runCommand(
            "rollout",
            "start",
            "--dry-run",
            "--sql",
            "ALTER TABLE checked MODIFY receiver TEXT AFTER id");

    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.errors()).contains("--allow-breaking", "receiver moves before sender");
  }

  @Test
  void columnsAddedInOppositeOrdersAreNoDrift() throws Exception {
    cluster.execute("orders", "CREATE TABLE opposite (id INT PRIMARY KEY)");
    cluster.execute(
        "orders:0",
        "ALTER TABLE opposite ADD a INT, ADD KEY (a)",
        "ALTER TABLE opposite ADD b INT, ADD KEY (b)");
    cluster.execute(
        "orders:1",
        "ALTER TABLE opposite ADD b INT, ADD KEY (b)",
        "ALTER TABLE opposite ADD a INT AFTER id, ADD KEY (a)");

    assertThat(listDifferingTables()).doesNotContain("opposite");
    assertThat(cluster.runCommand("schema", "diff").output()).doesNotContain("opposite");
  }

  @Test
  void equalStructuresWithContradictingRenamesAreDriftUntilTheNamesAreConfirmed() throws Exception {
    createParcels("crossed");
    cluster.execute(
        "orders:0",
        "ALTER TABLE crossed " + SWAP,
        "ALTER TABLE crossed MODIFY sender TEXT AFTER id");
    assertRetryable("SELECT * FROM crossed");
    assertThat(listDifferingTables()).contains("crossed");
    assertThat(cluster.runCommand("schema", "diff").output())
        .contains("column 'sender' is named 'receiver' on other shards");

    cluster.execute(
        "orders",
        "ALTER TABLE crossed RENAME COLUMN sender TO sender, RENAME COLUMN receiver TO receiver");
    assertRows("SELECT * FROM crossed", "1|to|from", "3|from|to");
    assertThat(listDifferingTables()).doesNotContain("crossed");
  }

  /** Column {@code a} is the second of its name, and shard 0 has dropped and added it again. */
  private static void createTableWithReusedName(String table) throws SQLException {
    String alter = "ALTER TABLE " + table;
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, a INT)",
        alter + " RENAME COLUMN a TO old, ADD a INT",
        alter + " DROP old");
    cluster.execute("orders:0", alter + " DROP a", alter + " ADD a INT");
  }

  private static void createParcels(String table) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, sender TEXT, receiver TEXT)",
        "INSERT INTO " + table + " VALUES (1, 'from', 'to')",
        "INSERT INTO " + table + " VALUES (3, 'from', 'to')");
  }

  /** Returns the id of a rollout that has changed shard 0 and is paused. */
  private static String startCanary(String sql) {
    return cluster
        .runCommand(
            "rollout",
            "start",
            "--sql",
            sql,
            "--allow-breaking",
            "--duration",
            "0s",
            "--pause-after",
            "1",
            "--wait")
        .requireSuccess()
        .strip();
  }

  private static List<String> listDifferingTables() throws IOException {
    List<String> tables = new ArrayList<>();
    new ObjectMapper()
        .readTree(cluster.runCommand("status", "--json").requireSuccess())
        .get("differing_tables")
        .forEach(table -> tables.add(table.asText()));
    return tables;
  }

  private static void assertRows(String sql, String... expectedRows) throws SQLException {
    assertThat(cluster.queryRows("orders", sql)).containsExactlyInAnyOrder(expectedRows);
  }

  private static void assertRetryable(String sql) {
    assertThatThrownBy(() -> cluster.execute("orders", sql), "%s", sql)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(9001));
  }
}
