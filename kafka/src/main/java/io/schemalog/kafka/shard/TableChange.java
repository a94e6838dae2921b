package io.schemalog.kafka.shard;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.kafka.sink.SinkColumns;
import io.schemalog.kafka.sink.SinkException;
import io.schemalog.kafka.table.RowHash;
import io.schemalog.kafka.table.TableState;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.StreamRefusedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does to the rows that sinks hold under one table name, for which DDL has no
 * events. Its methods are called in the order in which they are declared. Not thread-safe.
 */
abstract sealed class TableChange implements AutoCloseable permits Alteration, Replacement {
  /** Whether the table's rows must be sent again. */
  enum Resend {
    NONE,
    /** Unless its sinks apply DDL themselves. */
    STALE,
    /** No sink can derive them. */
    UNSENT
  }

  final ShardContext context;
  final ChangeEvent.SchemaChanged change;
  final String name;
  final TableState state;

  /** The name's last definition before the statement, if it is known. */
  final @Nullable TableDefinition original;

  final TableDefinition after;

  TableChange(
      ShardContext context,
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      TableState state) {
    this.context = context;
    this.change = change;
    this.name = table.name();
    this.state = state;
    this.original = table.before() != null ? table.before() : state.droppedDefinition;
    this.after = after;
  }

  /** Returns whether the record keys stay. Kafka orders and compacts by the serialized key. */
  abstract boolean keepsKeys();

  /** Returns whether the evidence has arrived, or throws if sinks cannot follow the statement. */
  abstract boolean pollCheck() throws StreamRefusedException, InterruptedException;

  /** Returns the columns whose type or fill the {@link FieldRegistry} must know. */
  final List<FieldRegistry.ColumnChange> listColumnChanges() {
    List<FieldRegistry.ColumnChange> changes = new ArrayList<>();
    for (Column column : after.columns()) {
      Column old = findOriginal(column);
      if (old == null || !old.type().equals(column.type())) {
        changes.add(new FieldRegistry.ColumnChange(after, column, reliesOnFill(column)));
      }
    }
    return changes;
  }

  /** Passes on the deletes that must precede the statement, and returns whether none remains. */
  abstract boolean pollDeletes(Consumer<ChangeEvent.RowChanged> listener)
      throws StreamRefusedException, InterruptedException;

  /** Updates {@link #state}. */
  abstract Resend apply();

  @Override
  public abstract void close();

  /** Returns whether sinks keep rows, whose columns then follow the statement. */
  abstract boolean keepsSinkRows();

  final void checkKeys() {
    if (!keepsKeys() && !context.getRules().acceptsKeyChange().test(name)) {
      throw new SinkException(
          ("The statement at position %s changes the record keys of table %s, so a sink could apply a row's changes out of order: %s."
                  + " Mirror the table again from a snapshot under a new topic.prefix; or, if its topic has one partition and is not compacted, add the table to accept.key.changes.")
              .formatted(change.position(), name, change.ddl()));
    }
  }

  /** A record's field has the exact name, and never the alias. */
  final @Nullable Column findOriginal(Column column) {
    Column old = original == null ? null : original.findColumn(column.name());
    return old != null && old.name().equals(column.name()) ? old : null;
  }

  /**
   * Returns whether {@code column} is new to this shard's rows, and a sink gives them its default.
   */
  final boolean reliesOnFill(Column column) {
    return keepsSinkRows()
        && original != null
        && original.findColumn(column.name()) == null
        && !state.droppedColumns.contains(SinkColumns.foldName(column))
        && SinkColumns.isFilledBySink(column);
  }

  /**
   * Returns the hash of the sinks' rows, which is {@code hash} before the statement, in the columns
   * of {@link #after}. Those that satisfy {@code isChanged} get an unknown sum.
   */
  final RowHash projectHash(RowHash hash, Predicate<Column> isChanged) {
    long[] sums = new long[after.columns().size()];
    for (int ordinal = 0; ordinal < sums.length; ordinal++) {
      Column column = after.columns().get(ordinal);
      if (isChanged.test(column)) {
        sums[ordinal] = hash.createUnknownSum();
      } else if (original != null && findOriginal(column) != null) {
        sums[ordinal] = hash.getColumnSum(original.findOrdinal(column.name()));
      } else if (reliesOnFill(column)) {
        sums[ordinal] =
            hash.computeConstantSum(
                column.defaultValue() instanceof ColumnDefault.Literal fill ? fill.value() : null);
      } else {
        sums[ordinal] = hash.createUnknownSum();
      }
    }
    return hash.withColumnSums(sums);
  }

  /** Records the columns that sinks fill, and those whose values they keep. */
  final void updateColumnSets() {
    Set<String> filled = new HashSet<>();
    Set<String> dropped = new HashSet<>();
    if (keepsSinkRows()) {
      dropped.addAll(state.droppedColumns);
      if (original != null) {
        original.columns().forEach(column -> dropped.add(SinkColumns.foldName(column)));
      }
      for (Column column : after.columns()) {
        String folded = SinkColumns.foldName(column);
        dropped.remove(folded);
        if (reliesOnFill(column) || state.filledColumns.contains(folded)) {
          filled.add(folded);
        }
      }
    }
    state.filledColumns = Set.copyOf(filled);
    state.droppedColumns = Set.copyOf(dropped);
  }
}
