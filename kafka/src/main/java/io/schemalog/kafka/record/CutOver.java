package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The replacement of a table by the altered copy of gh-ost or pt-online-schema-change. The copy's
 * column ids are unrelated, and INSERT IGNORE has filled it.
 */
record CutOver(TableDefinition before, TableDefinition after) {
  private static final Pattern TOOL_TABLE = Pattern.compile("_+(.+)_(gho|new|ghc|del|old)");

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
        ? !formerNames.isEmpty()
        : !formerNames.equals(old.lineage().formerNames())
            && (!formerNames.isEmpty() || old.id() != column.id());
  }

  /** Returns whether the copy has a unique key that rows of the original may violate. */
  boolean mayDropRows() {
    return after.indexes().stream()
        .filter(IndexDefinition::isUnique)
        .anyMatch(index ->
            before.indexes().stream()
                .filter(IndexDefinition::isUnique)
                .noneMatch(old -> impliesUniqueness(old, index)));
  }

  private boolean impliesUniqueness(IndexDefinition old, IndexDefinition index) {
    return old.parts().stream()
        .allMatch(oldPart -> index.parts().stream().anyMatch(part -> comparesAlike(oldPart, part)));
  }

  private boolean comparesAlike(IndexDefinition.KeyPart oldPart, IndexDefinition.KeyPart part) {
    Column old = before.findColumnById(oldPart.columnId());
    Column column = after.findColumnById(part.columnId());
    if (old == null || column == null) {
      return Objects.equals(oldPart.expression(), part.expression());
    }
    boolean isSameColumn =
        isRenamed(column)
            ? column.lineage().formerNames().stream().anyMatch(name -> old.hasName(name.text()))
            : old.hasName(column.name());
    return isSameColumn
        && oldPart.prefixLength() == part.prefixLength()
        && (column.nullable() || !old.nullable())
        && Objects.equals(old.type().collation(), column.type().collation())
        && DdlEffects.keepsValues(old, column);
  }
}
