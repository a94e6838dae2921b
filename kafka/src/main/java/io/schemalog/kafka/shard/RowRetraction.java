package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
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
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows that a shard has sent before a replacement, such as TRUNCATE: all since the
 * table was empty, or else those since the operator accepted the replacement and emptied the sinks.
 * Not thread-safe.
 */
final class RowRetraction implements AutoCloseable {
  private static final String PASSED_SUFFIX = "\0passed";

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final ReaderOptions options;
  private final ChangeEvent.SchemaChanged change;
  private final Map<String, LogPosition> startsByTable;
  private ChangeStreamReader reader;
  private long rowCount;
  private boolean isPruned;

  RowRetraction(
      EventLoop loop,
      ClusterConfig cluster,
      ReaderOptions options,
      ChangeEvent.SchemaChanged change,
      Map<String, LogPosition> startsByTable)
      throws StreamRefusedException {
    this.loop = loop;
    this.cluster = cluster;
    this.options = options;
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

  /**
   * Returns the state once accept.ddl.changes is {@code globs}. The operator has emptied the sinks
   * for another shard's failure, so a table whose replacement this shard has passed is sent again.
   */
  static TopicState acceptGlobs(
      TopicState state, List<String> globs, @Nullable LogPosition position) {
    GlobSet accepted = new GlobSet(globs);
    List<TableMark> passed =
        state.emptyTables().stream()
            .filter(mark ->
                accepted.coversGlob(mark.glob())
                    && state.findRemoval(mark.glob() + PASSED_SUFFIX, Long.MAX_VALUE) != null)
            .toList();
    // If the accepted statement is a later one, its deletes must also cover those rows.
    return state
        .withAcceptedGlobs(globs, passed.isEmpty() ? position : passed.getFirst().since())
        .withSelection(
            state.selection().withUnsentGlobs(passed.stream().map(TableMark::glob).toList()));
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
    return polled != null && polled.index() >= change.position().index();
  }

  TopicState recordCompletion(TopicState initial) {
    TopicState state = initial;
    for (String table : startsByTable.keySet()) {
      if (isEmptiedByConnector(table, initial, change)) {
        state =
            state
                .withEmptyTable(table, isPruned ? null : change.position())
                .withRemoval(
                    table + PASSED_SUFFIX, new TopicState.Removal(change.position().index(), ""));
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
      // The statement then fails, unless it is accepted.
      isPruned = true;
      reader.close();
      reader = ChangeStreamReader.open(loop, cluster, options.from(StartPoint.EARLIEST));
      return List.of();
    }
  }

  private static boolean isEmptiedByConnector(
      String table, TopicState state, ChangeEvent.SchemaChanged change) {
    return change.tables().stream()
            .anyMatch(changed ->
                changed.name().equals(table)
                    && changed.rowSource() == null
                    && keepsDefinition(changed, state))
        && state.acceptances().stream()
            .noneMatch(mark -> WildcardSyntax.GLOB.matches(mark.glob(), table));
  }

  /** Otherwise a key can move to another shard, and a sink can apply a former default. */
  private static boolean keepsDefinition(ChangeEvent.ChangedTable table, TopicState state) {
    return Objects.equals(
        table.before() != null ? table.before() : state.findFormerDefinition(table.name()),
        table.after());
  }

  private static String getRemovalName(String table) {
    return table + "\0rows";
  }
}
