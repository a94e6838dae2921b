package io.schemalog.sql.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.parser.SqlDialect;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** DDL on the sharding column either keeps each row's shard, or makes the table unroutable. */
final class RoutingPlanTest {
  private static final ShardFunction MODULO = new ShardFunction.Modulo();

  private final InMemorySchema schema = new InMemorySchema(Map.of());

  @Test
  void ruleFollowsItsColumnThroughARename() {
    apply("CREATE TABLE t (k INT, v INT)", "ALTER TABLE t CHANGE k seller BIGINT");
    assertThat(route(MODULO, "seller = 7")).isEqualTo(new Destination.OneShard(7));
  }

  @Test
  void anotherColumnDoesNotInheritTheRuleWithTheName() {
    apply(
        "CREATE TABLE t (k INT, v INT)",
        "ALTER TABLE t RENAME COLUMN k TO v, RENAME COLUMN v TO k");
    assertThatThrownBy(() -> route(MODULO, "k = 7")).hasMessageContaining("have all had that name");
    apply("ALTER TABLE t DROP v");
    assertThatThrownBy(() -> route(MODULO, "k = 7")).hasMessageContaining("first named 'v'");
  }

  @Test
  void hashIsRefusedUnderAnotherTypeThanItsRuleStates() {
    ShardFunction textHash = new ShardFunction.Hash(Collation.SERVER_DEFAULT);
    apply("CREATE TABLE t (k INT)", "ALTER TABLE t MODIFY k VARCHAR(9)");
    assertThatThrownBy(() -> route(new ShardFunction.Hash(null), "k = '7'"))
        .hasMessageContaining("VARCHAR in utf8mb4_0900_ai_ci");
    assertThat(route(textHash, "k = 'Pear'"))
        .isInstanceOf(Destination.OneShard.class)
        .isEqualTo(route(textHash, "k = 'pear'"));
    assertThat(route(textHash, "k = 7")).isInstanceOf(Destination.ManyShards.class);
    apply("ALTER TABLE t MODIFY k VARCHAR(9) COLLATE utf8mb4_bin");
    assertThatThrownBy(() -> route(textHash, "k = 'pear'")).hasMessageContaining("utf8mb4_bin");
  }

  private void apply(String... statements) {
    for (String ddl : statements) {
      schema.applyChanges(
          DdlResolver.parse(ddl, DdlRules.OFFLINE).resolve(schema.getTables(), Instant.EPOCH));
    }
  }

  private Destination route(ShardFunction function, String condition) {
    Placement placement =
        new Placement(
            List.of(new Placement.Entry(List.of("*"), new PlacementRule.ByColumn("k", function))),
            256);
    return RoutingPlan.create(
            DmlParser.parse("SELECT * FROM t WHERE " + condition, SqlDialect.DEFAULT, false),
            "orders",
            placement,
            name -> schema.getTables().get(name).definition())
        .findDestination(new Object[0]);
  }
}
