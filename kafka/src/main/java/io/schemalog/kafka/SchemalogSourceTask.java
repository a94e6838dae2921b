package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.stream.StreamRefusedException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/** Connect's handle on a {@link RecordSource}. */
public final class SchemalogSourceTask extends SourceTask {
  static final String SHARDS = "task.shards";

  private @Nullable RecordSource source;

  @Override
  public void start(Map<String, String> properties) {
    ConnectorOptions options = ConnectorOptions.parse(properties);
    source =
        new RecordSource(
            options,
            ClusterDirectory.open(options.clusterDirectory()).config(),
            ShardRanges.parse(requireNonNull(properties.get(SHARDS))),
            context.offsetStorageReader());
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    try {
      return requireNonNull(source).poll();
    } catch (StreamRefusedException e) {
      throw RecordSource.describeRefusal(e);
    }
  }

  @Override
  public void stop() {
    if (source != null) {
      source.close();
    }
  }

  @Override
  public String version() {
    return SchemalogSourceConnector.VERSION;
  }
}
