package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.ShardProgress.State;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life cycle of rollouts. */
final class RolloutTest extends RolloutFixture {
  private static final Duration NEVER_FINISHES = Duration.ofHours(3);

  @Test
  void canaryPausesAndResumeFinishes() throws Exception {
    cluster.execute("orders", "CREATE TABLE canary (id INT PRIMARY KEY)");
    String id =
        cluster
            .runCommand(
                "rollout",
                "start",
                "--sql",
                "ALTER TABLE canary ADD note TEXT",
                "--duration",
                "0s",
                "--pause-after",
                "1",
                "--wait")
            .requireSuccess()
            .strip();

    JsonNode shown =
        new ObjectMapper()
            .readTree(cluster.runCommand("rollout", "show", id, "--json").requireSuccess());
    assertThat(shown.get("status").asText()).isEqualTo("paused");
    assertThat(shown.findValuesAsText("state")).containsExactly("saved", "queued", "queued");
    assertThat(listColumns("canary")).containsExactly("id,note", "id", "id");
    assertThat(cluster.runCommand("schema", "diff").requireSuccess())
        .contains("canary", "shards 0:", "shards 1-2:", "note");
    assertThat(
            cluster
                .runCommand(
                    "schema",
                    "show",
                    "--table",
                    "canary",
                    "--at",
                    shown.get("shards").get(0).get("position").asText())
                .requireSuccess())
        .contains("`note` text");

    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    assertThat(listColumns("canary")).containsOnly("id,note");
  }

  @Test
  void failedShardStopsTheRolloutAndResumeAppliesNothingTwice() throws Exception {
    cluster.execute("orders", "CREATE TABLE resumed (id INT PRIMARY KEY, code INT)");
    insertOnShard(1, "INSERT INTO resumed VALUES (%d, NULL)");
    String id =
        cluster
            .startRollout(
                "ALTER TABLE resumed ADD extra INT; ALTER TABLE resumed MODIFY code INT NOT NULL",
                Duration.ofMillis(30),
                true)
            .id();

    Rollout failed = waitFor(id);
    assertThat(failed.status()).isEqualTo(RolloutStatus.FAILED);
    assertThat(failed.error()).hasMessageContaining("shard 1");
    assertThat(failed.shards())
        .extracting(ShardProgress::state)
        .containsExactly(State.SAVED, State.FAILED, State.QUEUED);
    assertThatThrownBy(() -> cluster.execute("orders", "ALTER TABLE resumed ADD other INT"))
        .hasMessageContaining(id);

    cluster.execute("orders:1", "UPDATE resumed SET code = 0");
    rollouts.sendCommand(new RouterRequest.ResumeRollout(id, null, null));
    assertThat(waitFor(id).status()).isEqualTo(RolloutStatus.DONE);
    assertThat(countVersions("resumed")).containsOnly(3);
  }

  @Test
  void secondRolloutOnATableWaitsWhileOthersRun() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE queued (id INT PRIMARY KEY, promo INT)",
        "CREATE TABLE unrelated (id INT PRIMARY KEY)");
    String drop = startCanary("ALTER TABLE queued DROP promo");
    String add =
        cluster.startRollout("ALTER TABLE queued ADD promo TEXT", Duration.ZERO, false).id();

    assertThat(
            waitFor(
                    cluster
                        .startRollout("ALTER TABLE unrelated ADD a INT", Duration.ZERO, false)
                        .id())
                .status())
        .isEqualTo(RolloutStatus.DONE);
    assertThat(rollouts.getRollout(add).status()).isEqualTo(RolloutStatus.QUEUED);
    assertThat(listColumns("queued")).containsExactly("id", "id,promo", "id,promo");

    rollouts.sendCommand(new RouterRequest.ResumeRollout(drop, null, null));
    assertThat(waitFor(add).status()).isEqualTo(RolloutStatus.DONE);
    assertThat(countVersions("queued")).containsOnly(3);
  }

  @Test
  void checkRefusesBreakingAndUnresolvableChangesBeforeAnyShardChanges() throws Exception {
    cluster.execute("orders", "CREATE TABLE checked (id INT PRIMARY KEY, a INT)");
    cluster.execute("orders:2", "ALTER TABLE checked ADD b INT");

    assertThatThrownBy(
            () -> cluster.startRollout("ALTER TABLE checked DROP a", Duration.ZERO, false))
        .hasMessageContaining("--allow-breaking")
        .hasMessageContaining("checked");
    assertThatThrownBy(
            () -> cluster.startRollout("ALTER TABLE checked ADD b INT", Duration.ZERO, false))
        .hasMessageContaining("shard 2")
        .hasMessageContaining("Duplicate column");
    assertThat(
            cluster
                .runCommand(
                    "rollout", "start", "--sql", "ALTER TABLE checked ADD c INT", "--dry-run")
                .requireSuccess())
        .contains("nothing was changed");
    assertThat(listColumns("checked")).containsExactly("id,a", "id,a", "id,a,b");
    cluster.execute("orders", "DROP TABLE checked");
  }

  @Test
  void statementThatOneShardsRowViolatesChangesNoShard() throws Exception {
    cluster.execute("orders", "CREATE TABLE narrow (id INT PRIMARY KEY, amount INT)");
    insertOnShard(2, "INSERT INTO narrow VALUES (%d, 1000)");

    assertThatThrownBy(() -> cluster.execute("orders", "ALTER TABLE narrow MODIFY amount TINYINT"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(1264));
    assertThat(countVersions("narrow")).containsOnly(1);
    cluster.execute("orders", "ALTER TABLE narrow MODIFY amount BIGINT");
  }

  @Test
  void statementsAfterAFailingOneAreNotApplied() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE stops (id INT PRIMARY KEY, a INT)",
        "CREATE TABLE survives (id INT PRIMARY KEY)");
    insertOnShard(0, "INSERT INTO stops VALUES (%d, NULL)");
    String id =
        cluster
            .startRollout(
                "ALTER TABLE stops MODIFY a INT NOT NULL;\nDROP TABLE survives",
                Duration.ofMillis(30),
                true)
            .id();

    assertThat(waitFor(id).error()).hasMessageContaining("line 1");
    assertThat(listColumns("survives")).containsOnly("id");
    assertThat(
            rollouts
                .sendCommand(new RouterRequest.CancelRollout(id))
                .rollouts()
                .getFirst()
                .status())
        .isEqualTo(RolloutStatus.CANCELLED);
  }

  @Test
  void concurrentStatementsFromTwoRoutersRunOnceAndInOneOrder() throws Exception {
    cluster.execute("orders", "CREATE TABLE contended (id INT PRIMARY KEY)");
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int router = index % 2;
      String sql = "ALTER TABLE contended ADD column" + index + " INT";
      clients.add(() -> {
        try (Connection connection = cluster.connect(router, "orders");
            Statement statement = connection.createStatement()) {
          return statement.execute(sql);
        }
      });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(clients).forEach(Futures::await);
    }

    assertThat(Set.copyOf(listColumns("contended"))).hasSize(1);
    assertThat(countVersions("contended")).containsOnly(1 + clients.size());
  }

  @Test
  void cleanupKeepsAnOldRolloutThatFinishedRecently() throws Exception {
    cluster.execute("orders", "CREATE TABLE retained (id INT PRIMARY KEY)");
    String oldest =
        waitFor(cluster.startRollout("ALTER TABLE retained ADD a INT", Duration.ZERO, false).id())
            .id();
    String canary = startCanary("ALTER TABLE retained ADD b INT");
    String noOp = "DROP TABLE IF EXISTS absent";
    cluster.execute("orders", Collections.nCopies(200, noOp).toArray(String[]::new));
    rollouts.sendCommand(new RouterRequest.ResumeRollout(canary, null, null));
    waitFor(canary);
    cluster.execute("orders", Collections.nCopies(40, noOp).toArray(String[]::new));

    TestCluster.waitUntil(
        oldest + " is deleted",
        () -> rollouts.listRollouts().stream().noneMatch(rollout -> rollout.id().equals(oldest)));
    assertThat(rollouts.getRollout(canary).status()).isEqualTo(RolloutStatus.DONE);
  }

  @Test
  void cancelFencesTheShardsAgainstAnEarlierDriver() throws Exception {
    cluster.execute("orders", "CREATE TABLE fenced (id INT PRIMARY KEY)");
    Rollout started = cluster.startRollout("ALTER TABLE fenced ADD a INT", NEVER_FINISHES, false);
    waitUntilFirstShardSaved(started.id());

    assertThat(
            rollouts
                .sendCommand(new RouterRequest.PauseRollout(started.id()))
                .rollouts()
                .getFirst()
                .status())
        .isEqualTo(RolloutStatus.PAUSED);
    rollouts.sendCommand(new RouterRequest.CancelRollout(started.id()));

    String sql = "ALTER TABLE fenced ADD a INT";
    Map<String, TableVersion> tables =
        cluster
            .getControl()
            .callLeader(
                1,
                new ControlRequest.DescribeTables(List.of("fenced")),
                ControlResponse.Tables.class)
            .tables();
    SchemaChange late =
        new SchemaChange(
            started.id() + ".0",
            sql,
            started.id(),
            DdlResolver.parse(sql, DdlRules.forCluster(SHARD_COUNT))
                .resolve(tables, Instant.EPOCH));
    assertThat(
            cluster
                .getControl()
                .callLeader(
                    1,
                    ControlRequest.ApplySchemaChanges.of(started.epoch(), List.of(late)),
                    ControlResponse.ChangeOutcomes.class)
                .outcomes())
        .singleElement()
        .isInstanceOf(ChangeOutcome.Fenced.class);
    assertThat(listColumns("fenced")).containsExactly("id,a", "id", "id");
  }

  @Test
  void survivesTheLossOfItsRouterAndOfTheRecordShardsPrimary() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE blue (id INT PRIMARY KEY, b INT)",
        "CREATE TABLE green (id INT PRIMARY KEY, g INT)");
    Rollout started =
        cluster.startRollout(
            "RENAME TABLE blue TO hold, green TO blue, hold TO green", Duration.ofSeconds(9), true);
    waitUntilFirstShardSaved(started.id());
    NodeName driver = NodeName.parse(started.driver());
    NodeName primary = cluster.findPrimary(0);
    cluster.getNodes().kill(driver);
    cluster.getNodes().kill(primary);

    Rollout finished = waitFor(started.id());
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
    assertThat(finished.status()).isEqualTo(RolloutStatus.DONE);
    assertThat(finished.driver()).isNotEqualTo(started.driver());
    assertThat(listColumns("blue")).containsOnly("id,g");
    assertThat(countVersions("blue")).containsOnly(2);
  }

  @Test
  void oneRolloutChangesManyTables(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("many.sql");
    Files.writeString(
        file,
        "\uFEFF-- many tables\r\nSET NAMES utf8mb4;\r\n"
            + IntStream.range(0, 600)
                .mapToObj("CREATE TABLE many%d (id INT PRIMARY KEY);\r\n"::formatted)
                .collect(Collectors.joining()));

    CommandResult result =
        cluster.runCommand(
            "rollout", "start", "--file", file.toString(), "--duration", "0s", "--wait");
    result.requireSuccess();
    assertThat(result.errors()).contains("not run: 1 SET");
    assertThat(cluster.queryRows("orders:2", "SHOW TABLES LIKE 'many%'")).hasSize(600);
  }
}
