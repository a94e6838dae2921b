package io.schemalog.kafka;

import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;

import io.schemalog.stream.ReaderOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;

/** The connector's configuration, which docs/kafka.md describes. */
record ConnectorOptions(
    Path clusterDirectory,
    String topicPrefix,
    List<String> tables,
    boolean startsWithSnapshot,
    boolean newNames,
    List<String> unloggedTables) {
  private static final String CLUSTER_DIRECTORY = "cluster.directory";
  private static final String TOPIC_PREFIX = "topic.prefix";
  private static final String TABLES = "tables";
  private static final String FROM = "from";
  private static final String NEW_NAMES = "new.names";
  private static final String ACCEPT_UNLOGGED = "accept.unlogged";
  private static final String SNAPSHOT = "snapshot";

  /** A worker runs many tasks, and holds each one's records until Kafka has them. */
  private static final int BUFFER_BYTES = 16 << 20;

  static ConfigDef createDefinition() {
    return new ConfigDef()
        .define(
            CLUSTER_DIRECTORY,
            ConfigDef.Type.STRING,
            Importance.HIGH,
            "A directory on every worker with cluster.yaml, the stream secret and, with TLS, ca.pem.")
        .define(
            TOPIC_PREFIX,
            ConfigDef.Type.STRING,
            NO_DEFAULT_VALUE,
            new ConfigDef.NonEmptyString(),
            Importance.HIGH,
            "Rows go to the topic PREFIX.DATABASE.TABLE, and schema changes to PREFIX.")
        .define(
            TABLES,
            ConfigDef.Type.LIST,
            "*",
            Importance.MEDIUM,
            "The tables to read; * and ? are wildcards.")
        .define(
            FROM,
            ConfigDef.Type.STRING,
            SNAPSHOT,
            ConfigDef.ValidString.in(SNAPSHOT, "earliest"),
            Importance.MEDIUM,
            "Where a shard without an offset starts.")
        .define(
            NEW_NAMES,
            ConfigDef.Type.BOOLEAN,
            false,
            Importance.LOW,
            "Whether a column renamed with --keep-old-names has its new name before rollout complete.")
        .define(
            ACCEPT_UNLOGGED,
            ConfigDef.Type.LIST,
            "",
            Importance.LOW,
            "The MySQL tables to read although cascades or DDL change their rows without events.");
  }

  static ConnectorOptions parse(Map<String, String> properties) {
    AbstractConfig config = new AbstractConfig(createDefinition(), properties, false);
    return new ConnectorOptions(
        Path.of(config.getString(CLUSTER_DIRECTORY)),
        config.getString(TOPIC_PREFIX),
        config.getList(TABLES),
        config.getString(FROM).equals(SNAPSHOT),
        config.getBoolean(NEW_NAMES),
        config.getList(ACCEPT_UNLOGGED));
  }

  ReaderOptions createReaderOptions() {
    return new ReaderOptions("kafka-" + topicPrefix)
        .tables(tables)
        .newNames(newNames)
        .acceptUnloggedChanges(unloggedTables)
        .bufferBytes(BUFFER_BYTES);
  }
}
