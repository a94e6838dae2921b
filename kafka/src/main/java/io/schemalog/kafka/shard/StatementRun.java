package io.schemalog.kafka.shard;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.kafka.sink.SinkException;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.StreamRefusedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Applies the {@link TableChange}s of one statement to a shard's states. Not thread-safe. */
final class StatementRun implements AutoCloseable {
  private final ShardContext context;
  private final ChangeEvent.SchemaChanged change;
  private final TableStates states;
  private final List<TableChange> tableChanges = new ArrayList<>();
  private final List<String> staleTables = new ArrayList<>();
  private final List<String> unsentTables = new ArrayList<>();
  private int checkedCount;
  private int retractedCount;
  private boolean isRegistered;
  private boolean isApplied;

  /** Throws {@link SinkException} if {@code change} changes record keys. */
  StatementRun(
      ShardContext context,
      ChangeEvent.SchemaChanged change,
      TableStates states,
      ShardOffset offset) {
    this.context = context;
    this.change = change;
    this.states = states;
    for (ChangeEvent.ChangedTable table : change.tables()) {
      TableDefinition after = table.after();
      if (after == null || TableRules.isToolTable(table.name())) {
        continue;
      }
      tableChanges.add(
          table.name().equals(table.rowSource())
              ? new Alteration(context, change, table, after, states.editState(table.name(), true))
              : new Replacement(context, change, table, after, states, offset));
      tableChanges.getLast().checkKeys();
    }
  }

  /**
   * Passes on the deletes that must precede the statement, and returns whether the states are those
   * after it.
   *
   * @throws SinkException if sinks cannot follow it
   */
  boolean poll(Consumer<ChangeEvent.RowChanged> deleteListener)
      throws StreamRefusedException, InterruptedException {
    for (; checkedCount < tableChanges.size(); checkedCount++) {
      if (!tableChanges.get(checkedCount).pollCheck()) {
        return false;
      }
    }
    isRegistered = isRegistered || context.fields().pollStatement(listColumnChanges());
    if (!isRegistered) {
      return false;
    }
    for (; retractedCount < tableChanges.size(); retractedCount++) {
      if (!tableChanges.get(retractedCount).pollDeletes(deleteListener)) {
        return false;
      }
    }
    if (!isApplied) {
      isApplied = true;
      tableChanges.forEach(this::applyChange);
      change.tables().forEach(this::applyRemoval);
    }
    return true;
  }

  /** Adds the tables that must be sent again, once {@link #poll} has returned true. */
  TableSelection updateSelection(TableSelection selection) {
    return selection.withStaleTables(staleTables).withUnsentGlobs(unsentTables);
  }

  @Override
  public void close() {
    tableChanges.forEach(TableChange::close);
  }

  private Map<String, List<FieldRegistry.ColumnChange>> listColumnChanges() {
    Map<String, List<FieldRegistry.ColumnChange>> changes = new HashMap<>();
    tableChanges.forEach(table -> changes.put(table.name, table.listColumnChanges()));
    changes.values().removeIf(List::isEmpty);
    return changes;
  }

  private void applyChange(TableChange table) {
    TableChange.Resend resend = table.apply();
    boolean hasMixedFill =
        table.state.filledColumns.stream()
            .anyMatch(context.fields().getFields(table.name)::hasMixedFill);
    if (resend == TableChange.Resend.UNSENT) {
      unsentTables.add(table.name);
    } else if ((resend == TableChange.Resend.STALE || hasMixedFill)
        && !context.getRules().acceptsDdlChange().test(table.name)) {
      staleTables.add(table.name);
    }
  }

  /** Sinks keep the rows of a name that the shard loses. */
  private void applyRemoval(ChangeEvent.ChangedTable table) {
    if (table.after() == null && !TableRules.isToolTable(table.name())) {
      TableState state = states.editState(table.name(), /* exists= */ true);
      state.isDropped = true;
      state.droppedDefinition = state.hasRecords ? table.before() : null;
    }
  }
}
