package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of a table by the altered copy of gh-ost or pt-online-schema-change. The copy
 * began with the original's columns, under their ids or numbered from 1, and INSERT IGNORE has
 * filled it.
 */
record CutOver(TableDefinition before, TableDefinition after) {
  private static final Pattern TOOL_TABLE = Pattern.compile("_+(.+)_(gho|new|ghc|del|old)");
  private static final Pattern QUOTED_NAME = Pattern.compile("`([^`]+)`");

  /** Returns whether those tools create and drop {@code table} in every migration. */
  static boolean isToolTable(String table) {
    return TOOL_TABLE.matcher(table).matches();
  }

  static boolean isCutOver(ChangeEvent.ChangedTable table) {
    Matcher source = TOOL_TABLE.matcher(Objects.requireNonNullElse(table.rowSource(), ""));
    return source.matches()
        && source.group(1).equals(table.name())
        && source.group(2).matches("gho|new");
  }

  /** Returns whether the copy's {@code column} was renamed from a column of the original. */
  boolean isRenamed(Column column) {
    Column old = before.findColumn(column.name());
    List<ColumnLineage.Name> formerNames = column.lineage().formerNames();
    return old == null
        ? !formerNames.isEmpty() || findRenamedBack(column) != null
        : !formerNames.equals(old.lineage().formerNames())
            && (!formerNames.isEmpty() || findRenamedBack(column) != null);
  }

  /**
   * Returns whether {@code column} can have been added to the copy. The ids cannot prove otherwise
   * if the original's have gaps.
   */
  boolean mayBeAdded(Column column) {
    return column.id() > before.columns().size();
  }

  /**
   * Returns whether {@code column} was added to the copy, perhaps under a dropped column's name.
   */
  boolean isAdded(Column column) {
    Column old = findNamesake(column);
    return old == null || (mayBeAdded(column) && old.id() != column.id());
  }

  /** Returns the column of the original from which {@code column} was filled, or null. */
  @Nullable Column findSource(Column column) {
    return isAdded(column) ? null : findNamesake(column);
  }

  /** Replaces each quoted name of a column in {@code sql} with that of its source. */
  String restoreColumnNames(String sql) {
    return QUOTED_NAME
        .matcher(sql)
        .replaceAll(match -> {
          Column column = after.findColumn(match.group(1));
          Column old = column == null ? null : findSource(column);
          return Matcher.quoteReplacement(old == null ? match.group() : "`" + old.name() + "`");
        });
  }

  private @Nullable Column findNamesake(Column column) {
    if (!isRenamed(column)) {
      return before.findColumn(column.name());
    }
    List<ColumnLineage.Name> formerNames = column.lineage().formerNames();
    return formerNames.reversed().stream()
        .map(name -> before.findColumn(name.text()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> findRenamedBack(column));
  }

  /** A rename back to a column's previous name shortens its lineage. */
  private @Nullable Column findRenamedBack(Column column) {
    Column old = before.findColumnById(column.id());
    return old != null
            && !old.hasName(column.name())
            && old.lineage().formerNames().stream().anyMatch(name -> column.hasName(name.text()))
        ? old
        : null;
  }
}
