package io.schemalog.kafka.shard;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.table.RowHash;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the rows that a table had before a statement, by rereading the log from its creation. A
 * snapshot cannot show them, since the table has changed or vanished since. Not thread-safe.
 */
final class LoggedRows implements AutoCloseable {
  private final ShardContext context;
  private final String table;
  private final long index;
  private final CompletableFuture<ConnectorResponse.Creation> creation;
  private @Nullable LogReplay replay;
  private @Nullable RowHash hash;
  private boolean isComplete;

  /** {@code index} is that of the statement. */
  LoggedRows(ShardContext context, String table, long index) {
    this.context = context;
    this.table = table;
    this.index = index;
    creation =
        context
            .leader()
            .sendRequest(
                new ConnectorRequest.LocateCreation(table, index),
                ConnectorResponse.Creation.class);
  }

  /** Returns whether {@code table} has, after {@code change}, rows or values without events. */
  static boolean hasUnloggedRows(ChangeEvent.SchemaChanged change, String table) {
    return change.changeId().startsWith("definitions@") || changesUnlogged(change, table);
  }

  /** Like {@link #hasUnloggedRows}, except for the definitions with which a MySQL shard begins. */
  static boolean changesUnlogged(ChangeEvent.SchemaChanged change, String table) {
    return change.operations().stream()
        .anyMatch(
            operation -> operation.name().equals(table) && operation.findUnloggedCause() != null);
  }

  /** Returns whether a row that is carried from {@code before} to {@code after} keeps its hash. */
  static boolean hasSameColumns(@Nullable TableDefinition before, TableDefinition after) {
    return before != null
        && describeColumns(before).equals(describeColumns(after))
        && before.primaryKeyOrdinals().equals(after.primaryKeyOrdinals());
  }

  /** Reads what has arrived, and returns whether {@link #findHash} has its result. */
  boolean poll() throws StreamRefusedException, InterruptedException {
    ConnectorResponse.Creation located = LeaderClient.pollResult(creation);
    if (isComplete || located == null) {
      return isComplete;
    } else if (located.previous() == null) {
      return true;
    }
    if (replay == null) {
      StartPoint start = new StartPoint.After(located.previous());
      replay = LogReplay.openLoggedRows(context, List.of(table), start, index - 1);
    }
    try {
      replay.pollEvents().forEach(this::applyEvent);
      isComplete = replay.isComplete();
    } catch (PositionPrunedException _) {
      hash = null;
      isComplete = true;
    }
    if (isComplete) {
      close();
    }
    return isComplete;
  }

  /** Returns null if the log does not show every row. */
  @Nullable RowHash findHash() {
    return hash;
  }

  @Override
  public void close() {
    if (replay != null) {
      replay.close();
      replay = null;
    }
  }

  private void applyEvent(ChangeEvent event) {
    if (event instanceof ChangeEvent.RowChanged row && row.table().equals(table) && hash != null) {
      hash.applyRow(row);
    } else if (event instanceof ChangeEvent.SchemaChanged change) {
      for (ChangeEvent.ChangedTable changed : change.tables()) {
        // The hash of a dropped table remains that of its last rows.
        if (changed.name().equals(table) && changed.after() != null) {
          hash = hasUnloggedRows(change, table) ? null : applyChange(changed, changed.after());
        }
      }
    }
  }

  private @Nullable RowHash applyChange(ChangeEvent.ChangedTable changed, TableDefinition after) {
    if (changed.rowSource() == null) {
      return new RowHash();
    } else if (hash == null || !table.equals(changed.rowSource())) {
      return null;
    }
    return hash.isEmpty() || hasSameColumns(changed.before(), after) ? hash.copy() : null;
  }

  private static List<List<Object>> describeColumns(TableDefinition definition) {
    return definition.columns().stream().map(LoggedRows::describeColumn).toList();
  }

  private static List<Object> describeColumn(Column column) {
    return List.of(
        column.id(), column.type(), column.nullable(), String.valueOf(column.generation()));
  }
}
