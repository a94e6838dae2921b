package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a statement does to the rows that sinks hold, for which DDL has no events. Rows with
 * new values are sent again. Rows that vanish or change their key cannot be, so the task fails.
 */
record DdlEffects(RecordOptions options, BiFunction<String, TableDefinition, TableSchema> schemas) {
  /** Returns the state after {@code change}, or throws {@link ConnectException}. */
  TopicState applyChange(ChangeEvent.SchemaChanged change, TopicState initial) {
    TopicState state = initial;
    long index = change.position().index();
    for (ChangeEvent.ChangedTable table : change.tables()) {
      boolean isTemporary = CutOver.isToolTable(table.name());
      TableDefinition before = table.before();
      TableDefinition after = table.after();
      if (after != null) {
        TopicState.Removal removal = before == null ? state.findRemoval(table.name(), index) : null;
        checkKeys(change, table, after, removal);
        if (!isTemporary && decideRefresh(change, table, after, removal != null, state)) {
          state = state.withStaleGlobs(List.of(table.name()));
        }
      }
      if (before != null && after == null && !isTemporary) {
        state =
            state.withRemoval(
                table.name(), new TopicState.Removal(index, digestKey(table.name(), before)));
      } else if (before != null && after != null) {
        for (Column column : subtractColumns(before, after)) {
          state = state.withRemoval(getRemovalName(column), new TopicState.Removal(index, ""));
        }
        for (Column column : subtractColumns(after, before)) {
          if (!column.nullable() && isFilledBySink(column)) {
            state = state.withRemoval(getAdditionName(column), new TopicState.Removal(index, ""));
          }
        }
      }
    }
    return state;
  }

  /** Kafka orders and compacts by the serialized key, so neither would span a change of it. */
  private void checkKeys(
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      TopicState.@Nullable Removal removal) {
    String name = table.name();
    TableDefinition before = table.before();
    boolean keepsKeys =
        before == null
            ? removal == null || removal.keyDigest().equals(digestKey(name, after))
            : schemas.apply(name, before).hasSameKeys(schemas.apply(name, after))
                && keepsKeyColumns(table, before, after);
    if (!keepsKeys && !options.acceptsKeyChange().test(name)) {
      throw new ConnectException(
          ("The statement at position %s changes the record keys of table %s, so a sink could apply a row's changes out of order: %s."
                  + " Mirror the table again from a snapshot under a new topic.prefix; or, if topic %s has one partition and is not compacted, add the table to accept.key.changes.")
              .formatted(change.position(), name, change.ddl(), schemas.apply(name, after).topic));
    }
  }

  /** An operator who accepts a refused statement has emptied the sinks, which need the new rows. */
  private boolean decideRefresh(
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      boolean reusesName,
      TopicState state) {
    boolean isAccepted = options.acceptsDdlChange().test(table.name());
    try {
      return needsRefresh(change, table, after, reusesName, state) && !isAccepted;
    } catch (ConnectException e) {
      if (!isAccepted) {
        throw e;
      }
      return table.rowSource() != null;
    }
  }

  private static boolean needsRefresh(
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      boolean reusesName,
      TopicState state) {
    TableDefinition before = table.before();
    boolean isAltered = table.name().equals(table.rowSource());
    boolean isCutOver =
        CutOver.isCutOver(table) && (before == null || !new CutOver(before, after).mayDropRows());
    if (before != null && (isAltered || isCutOver)) {
      Predicate<String> isRemembered =
          name -> state.findRemoval(name, change.position().index()) != null;
      return after.columns().stream()
          .anyMatch(column -> {
            Column old = findColumn(before, column.name());
            if (isAltered
                ? isRenamedOrReplaced(before, column)
                : new CutOver(before, after).isRenamed(column)) {
              return true;
            }
            if (old == null) {
              return isRemembered.test(getRemovalName(column))
                  || !isFilledBySink(column)
                  || (isCutOver && !subtractColumns(before, after).isEmpty());
            }
            // A sink adds a column with the default of the first record that has it.
            boolean changesDefault =
                old.nullable() != column.nullable()
                    || !old.defaultValue().equals(column.defaultValue())
                    || isFilledBySink(old) != isFilledBySink(column);
            return !keepsValues(old, column)
                || (changesDefault && isRemembered.test(getAdditionName(column)))
                || (isCutOver && old.nullable() && !column.nullable());
          });
    }
    if ((before != null || reusesName) && !isCutOver) {
      throw new ConnectException(
          ("The statement at position %s replaces the rows of table %s without events, so sinks would keep those that it had on shard %d: %s."
                  + " Delete those rows from the sinks, and restart the task with the table in accept.ddl.changes; or mirror the table again from a snapshot under a new topic.prefix.")
              .formatted(change.position(), table.name(), change.position().shard(), change.ddl()));
    }
    return table.rowSource() != null;
  }

  private static boolean keepsKeyColumns(
      ChangeEvent.ChangedTable table, TableDefinition before, TableDefinition after) {
    return table.name().equals(table.rowSource())
        ? listKeyIds(before).equals(listKeyIds(after))
        : !CutOver.isCutOver(table)
            || after.primaryKeyOrdinals().stream()
                .map(after.columns()::get)
                .noneMatch(new CutOver(before, after)::isRenamed);
  }

  private static boolean isRenamedOrReplaced(TableDefinition before, Column column) {
    return !Objects.equals(findColumn(before, column.name()), before.findColumnById(column.id()));
  }

  /** The text of a SET value follows the order of the labels. */
  static boolean keepsValues(Column old, Column column) {
    return (old.type().equals(column.type())
            || (old.type().kind() == TypeKind.SET
                ? TypeConversion.preservesEncoding(old.type(), column.type())
                : TypeConversion.isWidening(old.type(), column.type())))
        && Objects.equals(old.generation(), column.generation());
  }

  /**
   * A sink that adds a column gives its rows NULL, or an integer or short text default that needs
   * no escaping.
   */
  private static boolean isFilledBySink(Column column) {
    if (column.generation() != null || column.autoIncrement()) {
      return false;
    }
    ColumnType type = column.type();
    return column.nullable()
        ? column.defaultValue().equals(ColumnDefault.NULL)
            || column.defaultValue().equals(ColumnDefault.NONE)
        : column.defaultValue() instanceof ColumnDefault.Literal literal
            && literal.value().toString().matches("[\\w .,:/@+-]*")
            && (type.kind() == TypeKind.CHAR
                || type.kind() == TypeKind.VARCHAR
                || (type.family() == TypeKind.Family.INTEGER
                    && type.magnitudeBitCount() < Long.SIZE));
  }

  /** The table is left out, so that one change of thousands of tables is remembered once. */
  private static String getRemovalName(Column column) {
    return "\0" + column.name().toLowerCase(Locale.ROOT);
  }

  private static String getAdditionName(Column column) {
    return getRemovalName(column) + "\0added";
  }

  /** Returns the columns of {@code table} whose names {@code other} lacks. */
  private static List<Column> subtractColumns(TableDefinition table, TableDefinition other) {
    return table.columns().stream()
        .filter(column -> findColumn(other, column.name()) == null)
        .toList();
  }

  /** A record's field has the exact name, and never the alias. */
  private static @Nullable Column findColumn(TableDefinition table, String name) {
    return table.columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  private static List<Integer> listKeyIds(TableDefinition table) {
    return table.primaryKeyOrdinals().stream()
        .map(ordinal -> table.columns().get(ordinal).id())
        .toList();
  }

  private String digestKey(String table, TableDefinition definition) {
    return TopicState.computeDigest(schemas.apply(table, definition).describeKey());
  }
}
