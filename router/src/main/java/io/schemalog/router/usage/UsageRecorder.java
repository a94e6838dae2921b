package io.schemalog.router.usage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.util.collection.LongObjectHashMap;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.sql.query.ColumnReferences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When the clients of one event loop last used each table and column. Beyond its memory limit it
 * forgets the tables that were used least recently, and reports their period as unknown. Owned by
 * the loop.
 */
public final class UsageRecorder {
  /** Uses are applied in batches, whose cache misses overlap; see journal/usage-and-readers.md. */
  private static final int BATCH_SIZE = 256;

  private final long[] batchTableHashes = new long[BATCH_SIZE];
  private final ColumnReferences[] batchColumns = new ColumnReferences[BATCH_SIZE];
  private final ClientLabel[] batchClients = new ClientLabel[BATCH_SIZE];
  private final long[] batchTimesMillis = new long[BATCH_SIZE];
  private int batchCount;

  private final long maxBytes;
  private final UsageMemory memory = new UsageMemory();

  /** By {@link #hashName}, since comparing names costs cache misses. A collision only adds uses. */
  private final LongObjectHashMap<TableUsage> tables = new LongObjectHashMap<>();

  private final Cache<String, ClientLabel> labels =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
  private long completeSinceMillis;

  public UsageRecorder(long maxBytes, long startMillis) {
    this.maxBytes = maxBytes;
    this.completeSinceMillis = startMillis;
  }

  /** Returns the label of a connection from {@code address}, which has no port. */
  public ClientLabel getLabel(String address, Map<String, String> attributes) {
    return labels.get(ClientLabel.formatText(address, attributes), ClientLabel::new);
  }

  /** Only appends to the batch, unless that is full. */
  public void recordUse(
      String table, ColumnReferences columns, ClientLabel client, long timeMillis) {
    batchTableHashes[batchCount] = hashName(table);
    batchColumns[batchCount] = columns;
    batchClients[batchCount] = client;
    batchTimesMillis[batchCount] = timeMillis;
    if (++batchCount == BATCH_SIZE) {
      applyBatch();
    }
  }

  /** Returns the last use of each of {@code subjects} by each client. */
  public RouterResponse.Usage getUsage(List<UsageSubject> subjects) {
    applyBatch();
    return new RouterResponse.Usage(
        completeSinceMillis,
        subjects.stream()
            .map(subject -> {
              TableUsage usage = tables.get(hashName(subject.table()));
              return usage == null
                  ? List.<ClientUsage>of()
                  : ClientUsage.keepLatest(usage.listUsages(subject.column()));
            })
            .toList());
  }

  /** Returns the keys of the tables that have uses, for {@link #encodeTables}. */
  List<Long> listTableKeys() {
    applyBatch();
    return List.copyOf(tables.keySet());
  }

  /** Encodes those of the tables that are still recorded, with the labels that they use. */
  byte[] encodeTables(List<Long> keys) {
    Map<ClientLabel, Integer> ordinals = new LinkedHashMap<>();
    ByteWriter content = new ByteWriter();
    for (long key : keys) {
      TableUsage usage = tables.get(key);
      if (usage != null) {
        content.writeLong(key);
        usage.encode(content, label -> ordinals.computeIfAbsent(label, _ -> ordinals.size()));
      }
    }
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(completeSinceMillis);
    writer.writeStrings(ordinals.keySet().stream().map(label -> label.text).toList());
    writer.writeRaw(content.toByteArray());
    return writer.toByteArray();
  }

  /** Adds the uses that {@link #encodeTables} wrote. */
  void mergeTables(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    completeSinceMillis = Math.max(completeSinceMillis, reader.readVarLong());
    List<ClientLabel> clients =
        reader.readList(input -> labels.get(input.readString(), ClientLabel::new));
    while (reader.remaining() > 0) {
      findOrAddTable(reader.readLong()).merge(reader, clients);
    }
    applyBatch();
  }

  private TableUsage findOrAddTable(long key) {
    TableUsage usage = tables.get(key);
    if (usage == null) {
      usage = new TableUsage(memory);
      tables.put(key, usage);
    }
    return usage;
  }

  long getUsedBytes() {
    return memory.getUsedBytes();
  }

  private static long hashName(String table) {
    long hash = table.length();
    for (int index = 0; index < table.length(); index++) {
      hash = (hash ^ table.charAt(index)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return hash;
  }

  /** Each pass follows one pointer for every use, so that the processor overlaps their misses. */
  private void applyBatch() {
    TableUsage[] usages = new TableUsage[batchCount];
    for (int index = 0; index < batchCount; index++) {
      usages[index] = findOrAddTable(batchTableHashes[index]);
    }
    for (int index = 0; index < batchCount; index++) {
      usages[index].raiseLastUsed(batchTimesMillis[index]);
    }
    @Nullable RecentClients[] found = new RecentClients[batchCount];
    for (int index = 0; index < batchCount; index++) {
      found[index] = usages[index].findClients(batchColumns[index]);
    }
    for (int index = 0; index < batchCount; index++) {
      RecentClients clients = found[index];
      if (clients != null) {
        clients.recordUse(batchClients[index], batchTimesMillis[index], memory);
      }
    }
    // Last, since adding a set can evict one that was found.
    for (int index = 0; index < batchCount; index++) {
      if (found[index] == null) {
        usages[index]
            .findOrAddClients(batchColumns[index])
            .recordUse(batchClients[index], batchTimesMillis[index], memory);
      }
    }
    batchCount = 0;
    if (memory.getUsedBytes() > maxBytes) {
      evictTables();
    }
  }

  /** Frees a quarter of the limit, so that the sort is rare. */
  private void evictTables() {
    List<Map.Entry<Long, TableUsage>> entries = new ArrayList<>();
    tables.entries().forEach(entry -> entries.add(Map.entry(entry.key(), entry.value())));
    entries.sort(Comparator.comparingLong(entry -> entry.getValue().getLastUsedMillis()));
    for (int index = 0; memory.getUsedBytes() > maxBytes / 4 * 3; index++) {
      TableUsage usage = entries.get(index).getValue();
      completeSinceMillis = Math.max(completeSinceMillis, usage.getLastUsedMillis() + 1);
      usage.releaseMemory();
      tables.remove(entries.get(index).getKey());
    }
  }
}
