package io.schemalog.agent.stream;

import io.schemalog.agent.state.TimedChange;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.FormerName;
import io.schemalog.protocol.stream.TableFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** Finds the table and column names that a shard's changes have removed. */
final class FormerNames {
  // A Kafka offset holds no more tables, and from this many on it remembers a column for all
  // tables.
  private static final int MAX_TABLE_COUNT = 1000;
  private static final int MAX_TABLES_PER_COLUMN = 17;

  private static final int MAX_BYTES = 1 << 20;

  private record ColumnKey(String name, ColumnType type) {}

  private FormerNames() {}

  /**
   * Returns the latest names that {@code tables}, which are those at {@code index}, lack; oldest
   * first. Only the changes that pass {@code mayBeConsumed} count.
   */
  static List<FormerName> listNames(
      Iterable<TimedChange> changes,
      Predicate<TimedChange> mayBeConsumed,
      long index,
      Map<String, TableVersion> tables,
      TableFilter filter) {
    SequencedMap<String, FormerName> formerTables = new LinkedHashMap<>();
    Map<ColumnKey, SequencedMap<String, FormerName>> formerColumns = new HashMap<>();
    for (TimedChange change : changes) {
      long changeIndex = change.position().index();
      if (changeIndex > index) {
        break;
      } else if (!mayBeConsumed.test(change)) {
        continue;
      }
      for (TimedChange.Table table : change.tables()) {
        if (table.before() == null || !filter.matches(table.name())) {
          continue;
        }
        TableDefinition before = table.before().definition().selectNames(filter.takesNewNames());
        TableVersion version = tables.get(table.name());
        if (version == null) {
          addName(
              formerTables,
              new FormerName(changeIndex, table.name(), null, before),
              MAX_TABLE_COUNT);
          continue;
        }
        TableDefinition current = version.definition().selectNames(filter.takesNewNames());
        for (Column column : before.columns()) {
          if (current.findColumn(column.name()) == null) {
            addName(
                formerColumns.computeIfAbsent(
                    new ColumnKey(column.name(), column.type()), _ -> new LinkedHashMap<>()),
                new FormerName(changeIndex, table.name(), column.name(), before),
                MAX_TABLES_PER_COLUMN);
          }
        }
      }
    }
    List<FormerName> names = new ArrayList<>(formerTables.values());
    formerColumns.values().forEach(byTable -> names.addAll(byTable.values()));
    names.sort(Comparator.comparingLong(FormerName::index));
    ByteWriter encoded = new ByteWriter();
    int firstIndex = names.size();
    while (firstIndex > 0 && encoded.size() < MAX_BYTES) {
      names.get(--firstIndex).encode(encoded);
    }
    return names.subList(firstIndex, names.size());
  }

  private static void addName(
      SequencedMap<String, FormerName> namesByTable, FormerName name, int maxCount) {
    namesByTable.putLast(name.table(), name);
    if (namesByTable.size() > maxCount) {
      namesByTable.pollFirstEntry();
    }
  }
}
