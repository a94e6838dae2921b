package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.Revert;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The resolver alone, with tables that have no rows. It checks the revert of every statement. */
final class ResolverTarget implements DdlTarget {
  private static final DdlRules RULES = DdlRules.forCluster(1);

  private final InMemorySchema schema = new InMemorySchema(Map.of());

  @Override
  public void execute(String sql) throws SQLException {
    try {
      applyStatement(schema, sql);
    } catch (SqlException failure) {
      SqlError error = failure.error();
      throw new SQLException(failure.getMessage(), error.sqlState(), error.number(), failure);
    }
  }

  @Override
  public Map<String, TableState> readTables() {
    Map<String, TableState> tables = new TreeMap<>();
    schema
        .getTables()
        .forEach((name, version) ->
            tables.put(
                name,
                new TableState(
                    CreateTableText.format(name, version.definition()),
                    ColumnDescription.describeColumns(version.definition()),
                    List.of())));
    return tables;
  }

  private static void applyStatement(InMemorySchema schema, String sql) {
    Map<String, TableVersion> before = Map.copyOf(schema.getTables());
    List<TableChange> changes = DdlResolver.parse(sql, RULES).resolve(before, Instant.EPOCH);
    schema.applyChanges(changes);
    InMemorySchema reverted = new InMemorySchema(schema.getTables());
    List<String> statements = Revert.of(before, changes).statements();
    try {
      for (String statement : statements) {
        reverted.applyChanges(
            DdlResolver.parse(statement, RULES).resolve(reverted.getTables(), Instant.EPOCH));
      }
    } catch (SqlException failure) {
      assertThat(failure)
          .as("%s reverted by %s", sql, statements)
          .hasMessageContaining("adding AUTO_INCREMENT");
      return;
    }
    assertThat(listLines(reverted.getTables()))
        .as("%s reverted by %s", sql, statements)
        .containsExactlyInAnyOrderEntriesOf(listLines(before));
  }

  /** A revert restores the order of columns, but appends the indexes that it adds again. */
  private static Map<String, List<String>> listLines(Map<String, TableVersion> tables) {
    Map<String, List<String>> lines = new TreeMap<>();
    tables.forEach((name, version) ->
        lines.put(
            name,
            CreateTableText.format(name, version.definition())
                .lines()
                .map(line -> line.replaceFirst(",$", ""))
                .sorted(Comparator.comparing(line -> line.contains("KEY ") ? line : ""))
                .toList()));
    return lines;
  }
}
