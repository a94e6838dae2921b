package io.schemalog.router.usage;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.sql.query.ColumnReferences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The uses of one table. A query updates only the entry for its whole set of columns; the sets are
 * taken apart when a report asks, or when the table has too many.
 */
final class TableUsage {
  static final int MAX_COLUMN_SETS = 32;

  private static final int TABLE_BYTES = 200;
  private static final int NAME_BYTES = 56;

  /** Keys of {@link #evictedByColumn} that are no column's name: those have no upper case. */
  private static final String ALL_COLUMNS = "ALL";

  private static final String ANY_COLUMN = "ANY";

  /** A link in the list of column sets, most recently used first. */
  private static final class Entry extends RecentClients {
    final ColumnReferences columns;
    @Nullable Entry next;

    Entry(ColumnReferences columns) {
      this.columns = columns;
    }
  }

  private final UsageMemory memory;
  private @Nullable Entry first;
  private int entryCount;
  private long lastUsedMillis;
  private long sizeBytes;
  private Map<String, RecentClients> evictedByColumn = Map.of();

  TableUsage(String table, UsageMemory memory) {
    this.memory = memory;
    addBytes(TABLE_BYTES + 2L * table.length());
  }

  long getLastUsedMillis() {
    return lastUsedMillis;
  }

  @SuppressWarnings("ReferenceEquality")
  void recordUse(ColumnReferences columns, ClientLabel client, long timeMillis) {
    lastUsedMillis = Math.max(lastUsedMillis, timeMillis);
    Entry previous = null;
    Entry entry = first;
    while (entry != null && entry.columns != columns) {
      previous = entry;
      entry = entry.next;
    }
    if (entry == null) {
      entry = addEntry(columns);
    } else if (previous != null) {
      previous.next = entry.next;
      entry.next = first;
      first = entry;
    }
    entry.recordUse(client, timeMillis, memory);
  }

  /** Lists the uses of {@code column}, or of the table if that is null. A client can recur. */
  List<ClientUsage> listUsages(@Nullable String column) {
    String name = column == null ? ANY_COLUMN : column.toLowerCase(Locale.ROOT);
    List<ClientUsage> usages = new ArrayList<>();
    for (Entry entry = first; entry != null; entry = entry.next) {
      if (column == null || entry.columns.names().contains(name)) {
        entry.addUsages(/* isImplicit= */ false, usages);
      } else if (entry.columns.includesAll()) {
        entry.addUsages(/* isImplicit= */ true, usages);
      }
    }
    RecentClients named = evictedByColumn.get(name);
    if (named != null) {
      named.addUsages(/* isImplicit= */ false, usages);
    }
    RecentClients implicit = evictedByColumn.get(ALL_COLUMNS);
    if (implicit != null && column != null) {
      implicit.addUsages(/* isImplicit= */ true, usages);
    }
    return usages;
  }

  void releaseMemory() {
    for (Entry entry = first; entry != null; entry = entry.next) {
      entry.releaseLabels(memory);
    }
    evictedByColumn.values().forEach(clients -> clients.releaseLabels(memory));
    addBytes(-sizeBytes);
  }

  private Entry addEntry(ColumnReferences columns) {
    Entry entry = new Entry(columns);
    entry.next = first;
    first = entry;
    addBytes(estimateBytes(columns));
    if (entryCount < MAX_COLUMN_SETS) {
      entryCount++;
      return entry;
    }
    Entry last = entry;
    for (int index = 1; index < MAX_COLUMN_SETS; index++) {
      last = requireNonNull(last.next);
    }
    evictEntry(requireNonNull(last.next));
    last.next = null;
    return entry;
  }

  private void evictEntry(Entry entry) {
    if (evictedByColumn.isEmpty()) {
      evictedByColumn = new HashMap<>();
    }
    entry.columns.names().forEach(name -> mergeEntry(entry, name));
    mergeEntry(entry, ANY_COLUMN);
    if (entry.columns.includesAll()) {
      mergeEntry(entry, ALL_COLUMNS);
    }
    entry.releaseLabels(memory);
    addBytes(-estimateBytes(entry.columns));
  }

  private void mergeEntry(Entry entry, String key) {
    RecentClients target = evictedByColumn.get(key);
    if (target == null) {
      target = new RecentClients();
      evictedByColumn.put(key, target);
      addBytes(RecentClients.SIZE_BYTES + 2L * NAME_BYTES + key.length());
    }
    entry.mergeInto(target, memory);
  }

  private static long estimateBytes(ColumnReferences columns) {
    long byteCount = RecentClients.SIZE_BYTES;
    for (String name : columns.names()) {
      byteCount += NAME_BYTES + name.length();
    }
    return byteCount;
  }

  private void addBytes(long byteCount) {
    sizeBytes += byteCount;
    memory.addBytes(byteCount);
  }
}
