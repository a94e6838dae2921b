package io.schemalog.rollout.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.SimulatedCluster;
import io.schemalog.rollout.SimulatedShard;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.RolloutContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check of a rollout on two MySQL shards whose settings differ. */
final class RolloutSettingsTest {
  private static final String NOON = "2020-01-01T12:00";
  private static final ControlResponse.Settings DEFAULTS =
      new ControlResponse.Settings(
          "utf8mb4_0900_ai_ci",
          Map.of(
              "time_zone",
              "+00:00",
              "default_storage_engine",
              "InnoDB",
              "sql_generate_invisible_primary_key",
              "0",
              "explicit_defaults_for_timestamp",
              "1",
              "default_collation_for_utf8mb4",
              "utf8mb4_0900_ai_ci"),
          Map.of(NOON, 0));

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          default_storage_engine             | MyISAM             | (id INT KEY)               | (id INT KEY) ENGINE=InnoDB
          sql_generate_invisible_primary_key | 1                  | (id INT)                   | (id INT KEY)
          explicit_defaults_for_timestamp    | 0                  | (t TIMESTAMP)              | (t TIMESTAMP NULL)
          default_collation_for_utf8mb4      | utf8mb4_general_ci | (s TEXT CHARSET utf8mb4)   | (s TEXT COLLATE utf8mb4_bin)
          time_zone                          | +09:00             | (t TIMESTAMP DEFAULT '2020-01-01 12:00:00') | (t TIMESTAMP DEFAULT '2020-01-01 12:00:00+00:00')
          """)
  void statementMustNotDependOnADifferingVariable(
      String name, String value, String dependent, String explicit) {
    Map<String, String> variables = new HashMap<>(DEFAULTS.variables());
    variables.put(name, value);
    ControlResponse.Settings other =
        new ControlResponse.Settings(
            DEFAULTS.databaseCollation(),
            variables,
            Map.of(NOON, name.equals("time_zone") ? 9 * 3600 : 0));
    assertRefusesOnly(dependent, explicit, other, name + " is");
  }

  @Test
  void statementMustNotDependOnADifferingDatabaseCollation() {
    ControlResponse.Settings other =
        new ControlResponse.Settings(
            "latin1_swedish_ci", DEFAULTS.variables(), DEFAULTS.offsetSeconds());
    assertRefusesOnly(
        "(s TEXT)",
        "(s TEXT) CHARSET ascii",
        other,
        "the database's collation is utf8mb4_0900_ai_ci and latin1_swedish_ci");
  }

  private void assertRefusesOnly(
      String dependent, String explicit, ControlResponse.Settings other, String cause) {
    cluster.run(() -> {
      assertThatThrownBy(() -> checkCreation(dependent, other))
          .hasMessageContainingAll(
              "shards 0 and 1 would get different definitions of table red", cause);
      assertThat(checkCreation(explicit, other).agreement().splitTables()).isEmpty();
    });
  }

  private RolloutCheck checkCreation(String definition, ControlResponse.Settings secondSettings) {
    LeaderCaller caller =
        (shard, request) ->
            switch (request) {
              case ControlRequest.GetSettings _ -> shard == 0 ? DEFAULTS : secondSettings;
              case ControlRequest.ApplySchemaChanges _ ->
                  new ControlResponse.ChangeOutcomes(List.of());
              default -> cluster.shards.get(shard).handleRequest(request);
            };
    RolloutContext context =
        new RolloutContext(
            caller, _ -> Map.of(), _ -> null, cluster.client, 2, "orders", Placement.NONE);
    RolloutPlan plan =
        RolloutPlan.create(
            RolloutSpec.Origin.COMMAND,
            List.of(new RolloutSpec.Statement(0, "CREATE TABLE red " + definition)),
            List.of(Map.of()),
            List.of(),
            new RolloutPace(Duration.ZERO, null),
            0,
            false,
            false,
            context);
    ByteWriter stored = new ByteWriter();
    plan.spec().encode(stored);
    return RolloutCheck.run(
        context,
        RolloutPlan.parse(RolloutSpec.decode(new ByteReader(stored.toByteArray()), 3), context));
  }
}
