package io.schemalog.kafka.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.shard.RecordWriter;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.TableOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Converts the events of a task's shards to records, and collects them. Not thread-safe. */
public final class RecordFactory implements RecordWriter {
  private static final String ADDED_VERSION_KEY = "added_version";

  static final Schema SOURCE =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.Source")
          .field("connector", Schema.STRING_SCHEMA)
          .field("name", Schema.STRING_SCHEMA)
          .field("ts_ms", Schema.INT64_SCHEMA)
          .field("snapshot", Schema.STRING_SCHEMA)
          .field("db", Schema.STRING_SCHEMA)
          .field("table", Schema.STRING_SCHEMA)
          .field("shard", Schema.INT32_SCHEMA)
          .field("position", Schema.STRING_SCHEMA)
          .field("row", Schema.OPTIONAL_INT64_SCHEMA)
          .field("gtid", Schema.OPTIONAL_STRING_SCHEMA)
          .field("fingerprint", Schema.OPTIONAL_STRING_SCHEMA)
          .build();

  private static final Schema SCHEMA_CHANGE_KEY =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.SchemaChangeKey")
          .field("databaseName", Schema.STRING_SCHEMA)
          .build();
  private static final Schema HEARTBEAT_KEY =
      SchemaBuilder.struct()
          .name("io.debezium.connector.common.ServerNameKey")
          .field("serverName", Schema.STRING_SCHEMA)
          .build();
  private static final Schema HEARTBEAT =
      SchemaBuilder.struct()
          .name("io.debezium.connector.common.Heartbeat")
          .field("ts_ms", Schema.INT64_SCHEMA)
          .build();
  private static final Pattern ESCAPED_CHARACTERS =
      Pattern.compile("[^A-Za-z0-9_-]+|_(?=u[0-9a-f]{4})");
  private static final int MAX_TOPIC_LENGTH = 249;
  private static final int MAX_CACHED_SCHEMAS = 20_000;

  private record EncodedTopics(TopicState state, Map<String, Object> fields) {}

  private record SchemaKey(String table, RecordLayout layout) {}

  private final RecordOptions options;
  private final String topicPrefix;
  private final String database;
  private final Map<SchemaKey, TableSchema> schemas = new HashMap<>();
  private List<SourceRecord> records = new ArrayList<>();

  // Most records of a transaction or snapshot have the offset of the record before them.
  private @Nullable ShardOffset lastOffset;
  private Map<String, Object> lastOffsetMap = Map.of();

  private final Map<Integer, Integer> addedVersions;
  private final Map<Integer, EncodedTopics> topicsByShard = new HashMap<>();

  public RecordFactory(RecordOptions options) {
    this(options, Map.of());
  }

  /** {@code addedVersions} has the version of the cluster file that listed each added shard. */
  public RecordFactory(RecordOptions options, Map<Integer, Integer> addedVersions) {
    this.addedVersions = addedVersions;
    this.options = options;
    topicPrefix = options.topicPrefix();
    database = options.database();
  }

  /** Returns the source partition under which Connect stores the offset of {@code shard}. */
  public static Map<String, String> createPartition(int shard) {
    return Map.of("shard", Integer.toString(shard));
  }

  /**
   * Returns what tells the shard of a stored {@code offset} from others that have had its number.
   */
  public static int getAddedVersion(Map<String, ?> offset) {
    return offset.get(ADDED_VERSION_KEY) instanceof Number version ? version.intValue() : 0;
  }

  public int getRecordCount() {
    return records.size();
  }

  /** Returns the records that were created since the last call. */
  public List<SourceRecord> drainRecords() {
    List<SourceRecord> drained = records;
    records = new ArrayList<>();
    return drained;
  }

  @Override
  public boolean hasSameKeys(String table, TableDefinition before, TableDefinition after) {
    return createSchema(table, RecordLayout.of(before))
        .hasSameKeys(createSchema(table, RecordLayout.of(after)));
  }

  @Override
  public String describeKey(String table, TableDefinition definition) {
    return createSchema(table, RecordLayout.of(definition)).describeKey();
  }

  @Override
  public void writeHeartbeat(ShardOffset offset) {
    addRecord(
        offset,
        "__debezium-heartbeat." + topicPrefix,
        new Struct(HEARTBEAT_KEY).put("serverName", topicPrefix),
        new Struct(HEARTBEAT).put("ts_ms", System.currentTimeMillis()));
  }

  @Override
  public void writeRow(
      ChangeEvent.RowChanged row, RecordLayout layout, ShardOffset previous, ShardOffset next) {
    TableSchema table = getSchema(row.table(), layout);
    Struct before = row.before() == null ? null : table.convertRow(row.before());
    Struct after = row.after() == null ? null : table.convertRow(row.after());
    Struct key =
        table.extractKey(after == null ? requireNonNull(before) : after, row.position().shard());
    boolean hasTombstone = options.emitsTombstones() && after == null && key != null;
    addRecord(
        hasTombstone ? previous : next,
        table.topic,
        key,
        createEnvelope(row, table, before, after));
    if (hasTombstone) {
      addRecord(next, table.topic, key, null);
    }
  }

  private Struct createEnvelope(
      ChangeEvent.RowChanged row,
      TableSchema table,
      @Nullable Struct before,
      @Nullable Struct after) {
    Struct source =
        createSource(row, row.timestampMillis(), row.table(), row.gtid())
            .put("row", row.rowNumber())
            .put("fingerprint", table.fingerprint);
    Struct envelope =
        new Struct(table.envelopeSchema)
            .put("before", before)
            .put("after", after)
            .put("source", source)
            .put("ts_ms", System.currentTimeMillis());
    if (row.operation() == ChangeEvent.Operation.SNAPSHOT) {
      source.put("snapshot", "true");
      return envelope.put("op", "r");
    }
    return envelope
        .put("op", before == null ? "c" : after == null ? "d" : "u")
        .put(
            "transaction",
            new Struct(TableSchema.TRANSACTION)
                .put("id", requireNonNullElse(row.gtid(), source.getString("position")))
                .put("last", row.lastInTransaction()));
  }

  @Override
  public void writeStatement(
      ChangeEvent.SchemaChanged change, ShardOffset previous, ShardOffset next) {
    List<SchemaChangeValue.Part> parts = SchemaChangeValue.splitChange(change);
    for (int index = 0; index < parts.size(); index++) {
      SchemaChangeValue.Part part = parts.get(index);
      String tables = part.operations().stream().map(TableOperation::name).collect(joining(","));
      Struct source = createSource(change, change.timestampMillis(), tables, change.gtid());
      if (parts.size() > 1) {
        source.put("row", (long) index);
      }
      addRecord(
          index == parts.size() - 1 ? next : previous,
          topicPrefix,
          new Struct(SCHEMA_CHANGE_KEY).put("databaseName", database),
          SchemaChangeValue.create(part, change.rolloutId(), database, source));
    }
  }

  private Struct createSource(
      ChangeEvent event, long timestampMillis, String table, @Nullable String gtid) {
    return new Struct(SOURCE)
        .put("connector", "schemalog")
        .put("name", topicPrefix)
        .put("ts_ms", timestampMillis)
        .put("snapshot", "false")
        .put("db", database)
        .put("table", table)
        .put("shard", event.position().shard())
        .put("position", event.position().toString())
        .put("gtid", gtid);
  }

  private void addRecord(
      ShardOffset offset, String topic, @Nullable Struct key, @Nullable Struct value) {
    int shard = offset.getShard();
    if (!offset.equals(lastOffset)) {
      lastOffset = offset;
      EncodedTopics topics = topicsByShard.get(shard);
      if (topics == null || !topics.state().equals(offset.topics())) {
        topics = new EncodedTopics(offset.topics(), offset.topics().toMap());
        topicsByShard.put(shard, topics);
      }
      lastOffsetMap = offset.toMap(topics.fields());
      if (addedVersions.containsKey(shard)) {
        lastOffsetMap.put(ADDED_VERSION_KEY, addedVersions.get(shard));
      }
    }
    records.add(
        new SourceRecord(
            createPartition(shard),
            lastOffsetMap,
            topic,
            key == null ? null : key.schema(),
            key,
            value == null ? null : value.schema(),
            value));
  }

  private TableSchema getSchema(String table, RecordLayout layout) {
    if (schemas.size() > MAX_CACHED_SCHEMAS) {
      schemas.clear();
    }
    return schemas.computeIfAbsent(new SchemaKey(table, layout), _ -> createSchema(table, layout));
  }

  private TableSchema createSchema(String table, RecordLayout layout) {
    return new TableSchema(
        createTopicName(table),
        layout,
        options.hasShardInKey(),
        options.replacesInvalidDates().test(table));
  }

  /** A name that is too long ends with its digest, after a dot, which no escaped name has. */
  private String createTopicName(String table) {
    String topic = String.join(".", topicPrefix, escapeName(database), escapeName(table));
    if (topic.length() <= MAX_TOPIC_LENGTH) {
      return topic;
    }
    String suffix = "." + Fingerprint.digest(topic.getBytes(UTF_8));
    return topic.substring(0, MAX_TOPIC_LENGTH - suffix.length()) + suffix;
  }

  /**
   * Replaces with _uXXXX each dot, each character that a topic name cannot have, and each
   * underscore that would be read as the start of such an escape.
   */
  private static String escapeName(String name) {
    return ESCAPED_CHARACTERS
        .matcher(name)
        .replaceAll(match ->
            match
                .group()
                .chars()
                .mapToObj(unit -> "_u" + HexFormat.of().toHexDigits((char) unit))
                .collect(joining()));
  }
}
