package io.schemalog.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.Route;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pairs of the definitions that shards and routers can have during a rename with aliases. */
class AliasStagesTest {
  private static final DdlRules RULES = DdlRules.forCluster(2);
  private static final String RENAME =
      "ALTER TABLE t RENAME COLUMN id TO t_id, RENAME COLUMN a TO b";

  private final QueryParser parser = new QueryParser(new PlanCache(), InstantSource.system());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagesThatCoexistHaveNoConflictAndSurviveEncoding(boolean isLegacy) {
    List<TableDefinition> stages = listStages(isLegacy);

    // A revert leads from the third stage straight to the first.
    for (int[] pair : new int[][] {{0, 1}, {1, 2}, {2, 3}, {0, 2}}) {
      TableDefinition earlier = stages.get(pair[0]);
      TableDefinition later = stages.get(pair[1]);
      assertThat(ColumnCorrespondence.between(earlier, later).getConflicts()).isEmpty();
      assertThat(ColumnCorrespondence.between(later, earlier).getConflicts()).isEmpty();
      assertThat(ColumnCorrespondence.between(earlier, later).findFirstDifferentOrdinal())
          .isEqualTo(-1);
    }
    assertThat(ColumnCorrespondence.between(stages.get(0), stages.get(3)).getConflicts())
        .isNotEmpty();
    for (TableDefinition stage : stages) {
      ByteWriter writer = new ByteWriter();
      stage.encode(writer);
      assertThat(TableDefinition.decode(new ByteReader(writer.toByteArray()))).isEqualTo(stage);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t (%s) VALUES (3)", "DELETE FROM t WHERE %s = 3"})
  void routeHoldsOnlyWhereTheStatementsNameIsTheShardingColumn(String template) {
    List<TableDefinition> stages = listStages(false);
    Query oldName = parseQuery(template.formatted("id"));
    Query newName = parseQuery(template.formatted("t_id"));

    assertThat(stages.subList(0, 3))
        .allMatch(stage ->
            oldName.routesAlike(stages.get(1), stage)
                && oldName.route(stage, 2).equals(new Route.OneShard(1)));
    assertThat(stages.subList(1, 4))
        .allMatch(stage ->
            newName.routesAlike(stages.get(2), stage)
                && newName.route(stage, 2).equals(new Route.OneShard(1)));
    assertThat(newName.routesAlike(stages.get(0), stages.get(1))).isFalse();
    assertThat(oldName.routesAlike(stages.get(3), stages.get(2))).isFalse();
  }

  private Query parseQuery(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    return parser.parse(text, 0, text.length);
  }

  /** Returns the original table, and the table after the aliases, the rename and the completion. */
  private static List<TableDefinition> listStages(boolean isLegacy) {
    InMemorySchema created = new InMemorySchema(Map.of());
    created.applyChanges(
        DdlResolver.parse("CREATE TABLE t (id INT PRIMARY KEY, a INT)", RULES)
            .resolve(Map.of(), Instant.EPOCH));
    TableVersion version = created.getTables().get("t");
    TableDefinition original =
        version
            .definition()
            .withColumns(
                version.definition().columns().stream()
                    .map(column ->
                        isLegacy
                            ? column.withLineage(ColumnLineage.ofLegacyColumn(column.id()))
                            : column)
                    .toList());
    InMemorySchema schema =
        new InMemorySchema(
            Map.of(
                "t",
                new TableVersion(
                    version.tableId(), version.position(), version.nextColumnId(), original)));
    DdlResolver rename = DdlResolver.parse(RENAME, RULES);
    List<TableDefinition> stages = new ArrayList<>(List.of(original));
    for (ChangeResolver change :
        List.of(
            new AliasChange("t", rename.listColumnRenames(), false, "r1"),
            rename,
            new AliasChange("t", rename.listColumnRenames(), true, "r2"))) {
      schema.applyChanges(change.resolve(schema.getTables(), Instant.EPOCH));
      stages.add(schema.getTables().get("t").definition());
    }
    return stages;
  }
}
