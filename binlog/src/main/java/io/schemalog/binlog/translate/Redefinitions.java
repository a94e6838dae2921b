package io.schemalog.binlog.translate;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.schema.LogLookahead;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.UnknownDefinitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Invalidates a table whose table map contradicts the history, as after DDL under {@code
 * sql_log_bin=0}. That DDL may have changed its rows too.
 */
final class Redefinitions {
  private Redefinitions() {}

  /**
   * Returns a marked {@link TableChange.Alter} to the definition that the server shows, if that
   * passes {@code fitsMap}. Otherwise the table's definition becomes unknown, or stays so for null.
   * Only an alteration can carry a marker, so a table that the history lacks is unknown first.
   *
   * @param version the table's current one, or null
   */
  static @Nullable TableChange createChange(
      String table,
      @Nullable TableVersion version,
      String mismatch,
      Predicate<TableDefinition> fitsMap,
      LogLookahead lookahead) {
    if (version == null) {
      return new TableChange.Create(table, TableChange.ABSENT, UnknownDefinitions.PLACEHOLDER);
    }
    TableDefinition shown = lookahead.readDefinition(table);
    if (shown != null && fitsMap.test(shown)) {
      return new TableChange.Alter(
              table, version.index(), table, assignIds(shown, version), List.of())
          .markUnlogged("DDL that MySQL has not logged (" + mismatch + ")");
    }
    return UnknownDefinitions.isPlaceholder(version.definition())
        ? null
        : new TableChange.Create(table, version.index(), UnknownDefinitions.PLACEHOLDER);
  }

  /** A column keeps its identity only if it keeps its name, type and nullability. */
  private static TableDefinition assignIds(TableDefinition shown, TableVersion version) {
    Map<Integer, Integer> newIds = new HashMap<>(Map.of(0, 0));
    List<Column> columns = new ArrayList<>();
    int nextId = version.nextColumnId();
    for (Column column : shown.columns()) {
      Column old = version.definition().findColumn(column.name());
      columns.add(
          old != null && old.type().equals(column.type()) && old.nullable() == column.nullable()
              ? column.withId(old.id()).withLineage(old.lineage())
              : column.withId(nextId++));
      newIds.put(column.id(), columns.getLast().id());
    }
    List<IndexDefinition> indexes = new ArrayList<>(shown.indexes());
    indexes.replaceAll(index ->
        index.withParts(
            index.parts().stream()
                .map(part ->
                    new IndexDefinition.KeyPart(
                        requireNonNull(newIds.get(part.columnId())),
                        part.prefixLength(),
                        part.descending(),
                        part.expression()))
                .toList()));
    return TableDefinition.of(
        columns, indexes, shown.constraints(), shown.collation(), shown.comment());
  }
}
