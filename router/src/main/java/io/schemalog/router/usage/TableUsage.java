package io.schemalog.router.usage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.sql.query.ColumnReferences;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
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

  private final UsageMemory memory;

  // Parallel arrays, so that finding a set reads one cache line and no other object.
  private ColumnReferences[] columnSets = new ColumnReferences[0];
  private RecentClients[] clientsBySet = new RecentClients[0];

  private int nextEvictedIndex;
  private long lastUsedMillis;
  private long sizeBytes;
  private Map<String, RecentClients> evictedByColumn = Map.of();

  TableUsage(UsageMemory memory) {
    this.memory = memory;
    addBytes(TABLE_BYTES);
  }

  long getLastUsedMillis() {
    return lastUsedMillis;
  }

  /** Returns the clients of {@code columns}, which are valid until a set is added. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable RecentClients findClients(ColumnReferences columns) {
    for (int index = 0; index < columnSets.length; index++) {
      if (columnSets[index] == columns) {
        return clientsBySet[index];
      }
    }
    return null;
  }

  RecentClients findOrAddClients(ColumnReferences columns) {
    RecentClients clients = findClients(columns);
    return clients != null ? clients : addSet(columns);
  }

  void raiseLastUsed(long timeMillis) {
    lastUsedMillis = Math.max(lastUsedMillis, timeMillis);
  }

  /** Lists the uses of {@code column}, or of the table if that is null. A client can recur. */
  List<ClientUsage> listUsages(@Nullable String column) {
    String name = column == null ? ANY_COLUMN : column.toLowerCase(Locale.ROOT);
    List<ClientUsage> usages = new ArrayList<>();
    for (int index = 0; index < columnSets.length; index++) {
      if (column == null || columnSets[index].names().contains(name)) {
        clientsBySet[index].addUsages(/* isImplicit= */ false, usages);
      } else if (columnSets[index].includesAll()) {
        clientsBySet[index].addUsages(/* isImplicit= */ true, usages);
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

  void encode(ByteWriter writer, ToIntFunction<ClientLabel> labelOrdinals) {
    writer.writeVarLong(lastUsedMillis);
    writer.writeVarInt(columnSets.length);
    for (int index = 0; index < columnSets.length; index++) {
      writer.writeStrings(List.copyOf(columnSets[index].names()));
      writer.writeBoolean(columnSets[index].includesAll());
      clientsBySet[index].encode(writer, labelOrdinals);
    }
    writer.writeVarInt(evictedByColumn.size());
    evictedByColumn.forEach((key, clients) -> {
      writer.writeString(key);
      clients.encode(writer, labelOrdinals);
    });
  }

  /** Adds the uses that {@link #encode} wrote. */
  void merge(ByteReader reader, List<ClientLabel> labels) {
    raiseLastUsed(reader.readVarLong());
    for (int count = reader.readLength(); count > 0; count--) {
      findOrAddClients(ColumnReferences.of(reader.readStrings(), reader.readBoolean()))
          .merge(reader, labels, memory);
    }
    for (int count = reader.readLength(); count > 0; count--) {
      findOrAddEvicted(reader.readString()).merge(reader, labels, memory);
    }
  }

  void releaseMemory() {
    for (RecentClients clients : clientsBySet) {
      clients.releaseLabels(memory);
    }
    evictedByColumn.values().forEach(clients -> clients.releaseLabels(memory));
    addBytes(-sizeBytes);
  }

  private RecentClients addSet(ColumnReferences columns) {
    int index = columnSets.length;
    if (index < MAX_COLUMN_SETS) {
      columnSets = Arrays.copyOf(columnSets, index + 1);
      clientsBySet = Arrays.copyOf(clientsBySet, index + 1);
    } else {
      index = nextEvictedIndex;
      nextEvictedIndex = (index + 1) % MAX_COLUMN_SETS;
      evictSet(columnSets[index], clientsBySet[index]);
    }
    columnSets[index] = columns;
    clientsBySet[index] = new RecentClients();
    addBytes(estimateBytes(columns));
    return clientsBySet[index];
  }

  private void evictSet(ColumnReferences columns, RecentClients clients) {
    columns.names().forEach(name -> clients.mergeInto(findOrAddEvicted(name), memory));
    clients.mergeInto(findOrAddEvicted(ANY_COLUMN), memory);
    if (columns.includesAll()) {
      clients.mergeInto(findOrAddEvicted(ALL_COLUMNS), memory);
    }
    clients.releaseLabels(memory);
    addBytes(-estimateBytes(columns));
  }

  private RecentClients findOrAddEvicted(String key) {
    if (evictedByColumn.isEmpty()) {
      evictedByColumn = new HashMap<>();
    }
    RecentClients target = evictedByColumn.get(key);
    if (target == null) {
      target = new RecentClients();
      evictedByColumn.put(key, target);
      addBytes(RecentClients.SIZE_BYTES + 2L * NAME_BYTES + key.length());
    }
    return target;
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
