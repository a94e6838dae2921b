package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The resolver alone, with tables that have no rows. It checks the revert of every statement. */
final class ResolverTarget implements DdlTarget {
  private static final DdlRules RULES = DdlRules.forCluster(1);

  private SchemaHistory history = SchemaHistory.empty(0);

  @Override
  public void execute(String sql) throws SQLException {
    try {
      applyStatement(sql);
    } catch (SqlException failure) {
      SqlError error = failure.error();
      throw new SQLException(failure.getMessage(), error.sqlState(), error.number(), failure);
    }
  }

  @Override
  public Map<String, TableState> readTables() {
    Map<String, TableState> tables = new TreeMap<>();
    getTables(history)
        .forEach((name, version) ->
            tables.put(
                name,
                new TableState(
                    CreateTableText.format(name, version.definition()),
                    ColumnDescription.describeColumns(version.definition()),
                    List.of())));
    return tables;
  }

  private void applyStatement(String sql) {
    Map<String, TableVersion> before = getTables(history);
    long index = history.knownIndex();
    String id = "r" + index;
    List<TableChange> changes = DdlResolver.parse(sql, RULES).resolve(before, Instant.EPOCH);
    history = applyChange(history, new SchemaChange(id + ".0", sql, id, changes));
    Revert revert =
        Revert.plan(
            id,
            List.copyOf(history.getChangesAfter(index)),
            getTables(history),
            RULES,
            Instant.EPOCH);
    if (!revert.conflicts().isEmpty()) {
      assertThat(revert.conflicts())
          .as(sql)
          .allMatch(text -> text.contains("adding AUTO_INCREMENT"));
      return;
    }
    SchemaHistory reverted = history;
    InMemorySchema revertedBySql = new InMemorySchema(getTables(history));
    for (Revert.Change change : revert.changes()) {
      reverted = applyChange(reverted, change.toSchemaChange("revert"));
      for (String statement : change.statements()) {
        revertedBySql.applyChanges(
            DdlResolver.parse(statement, RULES).resolve(revertedBySql.getTables(), Instant.EPOCH));
      }
    }
    for (Map<String, TableVersion> tables :
        List.of(getTables(reverted), revertedBySql.getTables())) {
      assertThat(listLines(tables))
          .as("%s reverted by %s", sql, revert)
          .containsExactlyInAnyOrderEntriesOf(listLines(before));
    }
  }

  private static SchemaHistory applyChange(SchemaHistory history, SchemaChange change) {
    return history.apply(change, new LogPosition(0, 1, history.knownIndex() + 1));
  }

  private static Map<String, TableVersion> getTables(SchemaHistory history) {
    return history.getVersionsAt(history.knownIndex());
  }

  /** A revert's SQL restores the order of columns, but appends the indexes that it adds again. */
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
