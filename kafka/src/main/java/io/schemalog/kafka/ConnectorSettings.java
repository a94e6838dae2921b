package io.schemalog.kafka;

import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;

import io.schemalog.kafka.record.RecordOptions;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.SourceSettings;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** The connector's properties. The constructor throws {@link ConfigException} for invalid ones. */
final class ConnectorSettings extends AbstractConfig {
  static final String CLUSTER_DIRECTORY = "cluster.directory";
  static final String TOPIC_PREFIX = "topic.prefix";
  static final String TABLES = "tables";
  static final String START = "start";
  static final String NEW_NAMES = "new.names";
  static final String ACCEPT_UNLOGGED = "accept.unlogged";
  static final String ACCEPT_KEY_CHANGES = "accept.key.changes";
  static final String ACCEPT_DDL_CHANGES = "accept.ddl.changes";
  static final String ACCEPT_TYPE_CHANGES = "accept.type.changes";
  static final String ACCEPT_INVALID_DATES = "accept.invalid.dates";
  static final String ACCEPT_PARTIAL_COPIES = "accept.partial.copies";
  static final String ACCEPT_UNFENCED_TASKS = "accept.unfenced.tasks";
  static final String RESET_FIELDS = "reset.fields";
  static final String KEY_INCLUDES_SHARD = "key.includes.shard";
  static final String TOMBSTONES = "tombstones.on.delete";
  static final String HEARTBEAT_INTERVAL = "heartbeat.interval.ms";

  /** Set by the connector for each task: its shards, separated by commas. */
  static final String TASK_SHARDS = "task.shards";

  static final String TASK_SHARD_COUNT = "task.shard.count";

  private static final ConfigDef.Validator GLOB_VALIDATOR =
      createValidator(value -> createMatcher(toStrings(value)));

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              CLUSTER_DIRECTORY,
              ConfigDef.Type.STRING,
              NO_DEFAULT_VALUE,
              createValidator(value -> openDirectory((String) value)),
              Importance.HIGH,
              "The directory with cluster.yaml, secrets/stream.secret and, with TLS, ca.pem.")
          .define(
              TOPIC_PREFIX,
              ConfigDef.Type.STRING,
              NO_DEFAULT_VALUE,
              createValidator(value -> checkTopicPrefix((String) value)),
              Importance.HIGH,
              "Rows go to the topic PREFIX.DATABASE.TABLE, and schema changes to PREFIX.")
          .define(
              TABLES,
              ConfigDef.Type.LIST,
              "*",
              createValidator(value -> new ReaderOptions(TABLES).tables(toStrings(value))),
              Importance.HIGH,
              "Globs of table names, in which * is any text and ? any character.")
          .define(
              START,
              ConfigDef.Type.STRING,
              "snapshot",
              createValidator(value -> parseStart((String) value)),
              Importance.HIGH,
              "Where a shard without an offset starts: snapshot, earliest or a time.")
          .define(
              NEW_NAMES,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether a column renamed with --keep-old-names has its new name at once.")
          .define(
              ACCEPT_UNLOGGED,
              ConfigDef.Type.LIST,
              "",
              createValidator(
                  value -> new ReaderOptions(TABLES).acceptUnloggedChanges(toStrings(value))),
              Importance.LOW,
              "Globs of tables to read although MySQL changes their rows without events.")
          .define(
              ACCEPT_KEY_CHANGES,
              ConfigDef.Type.LIST,
              "",
              GLOB_VALIDATOR,
              Importance.LOW,
              "Globs of tables whose record keys may change, because their topics have one partition and are not compacted.")
          .define(
              ACCEPT_DDL_CHANGES,
              ConfigDef.Type.LIST,
              "",
              GLOB_VALIDATOR,
              Importance.LOW,
              "Globs of tables whose sinks themselves apply what DDL does to existing rows.")
          .define(
              ACCEPT_TYPE_CHANGES,
              ConfigDef.Type.LIST,
              "",
              GLOB_VALIDATOR,
              Importance.LOW,
              "Globs of tables whose sinks hold the values of a column's new type without rounding.")
          .define(
              ACCEPT_INVALID_DATES,
              ConfigDef.Type.LIST,
              "",
              GLOB_VALIDATOR,
              Importance.LOW,
              "Globs of tables whose invalid dates become null, or 1970-01-01 in a NOT NULL column.")
          .define(
              ACCEPT_PARTIAL_COPIES,
              ConfigDef.Type.LIST,
              "",
              GLOB_VALIDATOR,
              Importance.LOW,
              "Globs of tables from whose sinks the rows that a cut-over omits are deleted by other means.")
          .define(
              ACCEPT_UNFENCED_TASKS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether to run on a distributed worker without transactions, which is safe only if the Connect cluster never has a second worker.")
          .define(
              RESET_FIELDS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether deleting the offsets also deletes the registered types of the topic prefix, because its topics and their sinks' tables are dropped.")
          .define(
              KEY_INCLUDES_SHARD,
              ConfigDef.Type.BOOLEAN,
              null,
              Importance.LOW,
              "Whether record keys have the field __shard. By default as in the stored offsets, and without any, true for several MySQL shards.")
          .define(
              TOMBSTONES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.LOW,
              "Whether a record with a null value follows each delete.")
          .define(
              HEARTBEAT_INTERVAL,
              ConfigDef.Type.INT,
              10_000,
              ConfigDef.Range.atLeast(1),
              Importance.LOW,
              "How often a shard's offset advances while only unselected tables change.");

  ConnectorSettings(Map<String, String> properties) {
    super(DEFINITION, properties, false);
  }

  /** Returns whether two shards can have rows with the same primary key. */
  static boolean canShareKeys(ClusterConfig cluster) {
    return cluster.findMysql() != null && cluster.getJoinedShardCount() > 1;
  }

  ClusterDirectory openDirectory() {
    return openDirectory(getString(CLUSTER_DIRECTORY));
  }

  /**
   * {@code offsets} are those of all shards, so that all tasks keep the keys that the topics have.
   */
  RecordOptions createRecordOptions(ClusterConfig cluster, Collection<ShardOffset> offsets) {
    boolean isMysql = cluster.findMysql() != null;
    List<Boolean> stored = offsets.stream().map(offset -> offset.topics().hasShardInKey()).toList();
    boolean hasShardInKey =
        Objects.requireNonNullElse(
            getBoolean(KEY_INCLUDES_SHARD),
            stored.isEmpty() ? canShareKeys(cluster) : stored.contains(true));
    if (stored.contains(!hasShardInKey)) {
      throw new ConfigException(
          KEY_INCLUDES_SHARD,
          hasShardInKey,
          "the topics have the other keys; use a new connector name and topic.prefix");
    }
    if (!hasShardInKey
        && getBoolean(KEY_INCLUDES_SHARD) == null
        && canShareKeys(cluster)
        && cluster.revision().shards().firstCount() > 0) {
      throw new ConfigException(
          KEY_INCLUDES_SHARD,
          null,
          "the cluster's shards have changed, and without the shard in keys a sink can lose a moved row to its delete on the former shard; use a new connector name and topic.prefix, or accept that with false");
    }
    Predicate<String> acceptsInvalidDates = createMatcher(getList(ACCEPT_INVALID_DATES));
    return new RecordOptions(
        getString(TOPIC_PREFIX),
        cluster.getDatabase(),
        getBoolean(TOMBSTONES),
        hasShardInKey,
        // Stand-in servers store no invalid date, so their date fields can keep a default.
        table -> !isMysql || acceptsInvalidDates.test(table));
  }

  SourceSettings createSourceSettings(RecordOptions options) {
    return new SourceSettings(
        getConnectorName(),
        getString(TOPIC_PREFIX),
        parseStart(getString(START)),
        getList(TABLES),
        getList(ACCEPT_DDL_CHANGES),
        getList(ACCEPT_UNLOGGED),
        getBoolean(NEW_NAMES),
        options.hasShardInKey(),
        Duration.ofMillis(getInt(HEARTBEAT_INTERVAL)),
        new TableRules(
            createMatcher(getList(TABLES)),
            createMatcher(getList(ACCEPT_KEY_CHANGES)),
            createMatcher(getList(ACCEPT_DDL_CHANGES)),
            createMatcher(getList(ACCEPT_TYPE_CHANGES)),
            // The sinks of such a table already keep rows that MySQL has removed without events.
            createMatcher(getList(ACCEPT_PARTIAL_COPIES))
                .or(createMatcher(getList(ACCEPT_UNLOGGED)))));
  }

  String getConnectorName() {
    return String.valueOf(originals().get("name"));
  }

  private static ClusterDirectory openDirectory(String path) {
    if (!Path.of(path).isAbsolute()) {
      throw new InvalidPathException(path, "expected an absolute path");
    }
    Path clusterFile = ClusterDirectory.getClusterFile(Path.of(path));
    if (!clusterFile.toFile().exists()) {
      throw new IllegalArgumentException(clusterFile + " does not exist on this worker");
    }
    ClusterDirectory directory = ClusterDirectory.open(Path.of(path));
    directory.getSecret(Credential.STREAM);
    return directory;
  }

  private static void checkTopicPrefix(String prefix) {
    if (!prefix.matches("\\w[\\w.-]{0,49}")) {
      throw new IllegalArgumentException(
          "expected 1 to 50 ASCII letters, digits, '_' and, except at the start, '.' and '-'");
    }
  }

  /** There is no {@code now}: a restart before the first committed offset would skip changes. */
  private static StartPoint parseStart(String text) {
    try {
      return switch (text) {
        case "snapshot" -> StartPoint.SNAPSHOT;
        case "earliest" -> StartPoint.EARLIEST;
        default -> new StartPoint.Time(OffsetDateTime.parse(text).toInstant());
      };
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected snapshot, earliest or a time such as 2027-01-07T12:00:00Z", e);
    }
  }

  private static Predicate<String> createMatcher(List<String> globs) {
    return globs.isEmpty() ? _ -> false : new TableFilter(globs)::matches;
  }

  private static List<String> toStrings(Object list) {
    return ((List<?>) list).stream().map(String::valueOf).toList();
  }

  private static ConfigDef.Validator createValidator(Consumer<Object> check) {
    return (name, value) -> {
      if (value == null) {
        throw new ConfigException(name + " needs a value");
      }
      try {
        check.accept(value);
      } catch (IllegalArgumentException | ClusterConfigException e) {
        throw new ConfigException(name, value, e.getMessage());
      }
    };
  }
}
