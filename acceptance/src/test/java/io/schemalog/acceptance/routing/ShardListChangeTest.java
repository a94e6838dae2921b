package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ForeignPositionException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds a second MySQL shard to a running cluster, and retires it again. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class ShardListChangeTest {
  private static final String RULES =
      "{tables: [currency], reference: true}, {tables: ['*'], column: seller_id, function: modulo}";

  @TempDir private Path directory;
  private ChangingFleet mysql;
  private RoutedFleet fleet;

  @Test
  void routersAndReadersFollowAnAddedAndARetiredShard() throws Exception {
    try (ChangingFleet started =
        ChangingFleet.startMysql(
            directory,
            2,
            "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON orders.* TO schemalog",
            "CREATE TABLE sale (seller_id INT PRIMARY KEY)",
            "CREATE TABLE currency (code CHAR(3) PRIMARY KEY)")) {
      mysql = started;
      fleet = started.fleet();
      mysql.createCluster(1, RULES, 1, Settings.DEFAULTS);
      Path consumer = directory.resolve("consumer");
      Files.createDirectories(consumer.resolve("secrets"));
      for (String file : List.of("cluster.yaml", "secrets/stream.secret")) {
        Files.copy(mysql.getCluster().resolve(file), consumer.resolve(file));
      }
      fleet.runCommand("cluster", "up").requireSuccess();
      try (Connection client = mysql.connect(0, "orders");
          ChangeStreamReader live =
              ChangeStreamReader.open(
                  consumer, new ReaderOptions("live").from(StartPoint.EARLIEST))) {
        execute(
            client,
            "INSERT INTO sale VALUES (1), (2)",
            "INSERT INTO currency VALUES ('EUR')",
            "ALTER TABLE sale ADD note INT");
        assertThat(pollRows(live, 2)).containsExactly("0 +1", "0 +2");
        Checkpoint beforeAddition = live.getCheckpoint();

        addShard(client);
        assertThat(pollRows(live, 3)).containsExactlyInAnyOrder("0 -1", "1 +1", "1 +3");
        try (ChangeStreamReader resumed =
            ChangeStreamReader.open(
                consumer,
                new ReaderOptions("resumed").unnamed().resume(beforeAddition).untilNow(true))) {
          assertThat(pollRows(resumed, Integer.MAX_VALUE))
              .containsExactlyInAnyOrder("0 -1", "1 +1", "1 +3");
        }
        Checkpoint beforeRetirement = live.getCheckpoint();

        retireShard(client, live, consumer);
        for (Checkpoint outdated : List.of(beforeAddition, beforeRetirement)) {
          assertThatThrownBy(() ->
                  ChangeStreamReader.open(consumer, new ReaderOptions("late").resume(outdated)))
              .isInstanceOf(ForeignPositionException.class)
              .hasMessageContaining("shard 1", "retired");
        }
        assertThat(fleet.runCommand("history", "--shard=0").requireSuccess()).contains("ADD note");
      }
    }
  }

  private void addShard(Connection client) throws Exception {
    fleet
        .runCommand(
            "rollout",
            "start",
            "--sql=ALTER TABLE sale RENAME COLUMN note TO memo",
            "--keep-old-names",
            "--duration=0s",
            "--wait")
        .requireSuccess();
    assertRefused(
        mysql.applyFile(2, RULES), "sale.memo is also 'note' until 'rollout complete r2'");
    fleet.runCommand("rollout", "complete", "r2", "--allow-breaking", "--wait").requireSuccess();
    assertRefused(mysql.applyFile(2, RULES), "table 'sale' differs");
    assertThat(queryRows(client, "SELECT seller_id FROM sale ORDER BY 1"))
        .containsExactly("1", "2");
    fleet.executeOnShard(1, "ALTER TABLE sale ADD memo INT");
    assertRefused(
        mysql.applyFile(2, RULES),
        "seller_id = 1, which belong on shard 1",
        "'currency' is a reference table");

    mysql.applyFile(2, RULES, "--pause").requireSuccess();
    assertError(client, "SELECT * FROM sale WHERE seller_id = 1", 9001, "being changed");
    assertThat(queryRows(client, "SELECT seller_id FROM sale WHERE seller_id = 2"))
        .containsExactly("2");
    try (Connection target = mysql.connect(0, "orders:1")) {
      execute(
          target, "INSERT INTO sale (seller_id) VALUES (1)", "INSERT INTO currency VALUES ('EUR')");
    }
    fleet.executeOnShard(0, "DELETE FROM sale WHERE seller_id = 1");
    mysql.applyFile(2, RULES).requireSuccess();

    execute(client, "INSERT INTO sale (seller_id) VALUES (3)", "ALTER TABLE sale ADD price INT");
    assertThat(fleet.queryDirectly(1, "SELECT seller_id, price FROM sale"))
        .containsExactly("1|null", "3|null");
    assertThat(queryRows(client, "SELECT seller_id FROM sale ORDER BY 1"))
        .containsExactly("1", "2", "3");
    assertThat(fleet.runCommand("status").requireSuccess()).contains("shard1-c", "All 2 shards");
    assertRefused(
        fleet.runCommand("rollout", "revert", "r1", "--allow-breaking"), "shards have changed");
  }

  private void retireShard(Connection client, ChangeStreamReader live, Path consumer)
      throws Exception {
    assertRefused(mysql.applyFile(1, RULES), "--retire-shards");
    assertRefused(mysql.applyFile(1, RULES, "--retire-shards"), "shard 1: table 'sale' has rows");
    fleet.executeOnShard(1, "DELETE FROM sale");
    ReaderOptions batchOptions = new ReaderOptions("batch").unnamed().untilNow(true);
    Checkpoint afterLastEvent;
    try (ChangeStreamReader batch =
        ChangeStreamReader.open(consumer, batchOptions.from(StartPoint.EARLIEST))) {
      assertThat(pollRows(batch, Integer.MAX_VALUE)).contains("1 -1", "1 -3");
      afterLastEvent = batch.getCheckpoint();
    }
    LocalCluster nodes = fleet.getNodes();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<CommandResult> retirement =
          threads.submit(() -> mysql.applyFile(1, RULES, "--retire-shards"));
      List<String> rows = new ArrayList<>();
      while (!retirement.isDone() || live.getCheckpoint().shards().size() > 1) {
        live.poll(Duration.ofMillis(100)).forEach(event -> addRow(event, rows));
        if (retirement.isDone()) {
          retirement.get().requireSuccess();
        }
      }
      retirement.get().requireSuccess();
      assertThat(rows).containsExactly("1 -1", "1 -3");
    }
    waitUntil(() -> NodeName.serversOf(1).stream().noneMatch(nodes::isHosted));
    execute(client, "INSERT INTO sale (seller_id) VALUES (5)", "ALTER TABLE sale ADD tax INT");
    assertThat(pollRows(live, 1)).containsExactly("0 +5");
    try (ChangeStreamReader batch =
        ChangeStreamReader.open(consumer, batchOptions.resume(afterLastEvent))) {
      assertThat(pollRows(batch, Integer.MAX_VALUE)).containsExactly("0 +5");
    }
    assertThat(fleet.runCommand("status").requireSuccess()).doesNotContain("shard1");
  }

  private static void assertRefused(CommandResult result, String... expectedTexts) {
    assertThat(result.errors()).contains(expectedTexts);
    assertThat(result.exitStatus()).isPositive();
  }

  /**
   * Returns the shard, the sign and the key of the next {@code count} changes of sales, or of all
   * until the end.
   */
  private static List<String> pollRows(ChangeStreamReader reader, int count) throws Exception {
    List<String> rows = new ArrayList<>();
    waitUntil(() -> {
      reader.poll(Duration.ofMillis(100)).forEach(event -> addRow(event, rows));
      return rows.size() >= count || reader.isFinished();
    });
    return rows;
  }

  private static void addRow(ChangeEvent event, List<String> rows) {
    if (event instanceof ChangeEvent.RowChanged row && row.table().equals("sale")) {
      rows.add(
          row.position().shard()
              + (row.after() != null
                  ? " +" + row.after().getLong("seller_id")
                  : " -" + requireNonNull(row.before()).getLong("seller_id")));
    }
  }
}
