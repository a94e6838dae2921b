package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drift on the only shard that a paused rollout has reached, and on the others. */
final class ShardStepTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          red   | ALTER TABLE red MODIFY b BIGINT  | ~ column `b` | RENAME TABLE blue TO red
          red   | ALTER TABLE red ADD d INT        | + column `d` | ALTER TABLE blue ADD note TEXT, RENAME TO red
          green | ALTER TABLE green ADD KEY k (id) | + KEY `k`    | RENAME TABLE blue TO red, green TO blue, red TO green
          red   | ALTER TABLE red DROP b           | - column `b` | CREATE TABLE red LIKE blue; ALTER TABLE blue DROP b
          red   | DROP TABLE red                   | - table      | CREATE TABLE red (id INT PRIMARY KEY)
          blue  | CREATE TABLE blue LIKE green     | + table      | DROP TABLE blue
          blue  | ALTER TABLE blue MODIFY n TEXT   | ~ column `n` | DROP TABLE blue; CREATE TABLE blue (id INT PRIMARY KEY); ALTER TABLE blue ADD n INT
          """)
  void savedShardDiffersFromItsStepOnlyAfterOtherDdl(
      String table, String drift, String expected, String script) {
    cluster.run(() -> {
      ShardStep step = startCanary(script);
      assertThat(step.describeLaterChanges(table, findDefinition(0, table))).isEmpty();
      assertThat(step.describeUnreached(table, findDefinition(1, table))).isEmpty();

      cluster.shards.getFirst().execute(drift);
      assertThat(step.describeLaterChanges(table, findDefinition(0, table)))
          .singleElement()
          .asString()
          .startsWith(expected);
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE blue ADD c INT", "RENAME TABLE blue TO red"})
  void unreachedShardIsComparedWithTheDefinitionBeforeTheStep(String script) {
    cluster.run(() -> {
      ShardStep step = startCanary(script);
      cluster.shards.get(1).execute("ALTER TABLE blue MODIFY b BIGINT");

      assertThat(step.describeUnreached("blue", findDefinition(1, "blue")))
          .singleElement()
          .asString()
          .startsWith("~ column `b`");
    });
  }

  private ShardStep startCanary(String script) {
    SimulatedCluster.Router router = cluster.startRouter();
    router
        .commands()
        .start(new RouterRequest.StartRollout(script, Duration.ZERO, 1, true, false, false));
    cluster.waitUntilStopped("r1");
    ControlResponse response =
        cluster.shards.getFirst().handleRequest(new ControlRequest.GetRolloutChanges("r1"));
    return new ShardStep(
        0,
        ((ControlResponse.RolloutChanges) response).changes(),
        router.store().findAgreement("r1").orElseThrow());
  }

  private @Nullable TableDefinition findDefinition(int shard, String table) {
    ControlResponse response =
        cluster.shards.get(shard).handleRequest(new ControlRequest.DescribeTables(List.of(table)));
    TableVersion version = ((ControlResponse.Tables) response).tables().get(table);
    return version == null ? null : version.definition();
  }
}
