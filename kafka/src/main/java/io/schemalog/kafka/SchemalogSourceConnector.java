package io.schemalog.kafka;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.schemalog.protocol.cluster.ClusterDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;

/** Divides a cluster's shards among tasks. Offsets are by shard, so the division can change. */
public final class SchemalogSourceConnector extends SourceConnector {
  static final String VERSION =
      requireNonNullElse(
          SchemalogSourceConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> properties = Map.of();
  private int fixedShardCount;

  /** Null for stand-ins. */
  private @Nullable ShardListMonitor monitor;

  @Override
  public void start(Map<String, String> connectorProperties) {
    PropertyCheck.requireNoErrors(connectorProperties);
    properties = connectorProperties;
    ClusterDirectory directory = new ConnectorSettings(properties).openDirectory();
    fixedShardCount = directory.config().shardCount();
    monitor =
        directory.config().findMysql() == null ? null : new ShardListMonitor(directory, context());
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    int shardCount = monitor == null ? fixedShardCount : monitor.getConfig().getJoinedShardCount();
    int taskCount = Math.min(maxTasks, shardCount);
    List<Map<String, String>> tasks = new ArrayList<>();
    while (tasks.size() < taskCount) {
      Map<String, String> task = new HashMap<>(properties);
      task.put(
          ConnectorSettings.TASK_SHARDS,
          IntStream.iterate(tasks.size(), shard -> shard < shardCount, shard -> shard + taskCount)
              .mapToObj(Integer::toString)
              .collect(joining(",")));
      if (monitor != null && monitor.getConfig().revision().shards().firstCount() > 0) {
        // Every task then starts again, and checks its keys and the retired shards.
        task.put(ConnectorSettings.TASK_SHARD_COUNT, Integer.toString(shardCount));
      }
      tasks.add(task);
    }
    return tasks;
  }

  @Override
  public Config validate(Map<String, String> connectorProperties) {
    List<ConfigValue> values = new ArrayList<>(super.validate(connectorProperties).configValues());
    PropertyCheck.findErrors(connectorProperties)
        .forEach(
            (name, error) -> values.add(new ConfigValue(name, null, List.of(), List.of(error))));
    return new Config(values);
  }

  /** Transactions fence a replaced task. A restart still repeats a partly written transaction. */
  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  /** Only the offsets record whether the topics' keys include the shard. */
  @Override
  public boolean alterOffsets(
      Map<String, String> connectorProperties, Map<Map<String, ?>, Map<String, ?>> offsets) {
    ConnectorSettings settings = new ConnectorSettings(connectorProperties);
    if (settings.getBoolean(ConnectorSettings.KEY_INCLUDES_SHARD) == null
        && ConnectorSettings.canShareKeys(settings.openDirectory().config())) {
      throw new ConnectException(
          "Set key.includes.shard first: true if the offsets have shard_in_key=true, and otherwise false");
    }
    List<Integer> resetShards =
        offsets.entrySet().stream()
            .filter(entry -> entry.getValue() == null && entry.getKey() != null)
            .map(entry -> String.valueOf(entry.getKey().get("shard")))
            .filter(shard -> shard.matches("\\d{1,9}"))
            .map(Integer::valueOf)
            .toList();
    if (resetShards.size() == offsets.size()) {
      RegistryCleanup.deleteRegistries(settings, resetShards);
    }
    return true;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return SchemalogSourceTask.class;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(ConnectorSettings.DEFINITION);
  }

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public void stop() {
    if (monitor != null) {
      monitor.close();
    }
  }
}
