package io.schemalog.agent.state;

import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The key-value records outside the tables. Immutable. */
public final class SystemRecords {
  static final SystemRecords EMPTY = new SystemRecords(TreePMap.empty(), 0, 0);

  /** A tree node, the record, its key and an array header. */
  private static final int RECORD_OVERHEAD_BYTES = 160;

  private final TreePMap<String, SystemRecord> records;
  private final long lastWrittenIndex;
  private final long sizeBytes;

  private SystemRecords(
      TreePMap<String, SystemRecord> records, long lastWrittenIndex, long sizeBytes) {
    this.sizeBytes = sizeBytes;
    this.records = records;
    this.lastWrittenIndex = lastWrittenIndex;
  }

  public @Nullable SystemRecord find(String key) {
    return records.get(key);
  }

  public List<SystemRecord> findByPrefix(String keyPrefix) {
    return records.tailMap(keyPrefix, true).values().stream()
        .takeWhile(record -> record.key().startsWith(keyPrefix))
        .toList();
  }

  /** Returns whether the last compare-and-set that succeeded is the entry at {@code index}. */
  public boolean wasWrittenAt(long index) {
    return lastWrittenIndex == index;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  SystemRecords apply(WriteRecord guard, List<RecordUpdate> updates, long index) {
    SystemRecord current = find(guard.key());
    if (guard.expectedVersion() != (current == null ? SystemRecord.ABSENT : current.version())) {
      return this;
    }
    SystemRecords result = applyUpdate(new RecordUpdate(guard.key(), guard.value()), index);
    for (RecordUpdate update : updates) {
      result = result.applyUpdate(update, index);
    }
    return result;
  }

  /** Returns the ids of the rollouts that have {@link StatementTexts}. */
  public List<String> listRolloutsWithTexts() {
    return findByPrefix(StatementTexts.KEY_PREFIX).stream()
        .map(record -> StatementTexts.parseRolloutId(record.key()))
        .distinct()
        .toList();
  }

  SystemRecords removeTexts(List<String> rolloutIds, long index) {
    SystemRecords result = this;
    for (String id : rolloutIds) {
      for (SystemRecord record : findByPrefix(StatementTexts.getKeyPrefix(id))) {
        result = result.applyUpdate(new RecordUpdate(record.key(), null), index);
      }
    }
    return result;
  }

  private SystemRecords applyUpdate(RecordUpdate update, long index) {
    byte[] value = update.value();
    SystemRecord previous = find(update.key());
    return new SystemRecords(
        value == null
            ? records.minus(update.key())
            : records.plus(update.key(), new SystemRecord(update.key(), index, value)),
        index,
        sizeBytes
            + estimateBytes(value)
            - estimateBytes(previous == null ? null : previous.value()));
  }

  private static long estimateBytes(byte @Nullable [] value) {
    return value == null ? 0 : (long) RECORD_OVERHEAD_BYTES + value.length;
  }

  /** Runs {@code afterRecord}, which may drain {@code writer}, after each record. */
  void encode(ByteWriter writer, Runnable afterRecord) {
    writer.writeList(
        records.values(),
        (record, output) -> {
          record.encode(output);
          afterRecord.run();
        });
  }

  static SystemRecords decode(ByteReader reader) {
    TreePMap<String, SystemRecord> records = TreePMap.empty();
    long sizeBytes = 0;
    for (SystemRecord record : reader.readList(SystemRecord::decode)) {
      records = records.plus(record.key(), record);
      sizeBytes += estimateBytes(record.value());
    }
    return new SystemRecords(records, 0, sizeBytes);
  }
}
