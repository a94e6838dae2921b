package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.kafka.SchemalogSourceConnector;
import io.schemalog.kafka.SchemalogSourceTask;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** Runs a task. It commits only a first heartbeat, and only a few polls after receiving it. */
public final class FakeWorker implements SourceTaskContext, OffsetStorageReader {
  private final Path cluster;
  private final String database;

  /** The committed offset of the only shard. */
  Map<String, ?> offset;

  public FakeWorker(Path cluster, String database) {
    this.cluster = cluster;
    this.database = database;
  }

  /** Returns the records of {@code table} through the first that matches {@code isLast}. */
  public List<SourceRecord> readUntil(String table, String from, Predicate<String> isLast)
      throws InterruptedException {
    SchemalogSourceConnector connector = new SchemalogSourceConnector();
    connector.start(
        Map.of(
            "cluster.directory",
            cluster.toString(),
            "topic.prefix",
            "test",
            "tables",
            table,
            "from",
            from));
    SchemalogSourceTask task = new SchemalogSourceTask();
    task.initialize(this);
    task.start(connector.taskConfigs(4).getFirst());
    List<SourceRecord> records = new ArrayList<>();
    try {
      for (int pollCount = 0; describe(records).stream().noneMatch(isLast); pollCount++) {
        assertThat(pollCount).isLessThan(600);
        for (SourceRecord record : task.poll()) {
          if (record.topic().equals("test." + database + "." + table)) {
            records.add(record);
          } else if (offset == null && from.equals("snapshot")) {
            for (int count = 0; count < 5; count++) {
              assertThat(task.poll()).as("records before the commit").isEmpty();
            }
            offset = record.sourceOffset();
          }
        }
      }
    } finally {
      task.stop();
    }
    return records;
  }

  @Override
  public <T> Map<String, Object> offset(Map<String, T> partition) {
    return offset == null ? null : new HashMap<>(offset);
  }

  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(
      Collection<Map<String, T>> partitions) {
    Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
    partitions.forEach(partition -> offsets.put(partition, offset(partition)));
    return offsets;
  }

  @Override
  public OffsetStorageReader offsetStorageReader() {
    return this;
  }

  @Override
  public Map<String, String> configs() {
    return Map.of();
  }

  @Override
  public PluginMetrics pluginMetrics() {
    throw new UnsupportedOperationException();
  }

  public static List<String> describe(List<SourceRecord> records) {
    return records.stream().map(FakeWorker::describe).toList();
  }

  /** Returns the operation, or "t" for a tombstone, and the key. */
  private static String describe(SourceRecord record) {
    return (record.value() == null ? "t" : ((Struct) record.value()).getString("op"))
        + ((Struct) record.key()).get("id");
  }
}
