package io.schemalog.router.usage;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.sql.query.ColumnReferences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When the clients of one event loop last used each table and column. Beyond its memory limit it
 * forgets the tables that were used least recently, and reports their period as unknown. Owned by
 * the loop.
 */
public final class UsageRecorder {
  /** Uses are applied in batches, whose cache misses overlap; see journal/usage-and-readers.md. */
  private static final int BATCH_SIZE = 256;

  private final String[] batchTables = new String[BATCH_SIZE];
  private final ColumnReferences[] batchColumns = new ColumnReferences[BATCH_SIZE];
  private final ClientLabel[] batchClients = new ClientLabel[BATCH_SIZE];
  private final long[] batchTimesMillis = new long[BATCH_SIZE];
  private int batchCount;

  private final long maxBytes;
  private final UsageMemory memory = new UsageMemory();
  private final Map<String, TableUsage> tables = new HashMap<>();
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
    batchTables[batchCount] = table;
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
              TableUsage usage = tables.get(subject.table());
              return usage == null
                  ? List.<ClientUsage>of()
                  : ClientUsage.keepLatest(usage.listUsages(subject.column()));
            })
            .toList());
  }

  long getUsedBytes() {
    return memory.getUsedBytes();
  }

  private void applyBatch() {
    TableUsage[] usages = new TableUsage[batchCount];
    for (int index = 0; index < batchCount; index++) {
      TableUsage usage = tables.get(batchTables[index]);
      usages[index] =
          usage != null
              ? usage
              : tables.computeIfAbsent(batchTables[index], table -> new TableUsage(table, memory));
    }
    for (int index = 0; index < batchCount; index++) {
      usages[index]
          .getClients(batchColumns[index], batchTimesMillis[index])
          .recordUse(batchClients[index], batchTimesMillis[index], memory);
    }
    batchCount = 0;
    if (memory.getUsedBytes() > maxBytes) {
      evictTables();
    }
  }

  /** Frees a quarter of the limit, so that the sort is rare. */
  private void evictTables() {
    List<Map.Entry<String, TableUsage>> entries = new ArrayList<>(tables.entrySet());
    entries.sort(Comparator.comparingLong(entry -> entry.getValue().getLastUsedMillis()));
    for (int index = 0; memory.getUsedBytes() > maxBytes / 4 * 3; index++) {
      TableUsage usage = entries.get(index).getValue();
      completeSinceMillis = Math.max(completeSinceMillis, usage.getLastUsedMillis() + 1);
      usage.releaseMemory();
      tables.remove(entries.get(index).getKey());
    }
  }
}
