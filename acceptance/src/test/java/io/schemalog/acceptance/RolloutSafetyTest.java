package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reverts, pruning and queued statements lose no data. Id 1 is on shard 0, and id 3 on shard 1. */
final class RolloutSafetyTest {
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
  void revertDoesNotDropColumnThatTookTheAddedName() throws SQLException {
    createTable("item");
    String id = rollOut("ALTER TABLE item ADD draft INT");
    String swap = "ALTER TABLE item RENAME COLUMN price TO draft, RENAME COLUMN draft TO price";
    String swapId = rollOut(swap);

    assertRefused(id, swapId, swap);
    assertThat(readRows("item")).containsExactly("1|10.00|null", "3|30.00|null");

    revert(swapId).requireSuccess();
    revert(id).requireSuccess();
    assertThat(readRows("item")).containsExactly("1|10.00", "3|30.00");
  }

  @Test
  void revertDoesNotDropTableThatTookTheCreatedName() throws SQLException {
    createTable("live");
    String id = rollOut("CREATE TABLE shadow LIKE live");
    String swap = "RENAME TABLE live TO hold, shadow TO live, hold TO shadow";
    cluster.execute("orders:1", swap);

    assertRefused(id, "shard 1", swap);
    assertThat(cluster.queryRows("orders:1", "SELECT * FROM shadow")).containsExactly("3|30.00");
    assertThat(cluster.queryRows("orders:0", "SHOW TABLES LIKE 'shadow'")).hasSize(1);
  }

  @Test
  void revertDoesNotNarrowColumnThatWasWidenedLater() throws SQLException {
    createTable("widened");
    String id = rollOut("ALTER TABLE widened ALTER price SET DEFAULT 0");
    String widening = "ALTER TABLE widened MODIFY price DECIMAL(14,6)";
    cluster.execute("orders", widening, "UPDATE widened SET price = 1.234567 WHERE id = 1");

    assertRefused(id, widening);
    assertThat(readRows("widened")).containsExactly("1|1.234567", "3|30.000000");
  }

  @Test
  void revertOfWideningRoundsNoValueUnlessThatIsAllowed() throws SQLException {
    createTable("rounded");
    String widening = "ALTER TABLE rounded MODIFY price DECIMAL(14,6)";
    revert(rollOut(widening)).requireSuccess();
    String id = rollOut(widening);
    cluster.execute("orders", "UPDATE rounded SET price = 1.234567 WHERE id = 3");

    assertRefused(id, "shard 1", "column 'price' would change", "--allow-breaking");

    assertThat(readRows("rounded")).containsExactly("1|10.000000", "3|1.234567");
    cluster.runCommand("rollout", "revert", id, "--allow-breaking", "--wait").requireSuccess();
    assertThat(readRows("rounded")).containsExactly("1|10.00", "3|1.23");
  }

  @Test
  void revertUndoesOnlyWhatTookEffect() throws SQLException {
    String create = "CREATE TABLE IF NOT EXISTS partial (id INT PRIMARY KEY)";
    String id = rollOut(create, "--pause-after", "1");
    cluster.execute("orders:1", create, "INSERT INTO partial VALUES (3)");
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();

    revert(id).requireSuccess();

    assertThat(cluster.queryRows("orders:0", "SHOW TABLES LIKE 'partial'")).isEmpty();
    assertThat(cluster.queryRows("orders:1", "SELECT * FROM partial")).containsExactly("3");
  }

  @Test
  void dryRunShowsTheUndoAndChangesNothing() throws SQLException {
    createTable("previewed");
    String id = rollOut("ALTER TABLE previewed ADD draft INT", "--pause-after", "1");

    assertThat(cluster.runCommand("rollout", "revert", id, "--dry-run").requireSuccess())
        .contains(
            "shard 0: ALTER TABLE `previewed` DROP COLUMN `draft`",
            "previewed.draft are discarded");

    assertThat(cluster.getRollouts().getRollout(id).status()).isEqualTo(RolloutStatus.PAUSED);
    assertThat(cluster.queryRows("orders:0", "SHOW COLUMNS FROM previewed")).hasSize(3);
  }

  @Test
  void revertAfterPruningKeepsLaterChangesAndDroppedValuesStayDropped() throws SQLException {
    createTable("replaced");
    String id =
        rollOut(
            """
            ALTER TABLE replaced DROP price;
            RENAME TABLE replaced TO replaced_old;
            CREATE TABLE replaced (id BIGINT PRIMARY KEY)
            """);
    cluster.execute("orders", "ALTER TABLE replaced_old ADD later INT DEFAULT 7");
    prune(0);
    prune(1);

    revert(id).requireSuccess();

    assertThat(readRows("replaced")).containsExactly("1|null|7", "3|null|7");
  }

  @Test
  void pruningDoesNotRepeatStatementThatTheRolloutHasNotRecorded() throws SQLException {
    createTable("blue");
    cluster.execute("orders", "CREATE TABLE green LIKE blue");
    String swap = "RENAME TABLE blue TO spare, green TO blue, spare TO green";
    String id = rollOut(swap, "--pause-after", "1");
    // As a driver does that dies before it stores its progress.
    saveChanges(List.of(resolveChange(id + ".0", swap, id)));
    // More changes than a history remembers the ids of.
    saveChanges(
        IntStream.range(0, 1_100)
            .mapToObj(index ->
                resolveChange("filler" + index, "CREATE TABLE f" + index + " LIKE blue", null))
            .toList());
    prune(1);

    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();

    assertThat(readRows("green")).containsExactly("1|10.00", "3|30.00");
  }

  @Test
  void queuedStatementDoesNotRunAfterItsClientDisconnects() throws Exception {
    createTable("kept");
    String id = rollOut("ALTER TABLE kept ADD note INT", "--pause-after", "1");
    try (Connection connection = cluster.connect("orders")) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> connection.createStatement().execute("DROP TABLE kept")));
      TestCluster.waitUntil(
          "the statement is queued",
          () -> listRollouts().getLast().summary().equals("DROP TABLE kept"));
      connection.abort(Runnable::run);
    }

    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    TestCluster.waitUntil(
        "no rollout needs a driver",
        () -> listRollouts().stream().noneMatch(rollout -> rollout.status().needsDriver()));

    assertThat(readRows("kept")).containsExactly("1|10.00|null", "3|30.00|null");
  }

  private static void assertRefused(String id, String... reasons) {
    for (String option : List.of("--wait", "--dry-run")) {
      CommandResult result = cluster.runCommand("rollout", "revert", id, option);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errors()).contains(reasons);
    }
  }

  private static void createTable(String name) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + name + " (id INT PRIMARY KEY, price DECIMAL(10,2))",
        "INSERT INTO " + name + " VALUES (1, 10)",
        "INSERT INTO " + name + " VALUES (3, 30)");
  }

  private static String rollOut(String script, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "rollout",
                "start",
                "--sql",
                script,
                "--duration",
                "0s",
                "--allow-breaking",
                "--wait"));
    arguments.addAll(List.of(options));
    return cluster.runCommand(arguments.toArray(String[]::new)).requireSuccess().strip();
  }

  private static CommandResult revert(String id) {
    return cluster.runCommand("rollout", "revert", id, "--wait");
  }

  private static List<Rollout> listRollouts() {
    return cluster.getRollouts().listRollouts();
  }

  private static List<String> readRows(String table) throws SQLException {
    return cluster.queryRows("orders", "SELECT * FROM " + table + " ORDER BY id");
  }

  private static ControlResponse.Tables describeTables(int shard, List<String> names) {
    return cluster
        .getControl()
        .callLeader(shard, new ControlRequest.DescribeTables(names), ControlResponse.Tables.class);
  }

  private static void prune(int shard) {
    String position = describeTables(shard, List.of()).position().toString();
    cluster.runCommand("prune", "--through", position).requireSuccess();
  }

  private static SchemaChange resolveChange(String changeId, String sql, String rolloutId) {
    DdlResolver resolver = DdlResolver.parse(sql, DdlRules.forCluster(2));
    return new SchemaChange(
        changeId,
        sql,
        rolloutId,
        resolver.resolve(describeTables(1, resolver.listTableNames()).tables(), Instant.EPOCH));
  }

  private static void saveChanges(List<SchemaChange> changes) {
    ControlRequest request = ControlRequest.ApplySchemaChanges.of(Long.MAX_VALUE, changes);
    assertThat(
            cluster
                .getControl()
                .callLeader(1, request, ControlResponse.ChangeOutcomes.class)
                .outcomes())
        .hasOnlyElementsOfType(ChangeOutcome.Saved.class);
  }
}
