package io.schemalog.sql.revert;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A three-way merge that removes from {@code current} the difference between {@code before} and
 * {@code after}, and keeps every other change. Columns are matched by id and indexes by name. A
 * column, an index, the order or an option that both sides changed is a {@link RevertConflict}.
 *
 * @param acceptsRestored whether a later change back to {@code before} is no conflict. False if an
 *     earlier change is undone next, which would override that one.
 */
record DefinitionMerge(
    String table,
    TableDefinition before,
    TableDefinition after,
    TableDefinition current,
    boolean acceptsRestored) {
  TableDefinition computeDefinition() {
    checkDroppedColumns();
    List<Column> columns = mergeColumns();
    TableDefinition merged =
        TableDefinition.of(
            columns,
            mergeIndexes(columns),
            MysqlUndo.mergeConstraints(table, before, after, current),
            mergeValue("the default collation", TableDefinition::collation),
            mergeValue("the comment", TableDefinition::comment));
    MysqlUndo.requireSameInputs(table, before, current, merged);
    return merged;
  }

  private List<Column> mergeColumns() {
    List<Column> columns = new ArrayList<>();
    for (Column column : restoreOrder()) {
      Column original = before.findColumnById(column.id());
      Column changed = after.findColumnById(column.id());
      if (original != null && column.equals(changed)) {
        columns.add(original);
      } else if (isSame(original, changed) || (acceptsRestored && isSame(original, column))) {
        columns.add(column);
      } else if (!isSame(changed, column)) {
        throw createConflict("column " + (changed != null ? changed : column).name());
      } else if (original != null) {
        boolean keepsName = original.name().equals(column.name());
        columns.add(keepsName ? original.withLineage(column.lineage()) : original);
      }
    }
    int insertionIndex = 0;
    for (Column original : before.columns()) {
      int index = columns.stream().map(Column::id).toList().indexOf(original.id());
      if (index >= 0) {
        insertionIndex = index + 1;
      } else if (after.findColumnById(original.id()) == null) {
        columns.add(insertionIndex++, original);
      }
    }
    checkColumnNames(columns);
    return columns;
  }

  private void checkColumnNames(List<Column> columns) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : columns) {
      ColumnAlias alias = column.alias();
      reserveName(column.name(), names);
      if (alias != null && !alias.name().equalsIgnoreCase(column.name())) {
        reserveName(alias.name(), names);
      }
    }
  }

  private void reserveName(String name, Set<String> names) {
    if (!names.add(name)) {
      throw new RevertConflict(
          "the name " + name + " in table " + table + " belongs to another column");
    }
  }

  /** Only an added column needs no undo once it is dropped, and only if none has replaced it. */
  private void checkDroppedColumns() {
    for (Column changed : after.columns()) {
      Column original = before.findColumnById(changed.id());
      if (!isSame(original, changed)
          && current.findColumnById(changed.id()) == null
          && (original != null || !acceptsRestored || current.findColumn(changed.name()) != null)) {
        throw new RevertConflict(
            "column " + changed.name() + " of table " + table + " was dropped or replaced");
      }
    }
  }

  /** Returns the current columns, with those that all three versions have in their former order. */
  private List<Column> restoreOrder() {
    List<Integer> order = mergeValue("the column order", this::listCommonColumnIds);
    Iterator<Integer> ids = order.iterator();
    return current.columns().stream()
        .map(column ->
            order.contains(column.id())
                ? Objects.requireNonNull(current.findColumnById(ids.next()))
                : column)
        .toList();
  }

  private List<Integer> listCommonColumnIds(TableDefinition definition) {
    return definition.columns().stream()
        .map(Column::id)
        .filter(id ->
            before.findOrdinalById(id) >= 0
                && after.findOrdinalById(id) >= 0
                && current.findOrdinalById(id) >= 0)
        .toList();
  }

  private List<IndexDefinition> mergeIndexes(List<Column> columns) {
    Map<String, IndexDefinition> originals = mapIndexesByName(before);
    Map<String, IndexDefinition> changed = mapIndexesByName(after);
    Map<String, IndexDefinition> merged = mapIndexesByName(current);
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(originals.keySet());
    names.addAll(changed.keySet());
    for (String name : names) {
      IndexDefinition original = originals.get(name);
      IndexDefinition expected = changed.get(name);
      IndexDefinition actual = merged.get(name);
      if (Objects.equals(original, expected)) {
        continue;
      }
      if (Objects.equals(expected, actual)) {
        merged.compute(name, (_, _) -> original);
      } else if (!acceptsRestored
          || !Objects.equals(original, actual)
          || (actual == null && mayHaveRenamedIndex())) {
        throw createConflict("index " + name);
      }
    }
    List<IndexDefinition> indexes = new ArrayList<>();
    for (TableDefinition source : List.of(before, current)) {
      for (IndexDefinition position : source.indexes()) {
        IndexDefinition index = merged.remove(position.name());
        if (index != null) {
          checkKeyParts(index, columns);
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  /** Indexes have no ids, so a missing one may have a new name, or be a former one's successor. */
  private boolean mayHaveRenamedIndex() {
    Set<String> names = mapIndexesByName(after).keySet();
    return !names.containsAll(mapIndexesByName(before).keySet())
        || !names.containsAll(mapIndexesByName(current).keySet());
  }

  private void checkKeyParts(IndexDefinition index, List<Column> columns) {
    for (IndexDefinition.KeyPart part : index.parts()) {
      if (part.expression() == null
          && columns.stream().noneMatch(column -> column.id() == part.columnId())) {
        throw new RevertConflict(
            "index " + index.name() + " of table " + table + " would lose one of its columns");
      }
    }
  }

  private <T> T mergeValue(String subject, Function<TableDefinition, T> accessor) {
    T original = accessor.apply(before);
    T expected = accessor.apply(after);
    T actual = accessor.apply(current);
    if (original.equals(expected)) {
      return actual;
    }
    if (!actual.equals(expected) && !(acceptsRestored && actual.equals(original))) {
      throw createConflict(subject);
    }
    return original;
  }

  private RevertConflict createConflict(String subject) {
    return new RevertConflict(subject + " of table " + table + " was changed again");
  }

  static boolean hasSameColumns(TableDefinition first, TableDefinition second) {
    return first.columns().size() == second.columns().size()
        && IntStream.range(0, first.columns().size())
            .allMatch(index -> isSame(first.columns().get(index), second.columns().get(index)));
  }

  /** Ignores the lineage, which renames that cancel each other out can change. */
  private static boolean isSame(@Nullable Column first, @Nullable Column second) {
    return (first == null || second == null)
        ? Objects.equals(first, second)
        : first.withLineage(second.lineage()).equals(second);
  }

  private static Map<String, IndexDefinition> mapIndexesByName(TableDefinition definition) {
    Map<String, IndexDefinition> indexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    definition.indexes().forEach(index -> indexes.put(index.name(), index));
    return indexes;
  }
}
