package io.schemalog.router.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.rollout.RolloutContent;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drift on the only shard that a paused rollout has reached. */
final class StageDifferencesTest {
  private static final Collation COLLATION = new Collation("utf8mb4_bin");
  private static final String TABLES_SQL =
      "CREATE TABLE a (id INT PRIMARY KEY, fee INT); CREATE TABLE b (id INT PRIMARY KEY, fee TEXT)";
  private static final Rollout ROLLOUT =
      new Rollout("r1", "", RolloutStatus.PAUSED, true, "", 1, List.of(), null);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c | MODIFY fee BIGINT | RENAME TABLE a TO c
          c | ADD other INT     | ALTER TABLE a ADD note TEXT, RENAME TO c
          b | ADD KEY (fee)     | RENAME TABLE a TO c, b TO a, c TO b
          c | DROP fee          | CREATE TABLE c LIKE a; ALTER TABLE a DROP fee
          c | MODIFY fee INT    | CREATE TABLE c (id INT PRIMARY KEY, fee TEXT DEFAULT ('none'))
          a | MODIFY fee INT    | DROP TABLE a; CREATE TABLE a (id INT PRIMARY KEY, fee BIGINT); ALTER TABLE a ADD n INT
          """)
  void reportsACreatedOrRenamedTableOnlyIfItHasDrifted(String table, String drift, String script) {
    for (DdlRules rules :
        List.of(DdlRules.forMysql(COLLATION), DdlRules.forCluster(2, COLLATION))) {
      assertThat(findTables(script, script, rules)).isEmpty();
      assertThat(findTables(script, script + "; ALTER TABLE " + table + " " + drift, rules))
          .containsExactly(table);
    }
  }

  /** With lower_case_table_names, MySQL executes a statement that the replay cannot resolve. */
  @Test
  void omitsTheTablesThatDependOnAnUnresolvedStatement() {
    for (String script :
        List.of(
            "ALTER TABLE %s MODIFY fee BIGINT; CREATE TABLE c LIKE a",
            "DROP TABLE IF EXISTS %s; CREATE TABLE IF NOT EXISTS a (id INT PRIMARY KEY)")) {
      assertThat(findTables(script.formatted("A"), script.formatted("a"), DdlRules.OFFLINE))
          .isEmpty();
    }
  }

  private static List<String> findTables(String script, String executedSql, DdlRules rules) {
    Catalog unreached = createCatalog(TABLES_SQL, rules);
    Catalog saved = createCatalog(TABLES_SQL + "; " + executedSql, rules);
    return new StageDifferences(
            _ -> new RolloutContent(List.of(script.split("; ")), List.of(), null, COLLATION))
        .findAlteredTables(ROLLOUT, unreached.findDifferences(saved), unreached, saved);
  }

  private static Catalog createCatalog(String script, DdlRules rules) {
    InMemorySchema schema = new InMemorySchema(Map.of());
    for (String sql : script.split("; ", -1)) {
      schema.applyChanges(DdlResolver.parse(sql, rules).resolve(schema.getTables(), Instant.EPOCH));
    }
    Catalog catalog = Catalog.EMPTY;
    for (Map.Entry<String, TableVersion> table : schema.getTables().entrySet()) {
      catalog = catalog.with(table.getKey(), table.getValue().definition());
    }
    return catalog;
  }
}
