package io.schemalog.kafka;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ShardRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.SourceConnector;

/** Divides a cluster's shards among tasks. Offsets belong to shards, so their number may change. */
public final class SchemalogSourceConnector extends SourceConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          SchemalogSourceConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> properties = Map.of();
  private int shardCount;

  @Override
  public void start(Map<String, String> properties) {
    this.properties = Map.copyOf(properties);
    shardCount =
        ClusterDirectory.open(ConnectorOptions.parse(properties).clusterDirectory())
            .config()
            .shardCount();
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    int taskCount = Math.min(maxTasks, shardCount);
    return IntStream.range(0, taskCount)
        .mapToObj(task -> {
          List<Integer> shards =
              IntStream.range(task * shardCount / taskCount, (task + 1) * shardCount / taskCount)
                  .boxed()
                  .toList();
          Map<String, String> config = new HashMap<>(properties);
          config.put(SchemalogSourceTask.SHARDS, ShardRanges.format(shards));
          return config;
        })
        .toList();
  }

  @Override
  public Class<? extends Task> taskClass() {
    return SchemalogSourceTask.class;
  }

  @Override
  public ConfigDef config() {
    return ConnectorOptions.createDefinition();
  }

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public void stop() {}
}
