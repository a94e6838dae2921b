package io.schemalog.kafka.shard;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.ChangeEvent;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows that a shard's records leave in sinks, and lists the cut-overs whose copy must
 * have as many. Each count is a lower bound, which is exact once the table has been empty or sent
 * whole. Not thread-safe.
 */
final class RowCounter {
  /** Bounds an offset, and the work for each transaction. */
  private static final int MAX_TABLE_COUNT = 200;

  /** Marks the count of a removed name, which a cut-over in two statements still needs. */
  private static final String REMOVED_PREFIX = "\0";

  private static final int MAX_REMOVED_COUNT = 8;

  private final Map<String, Long> countsByTable = new LinkedHashMap<>();
  private final List<CopyCheck.Copy> uncheckedCopies = new ArrayList<>();

  /** Null once a table or a copy has been added or removed. */
  private @Nullable String encodedTables;

  /** Null once anything has changed. */
  private @Nullable RowCounts encoded;

  private long countedIndex;

  RowCounter(RowCounts stored) {
    if (!stored.equals(RowCounts.EMPTY)) {
      ByteReader tables = new ByteReader(Base64.getDecoder().decode(stored.tables()));
      ByteReader values = new ByteReader(Base64.getDecoder().decode(stored.values()));
      tables.readStrings().forEach(table -> countsByTable.put(table, values.readVarLong()));
      uncheckedCopies.addAll(tables.readList(CopyCheck.Copy::decode));
    }
  }

  /** Returns by how much {@code row} changes its table's row count. */
  static int getDifference(ChangeEvent.RowChanged row) {
    return (row.after() == null ? 0 : 1) - (row.before() == null ? 0 : 1);
  }

  void retainTables(Predicate<String> isCounted) {
    countsByTable.keySet().removeIf(table -> !isCounted.test(table.replace(REMOVED_PREFIX, "")));
    uncheckedCopies.removeIf(copy -> !isCounted.test(copy.table()));
    invalidateTables();
  }

  void countEvent(ChangeEvent event, ShardPoller.Listener listener) {
    countedIndex = event.position().index();
    switch (event) {
      case ChangeEvent.RowChanged row -> countRow(row, listener);
      case ChangeEvent.SchemaChanged change -> applyChange(change, listener);
      case ChangeEvent.SnapshotStarted _ -> retainTables(_ -> false);
      case ChangeEvent.SnapshotCompleted _ -> retainLargestTables();
      case ChangeEvent.ChangePassed _ -> {}
    }
  }

  /** Takes the exact {@code counts} of tables that have just been sent whole. */
  void replaceCounts(Map<String, Long> counts, Predicate<String> isCounted) {
    countsByTable.putAll(counts);
    retainTables(isCounted);
    retainLargestTables();
  }

  List<String> listTables() {
    return countsByTable.keySet().stream().map(table -> table.replace(REMOVED_PREFIX, "")).toList();
  }

  /** Returns the log index of the last counted event. */
  long getCountedIndex() {
    return countedIndex;
  }

  CopyCheck.@Nullable Copy findUncheckedCopy() {
    return uncheckedCopies.isEmpty() ? null : uncheckedCopies.getFirst();
  }

  /**
   * Subtracts the first copy's {@code omittedCount} from its table's count, and from later copies.
   */
  void removeCheckedCopy(long omittedCount) {
    String table = uncheckedCopies.removeFirst().table();
    for (String key : List.of(table, REMOVED_PREFIX + table)) {
      countsByTable.computeIfPresent(key, (_, count) -> Math.max(0, count - omittedCount));
    }
    uncheckedCopies.replaceAll(copy ->
        copy.table().equals(table)
            ? new CopyCheck.Copy(
                table,
                copy.name(),
                copy.position(),
                copy.timeMillis(),
                Math.max(0, copy.expectedCount() - omittedCount))
            : copy);
    invalidateTables();
  }

  RowCounts encodeCounts() {
    if (countsByTable.isEmpty() && uncheckedCopies.isEmpty()) {
      return RowCounts.EMPTY;
    }
    if (encodedTables == null) {
      ByteWriter writer = new ByteWriter();
      writer.writeStrings(countsByTable.keySet());
      writer.writeList(uncheckedCopies, CopyCheck.Copy::encode);
      encodedTables = Base64.getEncoder().encodeToString(writer.toByteArray());
    }
    if (encoded == null) {
      ByteWriter writer = new ByteWriter();
      countsByTable.values().forEach(writer::writeVarLong);
      encoded =
          new RowCounts(encodedTables, Base64.getEncoder().encodeToString(writer.toByteArray()));
    }
    return encoded;
  }

  private void countRow(ChangeEvent.RowChanged row, ShardPoller.Listener listener) {
    int difference = getDifference(row);
    Long count = countsByTable.get(row.table());
    if (count != null && difference != 0) {
      countsByTable.put(row.table(), Math.max(0, count + difference));
      encoded = null;
    } else if (difference > 0
        && (countsByTable.size() < MAX_TABLE_COUNT
            || row.operation() == ChangeEvent.Operation.SNAPSHOT)
        && listener.checksCopies(row.table())) {
      countsByTable.put(row.table(), 1L);
      invalidateTables();
    }
  }

  private void applyChange(ChangeEvent.SchemaChanged change, ShardPoller.Listener listener) {
    for (ChangeEvent.ChangedTable table : change.tables()) {
      String name = table.name();
      String source = table.rowSource();
      Long count =
          name.equals(source)
              ? null
              : countsByTable.remove(table.before() == null ? REMOVED_PREFIX + name : name);
      if (count == null) {
        continue;
      }
      if (table.after() == null) {
        countsByTable.put(REMOVED_PREFIX + name, count);
        List<String> removed =
            countsByTable.keySet().stream().filter(key -> key.startsWith(REMOVED_PREFIX)).toList();
        removed.reversed().stream().skip(MAX_REMOVED_COUNT).forEach(countsByTable::remove);
      } else if (source != null && count > 0 && listener.isCutOver(table)) {
        countsByTable.put(name, count);
        uncheckedCopies.add(
            new CopyCheck.Copy(name, source, change.position(), change.timestampMillis(), count));
      }
      invalidateTables();
    }
  }

  private void retainLargestTables() {
    countsByTable.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .skip(MAX_TABLE_COUNT)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(countsByTable::remove);
    invalidateTables();
  }

  private void invalidateTables() {
    encodedTables = null;
    encoded = null;
  }
}
