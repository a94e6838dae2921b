package io.schemalog.kafka.sink;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.stream.RegistryEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One task's copy of the {@link TopicFields} of all tables, which the tasks of a topic prefix
 * share. A task registers what its records will say before it sends one. A method that needs a
 * write starts it, and must be called again. Not thread-safe.
 */
public final class FieldRegistry {
  /** The shard that stores the registry. */
  public static final int SHARD = 0;

  /** The key of the former types that apply to every table. */
  public static final String ALL_TABLES = "\0";

  /** No table's name begins with it. */
  private static final String MARKER_PREFIX = "\0";

  /** How soon a task learns that another has mixed a fill on which its shards rely. */
  private static final Duration READ_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_LAYOUTS_PER_TABLE = 8;

  /** What a statement has done to {@code column} of {@code definition}. */
  public record ColumnChange(TableDefinition definition, Column column, boolean reliesOnFill) {}

  private final Registry registry;
  private final TableRules rules;
  private final Map<String, TopicFields> fieldsByTable = new HashMap<>();
  private final Map<String, Map<TableDefinition, RecordLayout>> layoutsByTable = new HashMap<>();
  private final Set<String> mixedTables = new HashSet<>();
  private @Nullable CompletableFuture<Registry.Contents> request;
  private Deadline nextRead = Deadline.after(Duration.ZERO);
  private boolean isLoaded;
  private boolean isAwaited;
  private long version;
  private long mixedRevision;

  public FieldRegistry(Registry registry, TableRules rules) {
    this.registry = registry;
    this.rules = rules;
  }

  /** Applies a response that has arrived, and reads the other tasks' writes when that is due. */
  public void poll() {
    Registry.Contents contents = request == null ? null : LeaderClient.pollResult(request);
    if (contents != null) {
      request = null;
      isLoaded = true;
      isAwaited = false;
      version = contents.version();
      nextRead = Deadline.after(READ_INTERVAL);
      contents.values().forEach((table, bytes) -> putFields(table, TopicFields.parse(bytes)));
    } else if (request == null && nextRead.hasPassed()) {
      request = registry.readAfter(version);
    }
  }

  /**
   * Returns the layout of the records of {@code definition}, or null until it is registered.
   *
   * @throws SinkException if a sink could alter their values, or those of another shard
   */
  public @Nullable RecordLayout pollLayout(String table, TableDefinition definition) {
    RecordLayout layout = layoutsByTable.getOrDefault(table, Map.of()).get(definition);
    if (layout != null) {
      return layout;
    }
    UnaryOperator<TopicFields> update =
        fields -> fields.withRecords(table, definition, acceptsTypes(table));
    if (!TableRules.isToolTable(table) && !pollUpdates(Map.of(table, update))) {
      return null;
    }
    var layouts = layoutsByTable.computeIfAbsent(table, _ -> new HashMap<>());
    if (layouts.size() >= MAX_LAYOUTS_PER_TABLE) {
      layouts.clear();
    }
    return layouts.computeIfAbsent(definition, getFields(table)::createLayout);
  }

  /**
   * Returns whether the {@code changes} of a statement, by table, are registered.
   *
   * @throws SinkException if a sink could alter the values of a new type
   */
  public boolean pollStatement(Map<String, List<ColumnChange>> changes) {
    Map<String, UnaryOperator<TopicFields>> updates = new HashMap<>();
    changes.forEach(
        (table, columns) -> updates.put(table, fields -> applyChanges(table, columns, fields)));
    return changes.isEmpty() || pollUpdates(updates);
  }

  /** Returns whether the idempotent {@code updates}, by table, leave the registry as it is. */
  public boolean pollUpdates(Map<String, UnaryOperator<TopicFields>> updates) {
    poll();
    if (!isLoaded) {
      return false;
    }
    List<RegistryEntry> writes = new ArrayList<>();
    updates.forEach((table, update) -> {
      TopicFields current = getFields(table);
      TopicFields updated = update.apply(current);
      if (!updated.equals(current)) {
        writes.add(new RegistryEntry(table, updated.toBytes()));
      }
    });
    if (!writes.isEmpty() && request == null) {
      request = writeOrRead(Registry.selectBatch(writes));
    }
    isAwaited |= !writes.isEmpty();
    return writes.isEmpty();
  }

  /** Returns whether {@link #hasMarker}, and otherwise stores the non-empty {@code name}. */
  public boolean pollMarker(String name) {
    poll();
    if (isLoaded && request == null && !hasMarker(name)) {
      var marker = new RegistryEntry(MARKER_PREFIX + name, TopicFields.EMPTY.toBytes());
      request = writeOrRead(List.of(marker));
      isAwaited = true;
    }
    return hasMarker(name);
  }

  /** Returns whether this copy has the marker {@code name}, and so each write before it. */
  public boolean hasMarker(String name) {
    return fieldsByTable.containsKey(MARKER_PREFIX + name);
  }

  /** Returns whether a caller waits for the request in flight. */
  public boolean isWriting() {
    return isAwaited;
  }

  public TopicFields getFields(String table) {
    TopicFields fields = fieldsByTable.getOrDefault(table, TopicFields.EMPTY);
    for (var type : fieldsByTable.getOrDefault(ALL_TABLES, TopicFields.EMPTY).formerTypes()) {
      fields = fields.withFormerType(type);
    }
    return fields;
  }

  /** Returns the tables that have a field for which {@link TopicFields#hasMixedFill}. */
  public Set<String> getMixedTables() {
    return mixedTables;
  }

  /** Returns a number that changes whenever another field may have a mixed fill. */
  public long getMixedRevision() {
    return mixedRevision;
  }

  private TopicFields applyChanges(String table, List<ColumnChange> changes, TopicFields initial) {
    TopicFields fields = initial;
    for (ColumnChange change : changes) {
      boolean isInKey = TopicFields.isInKey(change.definition(), change.column());
      fields =
          fields.withStatement(
              table, change.column(), isInKey, change.reliesOnFill(), acceptsTypes(table));
    }
    return fields;
  }

  private boolean acceptsTypes(String table) {
    return rules.acceptsTypeChange().test(table) || rules.acceptsDdlChange().test(table);
  }

  /** The result has {@code writes}, or else the records of the task that has written first. */
  private CompletableFuture<Registry.Contents> writeOrRead(List<RegistryEntry> writes) {
    long expectedVersion = version;
    TreeMap<String, byte[]> values = new TreeMap<>();
    writes.forEach(write -> values.put(write.key(), write.value()));
    return registry
        .write(expectedVersion, writes)
        .thenCompose(written ->
            written.isPresent()
                ? CompletableFuture.completedFuture(
                    new Registry.Contents(written.getAsLong(), values))
                : registry.readAfter(expectedVersion));
  }

  private void putFields(String table, TopicFields fields) {
    TopicFields previous = fieldsByTable.getOrDefault(table, TopicFields.EMPTY);
    fieldsByTable.put(table, fields);
    layoutsByTable.remove(table);
    if (fields.fields().keySet().stream()
        .anyMatch(name -> fields.hasMixedFill(name) && !previous.hasMixedFill(name))) {
      mixedTables.add(table);
      mixedRevision++;
    }
  }
}
