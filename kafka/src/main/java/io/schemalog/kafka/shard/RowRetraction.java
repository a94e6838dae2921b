package io.schemalog.kafka.shard;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows that a shard has sent before a replacement, such as TRUNCATE: all since the
 * table was empty, or else those since the operator accepted the replacement and emptied the sinks.
 * Not thread-safe.
 */
final class RowRetraction implements AutoCloseable {
  private final ChangeEvent.SchemaChanged change;
  private final Map<String, LogPosition> startsByTable;
  private final ChangeStreamReader reader;
  private long rowCount;
  private boolean isPruned;

  RowRetraction(
      EventLoop loop,
      ClusterConfig cluster,
      ReaderOptions options,
      ChangeEvent.SchemaChanged change,
      Map<String, LogPosition> startsByTable)
      throws StreamRefusedException {
    this.change = change;
    this.startsByTable = startsByTable;
    options
        .unnamed()
        .shards(List.of(change.position().shard()))
        .tables(List.copyOf(startsByTable.keySet()));
    LogPosition start =
        Collections.min(startsByTable.values(), Comparator.comparingLong(LogPosition::index));
    reader = ChangeStreamReader.open(loop, cluster, options.from(new StartPoint.After(start)));
  }

  /**
   * Returns since when each of {@code tables} is accepted, if {@code change} is its first
   * replacement since then, or else where it was last empty, if {@code change} empties it again.
   */
  static Map<String, LogPosition> findStarts(
      List<String> tables, TopicState state, ChangeEvent.SchemaChanged change) {
    long index = change.position().index();
    Map<String, LogPosition> starts = new HashMap<>();
    for (String table : tables) {
      LogPosition empty = state.findEmptyPosition(table);
      if (empty != null && empty.index() < index && isEmptiedByConnector(table, state, change)) {
        starts.put(table, empty);
      }
      TopicState.Removal previous = state.findRemoval(getRemovalName(table), index);
      for (TableMark acceptance : state.acceptances()) {
        LogPosition since = acceptance.since();
        if (since != null
            && since.index() < index
            && (previous == null || previous.index() <= since.index())
            && WildcardSyntax.GLOB.matches(acceptance.glob(), table)) {
          starts.putIfAbsent(table, since);
        }
      }
    }
    return starts;
  }

  /** Passes on the deletes of the rows that have arrived, and returns whether they are the last. */
  boolean pollDeletes(Consumer<ChangeEvent> listener)
      throws StreamRefusedException, InterruptedException {
    for (ChangeEvent event : pollEvents()) {
      if (event instanceof ChangeEvent.RowChanged row
          && row.after() != null
          && row.position().index() < change.position().index()
          && startsByTable.containsKey(row.table())) {
        listener.accept(
            new ChangeEvent.RowChanged(
                change.position(),
                rowCount++,
                true,
                change.timestampMillis(),
                row.table(),
                ChangeEvent.Operation.DELETE,
                row.after(),
                null,
                change.gtid()));
      }
    }
    LogPosition polled = reader.getCheckpoint().findPosition(change.position().shard());
    return isPruned || (polled != null && polled.index() >= change.position().index());
  }

  TopicState recordCompletion(TopicState initial) {
    TopicState state = initial;
    for (String table : startsByTable.keySet()) {
      if (isEmptiedByConnector(table, initial, change)) {
        state = state.withEmptyTable(table, isPruned ? null : change.position());
        continue;
      }
      state =
          state.withRemoval(
              getRemovalName(table), new TopicState.Removal(change.position().index(), ""));
    }
    return state;
  }

  @Override
  public void close() {
    reader.close();
  }

  private List<ChangeEvent> pollEvents() throws StreamRefusedException, InterruptedException {
    try {
      return reader.poll(Duration.ZERO);
    } catch (PositionPrunedException _) {
      // The statement then fails, unless its acceptance is older than the log and so permanent.
      isPruned = true;
      return List.of();
    }
  }

  private static boolean isEmptiedByConnector(
      String table, TopicState state, ChangeEvent.SchemaChanged change) {
    return change.tables().stream()
            .anyMatch(changed ->
                changed.name().equals(table)
                    && changed.rowSource() == null
                    && keepsKeyTypes(changed, state))
        && state.acceptances().stream()
            .noneMatch(mark -> WildcardSyntax.GLOB.matches(mark.glob(), table));
  }

  /** Otherwise a key can move to another shard, whose row a delete would remove. */
  private static boolean keepsKeyTypes(ChangeEvent.ChangedTable table, TopicState state) {
    return listKeyTypes(
            table.before() != null ? table.before() : state.findFormerDefinition(table.name()))
        .equals(listKeyTypes(table.after()));
  }

  private static List<ColumnType> listKeyTypes(@Nullable TableDefinition table) {
    return table == null
        ? List.of()
        : table.primaryKeyOrdinals().stream().map(table.columnTypes()::get).toList();
  }

  private static String getRemovalName(String table) {
    return table + "\0rows";
  }
}
