package io.schemalog.binlog.change;

import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@link StatementTexts} of {@code change}, from which a revert restores its tables. */
public record TextRecorder(ShownTexts shown, SchemaChange change) {
  /** Returns null if the change leaves every column and index as it is. */
  public @Nullable StatementTexts readBefore() throws SQLException {
    DdlStatement statement = DdlParser.parseStatement(change.ddl());
    if (statement instanceof DdlStatement.RenameTables
        || statement instanceof DdlStatement.TruncateTable) {
      return null;
    }
    Map<String, Long> versionIndexes = new HashMap<>();
    for (TableChange table : change.tables()) {
      if (table.expectedIndex() != TableChange.ABSENT) {
        versionIndexes.put(table.name(), table.expectedIndex());
      }
    }
    return new StatementTexts(
        change.ddl(), versionIndexes, shown.readTexts(versionIndexes.keySet()), Map.of());
  }

  /** Returns {@code texts} with the tables that exist after the change. */
  public StatementTexts readAfter(StatementTexts texts) throws SQLException {
    return texts.withAfter(
        shown.readTexts(
            change.tables().stream()
                .filter(table -> !(table instanceof TableChange.Drop))
                .map(TableChange::name)
                .toList()));
  }
}
