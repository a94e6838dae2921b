package io.schemalog.kafka.shard;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.sink.SinkColumns;
import io.schemalog.kafka.table.RowHash;
import io.schemalog.kafka.table.TableState;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A statement after which a table has the same rows, perhaps with other values. If it changes rows
 * without events, the keys of the next snapshot must show that.
 */
final class Alteration extends TableChange {
  private final TableDefinition before;

  Alteration(
      ShardContext context,
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      TableState state) {
    super(context, change, table, after, state);
    before = Objects.requireNonNull(table.before());
  }

  @Override
  boolean keepsKeys() {
    return context.output().hasSameKeys(name, before, after)
        && listKeyIds(before).equals(listKeyIds(after));
  }

  @Override
  boolean pollCheck() {
    return true;
  }

  @Override
  boolean pollDeletes(Consumer<ChangeEvent.RowChanged> listener) {
    return true;
  }

  @Override
  Resend apply() {
    boolean isUnlogged = LoggedRows.hasUnloggedRows(change, name);
    Predicate<Column> isChanged = column -> isUnlogged || changesValues(column);
    boolean isStale =
        isUnlogged || (keepsSinkRows() && after.columns().stream().anyMatch(isChanged));
    boolean mustVerify =
        isUnlogged && keepsSinkRows() && !context.getRules().acceptsPartialCopy().test(name);
    boolean losesKeys = (isUnlogged && !mustVerify) || (keepsSinkRows() && !keepsKeys());
    RowHash hash = state.hash == null || losesKeys ? null : projectHash(state.hash, isChanged);
    updateColumnSets();
    state.hash = hash;
    if (mustVerify) {
      state.unverifiedReplacement = change.position();
      state.hasPassedReplacement = true;
    }
    if (isUnlogged || losesKeys) {
      state.emptySince = null;
      state.hasRecords = true;
    }
    return isStale ? Resend.STALE : Resend.NONE;
  }

  @Override
  public void close() {}

  @Override
  boolean keepsSinkRows() {
    return !state.isEmpty();
  }

  private boolean changesValues(Column column) {
    Column old = findOriginal(column);
    if (!Objects.equals(old, before.findColumnById(column.id()))) {
      return true; // It is renamed, or has taken the name of another.
    }
    return old == null ? !reliesOnFill(column) : !SinkColumns.keepsValues(old, column);
  }

  private static List<Integer> listKeyIds(TableDefinition table) {
    return table.primaryKeyOrdinals().stream()
        .map(ordinal -> table.columns().get(ordinal).id())
        .toList();
  }
}
