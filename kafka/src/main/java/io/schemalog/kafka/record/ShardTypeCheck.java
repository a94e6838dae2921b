package io.schemalog.kafka.record;

import static io.schemalog.kafka.record.SinkColumns.altersValues;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.shard.SentTypes;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.kafka.shard.TopicState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.connect.errors.ConnectException;

/** Refuses a column whose type on one shard would round the values of another shard in a sink. */
public final class ShardTypeCheck implements ShardComparison.Check {
  private record UnsharedColumn(String table, Column column) {}

  private final RecordOptions options;
  private final Map<Integer, List<UnsharedColumn>> unsharedColumns = new ConcurrentHashMap<>();
  private final Map<Integer, List<SentTypes.Entry>> unsharedTypes = new ConcurrentHashMap<>();

  public ShardTypeCheck(RecordOptions options) {
    this.options = options;
  }

  /**
   * Adds the types that the comparison of {@code shard} has found on one side only. Another shard
   * can still create such a column with a different type or default.
   */
  public TopicState addUnsharedTypes(int shard, TopicState initial) {
    TopicState state = initial;
    List<UnsharedColumn> columns =
        Objects.requireNonNullElse(unsharedColumns.remove(shard), List.of());
    for (UnsharedColumn unshared : columns) {
      state = DdlEffects.rememberAddition(unshared.table(), unshared.column(), state);
    }
    return state.withSentTypes(Objects.requireNonNullElse(unsharedTypes.remove(shard), List.of()));
  }

  @Override
  public void onUnsharedTable(int shard, String table, TableDefinition definition) {
    if (!options.skipsTypeChecks(table)) {
      definition
          .columns()
          .forEach(column -> recordTypes(shard, SinkTypes.describeSentColumn(table, column)));
    }
  }

  private void recordTypes(int shard, List<SentTypes.Entry> entries) {
    unsharedTypes.computeIfAbsent(shard, _ -> new ArrayList<>()).addAll(entries);
  }

  private void recordUnsharedColumns(
      int shard, String table, TableDefinition definition, TableDefinition other) {
    for (Column column : definition.columns()) {
      Column otherColumn = other.findColumn(column.name());
      if (otherColumn == null) {
        unsharedColumns
            .computeIfAbsent(shard, _ -> new ArrayList<>())
            .add(new UnsharedColumn(table, column));
        recordTypes(shard, SinkTypes.describeSentColumn(table, column));
      } else if (!otherColumn.type().equals(column.type())) {
        recordTypes(shard, SinkTypes.describeLength(table, column));
      }
    }
  }

  @Override
  public void checkVersions(
      String table, ShardComparison.Version own, ShardComparison.Version other) {
    if (options.skipsTypeChecks(table)) {
      return;
    }
    recordUnsharedColumns(own.shard(), table, own.definition(), other.definition());
    recordUnsharedColumns(own.shard(), table, other.definition(), own.definition());
    for (Column column : own.definition().columns()) {
      Column otherColumn = other.definition().findColumn(column.name());
      if (otherColumn != null
          && (altersValues(column, otherColumn) || altersValues(otherColumn, column))) {
        throw new ConnectException(
            ("Column %s of table %s is a %s on shard %d and a %s on shard %d, so a sink that takes the type of its first record would round or replace values."
                    + " Give the sinks a column that holds both, and restart the task with the table in accept.type.changes.")
                .formatted(
                    column.name(),
                    table,
                    column.type().toSql(),
                    own.shard(),
                    otherColumn.type().toSql(),
                    other.shard()));
      }
    }
  }
}
