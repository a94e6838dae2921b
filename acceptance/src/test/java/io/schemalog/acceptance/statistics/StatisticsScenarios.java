package io.schemalog.acceptance.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Statement statistics and the automatic pause, as they are on either backend. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class StatisticsScenarios {
  /** A scan that takes far longer than a lookup, also on a busy machine. */
  record Scan(int rowCount, String condition) {}

  abstract Scan getScan();

  /** Returns a seller of each shard, in the order of the shards. */
  abstract long[] listSellers();

  /** {@code router} is taken modulo the number of routers. */
  abstract Connection connect(int router, String... options) throws SQLException;

  abstract CommandResult runCommand(String... arguments);

  /** Kills the primary of shard 0, and returns once another serves. */
  abstract void failOverFirstShard() throws Exception;

  @Test
  void renamePausesAtFirstShardAndResumeAcceptsTheEvidence() throws Exception {
    createTable("invoice");
    try (SkewedLoad load =
        startLoad(
            "SELECT note FROM invoice WHERE seller_id = %d AND id = 1 AND note <> 'secret'",
            "UPDATE invoice SET code = code + 1 WHERE seller_id = %d AND id = 1")) {
      CommandResult start = startRollout("ALTER TABLE invoice RENAME COLUMN note TO memo");
      String id = start.output().strip();
      assertThat(start.exitStatus()).as(start.errors()).isEqualTo(1);
      assertPausedAtFirstShard(id);
      assertThat(runCommand("rollout", "show", id).requireSuccess())
          .contains(
              "it paused itself",
              "got error 1054 (unknown column) on shard 0, against 0 of",
              "SELECT note FROM invoice WHERE seller_id = ? AND id = ? AND note <> ?",
              "rollout revert " + id)
          .doesNotContain("secret");

      runCommand("rollout", "resume", id, "--duration", "3s", "--wait").requireSuccess();
      assertThat(readJson("rollout", "show", id).get("status").asText()).isEqualTo("done");
      assertThat(load.errorNumbers).contains(1054);
    }
  }

  @Test
  void droppedColumnOfAReadOfAllShardsPausesUnlessOptedOutOrSentAsDdl() throws Exception {
    createTable("payout");
    try (SkewedLoad load =
        startLoad("SELECT COUNT(note) FROM payout", "SELECT COUNT(code) FROM payout")) {
      String id = startRollout("ALTER TABLE payout DROP note").output().strip();
      assertPausedAtFirstShard(id);
      runCommand("rollout", "cancel", id).requireSuccess();

      startRollout("ALTER TABLE payout DROP code", "--no-auto-pause").requireSuccess();
      execute("DROP TABLE payout");
      load.waitForExecutions(2);
      assertThat(load.errorNumbers).contains(1054, 1146);
    }
  }

  @Test
  void droppedIndexPausesAtFirstShard() throws Exception {
    createTable("parcel");
    for (int firstId = 2; firstId < getScan().rowCount(); firstId += 10_000) {
      execute(
          IntStream.range(firstId, Math.min(firstId + 10_000, getScan().rowCount()))
              .mapToObj(id -> "(%d, %d, %d, '')".formatted(listSellers()[0], id, id))
              .collect(Collectors.joining(",", "INSERT INTO parcel VALUES ", "")));
    }
    try (SkewedLoad load =
        startLoad(
            "SELECT id, note FROM parcel WHERE " + getScan().condition(),
            "SELECT note FROM parcel WHERE seller_id = %d AND id = 1")) {
      String id = startRollout("ALTER TABLE parcel DROP INDEX by_code").output().strip();
      assertThat(assertPausedAtFirstShard(id))
          .contains("the median latency is", "on shard 0", "SELECT id, note FROM parcel");
      assertThat(load.errorNumbers).isEmpty();
    }
  }

  @Test
  void harmlessRolloutFinishesUnderSkewedLoadAndAFailover() throws Exception {
    createTable("refund");
    try (SkewedLoad _ =
        startLoad(
            "SELECT note FROM refund WHERE seller_id = %d AND id = 1",
            "SELECT COUNT(*) FROM refund WHERE code > 0",
            "UPDATE refund SET code = code + 1 WHERE seller_id = %d AND id = 1",
            "INSERT INTO refund (seller_id, id) VALUES (%d, 1)")) {
      String id =
          runCommand("rollout", "start", "--sql=ALTER TABLE refund ADD x INT", "--duration=10s")
              .requireSuccess()
              .strip();
      failOverFirstShard();
      TestCluster.waitUntil(
          "the rollout has stopped",
          () -> !readJson("rollout", "show", id).get("status").asText().equals("running"));
      JsonNode rollout = readJson("rollout", "show", id);
      assertThat(rollout.get("status").asText()).as(rollout.toString()).isEqualTo("done");
    }
  }

  @Test
  void commandSumsShapesOverRoutersWithoutLiterals() throws Exception {
    createTable("ledger");
    long seller = listSellers()[1];
    for (int router = 0; router < 2; router++) {
      try (Connection connection = connect(router, "useServerPrepStmts=true");
          Statement text = connection.createStatement();
          PreparedStatement prepared =
              connection.prepareStatement("SELECT note FROM ledger WHERE seller_id = ?")) {
        prepared.setLong(1, seller);
        prepared.execute();
        text.execute("/* secret */ SELECT note FROM ledger WHERE seller_id = " + seller);
        for (String failing :
            List.of(
                "INSERT INTO ledger VALUES (" + seller + ", 1, 0, 'secret')",
                "SELECT id FROM ledger WHERE note = 'it's secret'")) {
          assertThatThrownBy(() -> text.execute(failing)).isInstanceOf(SQLException.class);
        }
      }
    }

    JsonNode report = readJson("statements", "--table=ledger", "--sort=errors");
    assertThat(report.get("statements").valueStream())
        .anySatisfy(shape -> {
          assertThat(shape.get("statement").asText())
              .isEqualTo("SELECT note FROM ledger WHERE seller_id = ?");
          assertThat(shape.get("count").asInt()).isEqualTo(4);
          assertThat(shape.get("p99_millis").asDouble()).isPositive();
        });
    assertThat(report.at("/tables/0/count").asInt()).isEqualTo(listSellers().length + 6);
    assertThat(report.at("/tables/0/error_count").asInt()).isEqualTo(2);
    assertThat(report.at("/errors/0").toString())
        .contains("\"number\":1062", "\"count\":2", "\"shards\":[1]", "INSERT INTO ledger");
    JsonNode busiest = readJson("statements", "--table=ledger", "--sort=count", "--limit=1");
    assertThat(busiest.get("statements").findValuesAsText("count"))
        .containsExactly(Integer.toString(listSellers().length + 2));
    assertThat(runCommand("statements", "--limit=1000").requireSuccess())
        .contains("1064 (syntax error)", "INSERT INTO ledger VALUES (...)")
        .doesNotContain("secret");
  }

  void createTable(String name) throws SQLException {
    execute(
        "CREATE TABLE %s (seller_id BIGINT, id INT, code INT, note VARCHAR(20), PRIMARY KEY (seller_id, id), KEY by_code (code))"
            .formatted(name));
    execute(
        LongStream.of(listSellers())
            .mapToObj(seller -> "INSERT INTO %s VALUES (%d, 1, 0, '')".formatted(name, seller))
            .toArray(String[]::new));
  }

  void execute(String... statements) throws SQLException {
    try (Connection connection = connect(0);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  JsonNode readJson(String... arguments) throws Exception {
    return new ObjectMapper()
        .readTree(runCommand(concatenate(arguments, "--json")).requireSuccess());
  }

  SkewedLoad startLoad(String... templates) {
    // Commands go to the first router, so the driver must ask another for the statistics.
    return new SkewedLoad(() -> connect(1), listSellers(), templates);
  }

  /** Its pace alone would leave no time to observe a shard. */
  CommandResult startRollout(String sql, String... options) {
    return runCommand(
        concatenate(
            new String[] {
              "rollout", "start", "--sql=" + sql, "--duration=1s", "--allow-breaking", "--wait"
            },
            options));
  }

  /** Returns the evidence. */
  String assertPausedAtFirstShard(String id) throws Exception {
    JsonNode rollout = readJson("rollout", "show", id);
    assertThat(rollout.get("status").asText()).as(rollout.toString()).isEqualTo("paused");
    assertThat(rollout.get("is_paused_for_harm").asBoolean()).isTrue();
    assertThat(rollout.get("shards").valueStream().map(shard -> shard.get("state").asText()))
        .as(rollout.toString())
        .containsOnlyOnce("saved");
    return rollout.get("error").asText();
  }

  private static String[] concatenate(String[] first, String... rest) {
    return Stream.concat(Stream.of(first), Stream.of(rest)).toArray(String[]::new);
  }
}
