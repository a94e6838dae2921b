package io.schemalog.stream;

import io.schemalog.catalog.FillValue;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** Derives what a statement did to each table from what it did to each table name. */
final class TableOperations {
  private TableOperations() {}

  /**
   * Returns the operations in which a selected name takes part. One that frees a name precedes the
   * one that takes it, unless they form a cycle.
   *
   * @param tables the selected names, and the other name of each of their renames
   * @param fillValues by new name
   */
  static List<TableOperation> derive(
      List<ChangedTable> tables,
      Map<String, List<FillValue>> fillValues,
      Predicate<String> isSelected) {
    Map<String, ChangedTable> tablesByName = new HashMap<>();
    tables.forEach(table -> tablesByName.put(table.name(), table));
    SequencedMap<String, TableOperation> continuedByPreviousName = new LinkedHashMap<>();
    for (ChangedTable table : tables) {
      String source = table.rowSource();
      if (source != null && (isSelected.test(source) || isSelected.test(table.name()))) {
        ChangedTable previous = tablesByName.get(source);
        continuedByPreviousName.put(
            source,
            new TableOperation(
                source,
                table.name(),
                previous == null ? null : previous.before(),
                table.after(),
                true,
                isSelected.test(source),
                fillValues.getOrDefault(table.name(), List.of())));
      }
    }
    List<TableOperation> operations = new ArrayList<>();
    List<TableOperation> creations = new ArrayList<>();
    for (ChangedTable table : tables) {
      String name = table.name();
      boolean losesRows = table.before() != null && !continuedByPreviousName.containsKey(name);
      boolean startsEmpty = table.after() != null && table.rowSource() == null;
      if (isSelected.test(name) && (losesRows || startsEmpty)) {
        (losesRows ? operations : creations)
            .add(
                new TableOperation(
                    name,
                    name,
                    losesRows ? table.before() : null,
                    startsEmpty ? table.after() : null,
                    false,
                    true,
                    List.of()));
      }
    }
    while (!continuedByPreviousName.isEmpty()) {
      List<TableOperation> chain = new ArrayList<>();
      for (TableOperation link = continuedByPreviousName.pollFirstEntry().getValue();
          link != null;
          link = continuedByPreviousName.remove(link.name())) {
        chain.add(link);
      }
      operations.addAll(chain.reversed());
    }
    operations.addAll(creations);
    return List.copyOf(operations);
  }
}
