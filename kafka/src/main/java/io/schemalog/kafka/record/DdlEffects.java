package io.schemalog.kafka.record;

import static io.schemalog.kafka.record.SinkColumns.isFilledBySink;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.record.SinkColumns.Precision;
import io.schemalog.kafka.shard.ColumnFills;
import io.schemalog.kafka.shard.SentTypes;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.protocol.stream.FormerName;
import io.schemalog.stream.ChangeEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a statement does to the rows that sinks hold, for which DDL has no events. Rows with
 * new values are sent again. Rows that vanish or change their key cannot be, so the task fails.
 */
record DdlEffects(
    RecordOptions options,
    BiFunction<String, TableDefinition, TableSchema> schemas,
    BiPredicate<String, Column> isColumnSent) {
  /** What a statement does to the rows under one table name. */
  private enum Effect {
    NONE,
    /** They keep their keys, but have other values. */
    CHANGED,
    /** The name had no rows, and has those of another. */
    ARRIVED,
    /** Some may be gone. */
    REPLACED
  }

  /** Returns the state after {@code change}, or throws {@link ConnectException}. */
  TopicState applyChange(ChangeEvent.SchemaChanged change, TopicState initial) {
    TopicState state = initial;
    long index = change.position().index();
    List<String> staleTables = new ArrayList<>();
    List<String> unsentTables = new ArrayList<>();
    List<SentTypes.Entry> sentTypes = new ArrayList<>();
    for (ChangeEvent.ChangedTable logged : change.tables()) {
      String name = logged.name();
      TopicState.Removal removal = findRemoval(logged, initial, index);
      ChangeEvent.ChangedTable table = restoreOriginal(logged, initial, index);
      TableDefinition after = table.after();
      if (after != null) {
        checkKeys(change, table, after, removal);
        boolean isAccepted = options.acceptsDdlChange().test(name);
        if (!isAccepted) {
          checkTypes(change, table, after, initial);
          sentTypes.addAll(listSentTypes(table, after, removal != null, initial));
        }
        boolean hasSentDeletes = change.position().equals(initial.findEmptyPosition(name));
        Effect effect = hasSentDeletes ? Effect.NONE : findEffect(change, logged, initial);
        if (effect == Effect.REPLACED && !isAccepted) {
          throw new ConnectException(
              ("The statement at position %s replaces the rows of table %s without events, so sinks would keep those that it had on shard %d: %s."
                      + " Delete from the sinks the rows of every shard that runs this statement, and restart the task with the table in accept.ddl.changes, which passes it on all shards; or mirror the table again from a snapshot under a new topic.prefix.")
                  .formatted(change.position(), name, change.position().shard(), change.ddl()));
        }
        // No sink can derive rows that it has been emptied of, or has never received.
        if (table.rowSource() != null
            && (effect == Effect.REPLACED
                || (effect == Effect.ARRIVED && !options.isSelected().test(table.rowSource())))) {
          unsentTables.add(name);
        } else if ((effect != Effect.NONE || contradictsFill(table, after, initial))
            && !isAccepted) {
          staleTables.add(name);
        }
        if (table.rowSource() == null
            && !after.primaryKeyOrdinals().isEmpty()
            && !isAccepted
            && !TopicState.isFirstDefinitions(change)) {
          state = state.withEmptyTable(name, change.position());
        } else if (effect != Effect.NONE) {
          state = state.withEmptyTable(name, null);
        }
      }
      state = rememberNames(table, state, index);
    }
    return state
        .withSentTypes(sentTypes)
        .withSelection(
            state.selection().withStaleTables(staleTables).withUnsentGlobs(unsentTables));
  }

  static List<String> listReplacedTables(ChangeEvent.SchemaChanged change, TopicState state) {
    return change.tables().stream()
        .filter(table -> findEffect(change, table, state) == Effect.REPLACED)
        .map(ChangeEvent.ChangedTable::name)
        .toList();
  }

  private static TopicState.@Nullable Removal findRemoval(
      ChangeEvent.ChangedTable table, TopicState state, long index) {
    return table.before() == null ? state.findRemoval(table.name(), index) : null;
  }

  /** A cut-over in two statements first drops the original, or renames it. */
  private static ChangeEvent.ChangedTable restoreOriginal(
      ChangeEvent.ChangedTable table, TopicState state, long index) {
    return CutOver.isCutOver(table) && findRemoval(table, state, index) != null
        ? new ChangeEvent.ChangedTable(
            table.name(),
            state.findFormerDefinition(table.name()),
            table.after(),
            table.rowSource())
        : table;
  }

  private static ColumnFills.Fill createFill(String table, Column column) {
    return new ColumnFills.Fill(
        digestName(column),
        !column.nullable() && column.defaultValue() instanceof ColumnDefault.Literal literal
            ? TopicState.computeDigest(Arrays.deepToString(new Object[] {literal.value()}))
            : "",
        table);
  }

  /** Returns the state once some shard has added {@code column} before the connector's start. */
  static TopicState rememberAddition(String table, Column column, TopicState initial) {
    TopicState state = initial.withFill(createFill(table, column));
    return !column.nullable() && isFilledBySink(column)
        ? state.withRemoval(getAdditionName(column), new TopicState.Removal(0, ""))
        : state;
  }

  /** Returns whether a sink may have filled a new column of {@code table} with another default. */
  private static boolean contradictsFill(
      ChangeEvent.ChangedTable table, TableDefinition after, TopicState state) {
    TableDefinition before = table.before();
    return before != null
        && !CutOver.isToolTable(table.name())
        && subtractColumns(after, before).stream()
            .map(column -> createFill(table.name(), column))
            .anyMatch(fill ->
                !state.fills().listValues(fill.table(), fill.columnDigest()).stream()
                    .allMatch(fill.valueDigest()::equals));
  }

  /** Returns whether a new column gets another default before any row is known to have had it. */
  private boolean changesUnsentFill(String table, Column old, Column column, TopicState state) {
    return !old.equals(column)
        && !createFill(table, old).equals(createFill(table, column))
        && !state.fills().listValues(table, digestName(column)).isEmpty()
        && !isColumnSent.test(table, column);
  }

  TopicState rememberName(FormerName name, TopicState state) {
    String table = name.table();
    TableDefinition before = name.definition();
    if (name.column() == null) {
      return CutOver.isToolTable(table)
          ? state
          : state
              .withRemoval(table, new TopicState.Removal(name.index(), digestKey(table, before)))
              .withFormerDefinition(table, before);
    }
    Column column = Objects.requireNonNull(findColumn(before, name.column()));
    String type = Precision.of(column.type()).format();
    return state
        .withRemoval(getRemovalName(column), new TopicState.Removal(name.index(), ""))
        .withFormerType(new ColumnFills.Fill(digestName(column), type, table))
        .withSentTypes(SinkTypes.describeLength(table, column))
        .withFill(createFill(table, column));
  }

  private TopicState rememberNames(ChangeEvent.ChangedTable table, TopicState initial, long index) {
    TopicState state = initial;
    String name = table.name();
    TableDefinition before = table.before();
    TableDefinition after = table.after();
    if (before != null && after == null) {
      state = rememberName(new FormerName(index, name, null, before), state);
    } else if (before != null && after != null) {
      for (Column column : subtractColumns(before, after)) {
        state = rememberName(new FormerName(index, name, column.name(), before), state);
      }
      for (Column column : after.columns()) {
        Column old = findColumn(before, column.name());
        boolean hasSchemaDefault =
            !column.nullable() && column.defaultValue() instanceof ColumnDefault.Literal;
        if ((hasSchemaDefault || isFilledBySink(column))
            && (old == null
                || changesUnsentFill(name, old, column, initial)
                || (!old.defaultValue().equals(column.defaultValue())
                    && initial.findRemoval(getAdditionName(column), index) != null))) {
          state = state.withFill(createFill(name, column));
        }
      }
      for (Column column : subtractColumns(after, before)) {
        if (!column.nullable() && isFilledBySink(column)) {
          state = state.withRemoval(getAdditionName(column), new TopicState.Removal(index, ""));
        }
      }
    }
    return state;
  }

  /**
   * Returns the types of the new columns of {@code table}, and the types and lengths that others
   * lose.
   */
  private List<SentTypes.Entry> listSentTypes(
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      boolean hasFormerName,
      TopicState state) {
    String name = table.name();
    TableDefinition before = table.before();
    List<SentTypes.Entry> entries = new ArrayList<>();
    if (CutOver.isToolTable(name) || (before == null && hasFormerName)) {
      return entries;
    }
    for (Column column : after.columns()) {
      Column old = before == null ? null : findColumn(before, column.name());
      if (old == null && state.formerTypes().listValues(name, digestName(column)).isEmpty()) {
        entries.addAll(SinkTypes.describeColumn(name, column));
      } else if (old != null
          && !Objects.equals(TextLimit.findLimit(old), TextLimit.findLimit(column))) {
        SinkTypes.describeLength(name, old)
            .forEach(entry -> entries.add(entry.withAccepted(options.skipsTypeChecks(name))));
      }
      if (old != null && !options.skipsTypeChecks(name)) {
        entries.addAll(SinkTypes.describeNarrowing(name, old, column));
      }
    }
    return entries;
  }

  private void checkTypes(
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      TopicState state) {
    String name = table.name();
    TableDefinition before =
        findRemoval(table, state, change.position().index()) != null
            ? state.findFormerDefinition(name)
            : table.before();
    if (before == null || options.skipsTypeChecks(name)) {
      return;
    }
    for (Column column : after.columns()) {
      Column old = before.findColumn(column.name());
      // A sink keeps the column of a name that the table has lost.
      if (old != null
          ? SinkColumns.altersValues(old, column)
          : state.formerTypes().listValues(name, digestName(column)).stream()
              .anyMatch(former ->
                  SinkColumns.roundsValues(Precision.parse(former), Precision.of(column.type())))) {
        throw new ConnectException(
            ("The statement at position %s makes column %s of table %s a %s, so a sink that keeps the former type would round its values or replace labels: %s."
                    + " Alter the column in the sinks, and restart the task with the table in accept.type.changes.")
                .formatted(
                    change.position(), column.name(), name, column.type().toSql(), change.ddl()));
      }
    }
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

  private static Effect findEffect(
      ChangeEvent.SchemaChanged change, ChangeEvent.ChangedTable logged, TopicState state) {
    long index = change.position().index();
    ChangeEvent.ChangedTable table = restoreOriginal(logged, state, index);
    TableDefinition before = table.before();
    TableDefinition after = table.after();
    if (after == null || CutOver.isToolTable(table.name())) {
      return Effect.NONE;
    } else if (before == null) {
      return findRemoval(table, state, index) != null
          ? Effect.REPLACED
          : table.rowSource() == null ? Effect.NONE : Effect.ARRIVED;
    }
    CutOver cutOver = CutOver.isCutOver(table) ? new CutOver(before, after) : null;
    if (cutOver == null
        ? !table.name().equals(table.rowSource())
        : new CopyRejections(cutOver).mayDropRows() || narrowsPartitions(change, table.name())) {
      return Effect.REPLACED;
    }
    Predicate<String> isRemembered = name -> state.findRemoval(name, index) != null;
    return after.columns().stream()
            .anyMatch(column -> changesValues(before, column, cutOver, isRemembered))
        ? Effect.CHANGED
        : Effect.NONE;
  }

  private static boolean narrowsPartitions(ChangeEvent.SchemaChanged change, String table) {
    return change.operations().stream()
        .anyMatch(operation ->
            operation.name().equals(table)
                && operation.fillValues().contains(FillValue.NARROWED_PARTITIONS));
  }

  private static boolean changesValues(
      TableDefinition before,
      Column column,
      @Nullable CutOver cutOver,
      Predicate<String> isRemembered) {
    if (cutOver == null ? isRenamedOrReplaced(before, column) : cutOver.isRenamed(column)) {
      return true;
    }
    Column old = findColumn(before, column.name());
    if (old == null) {
      return isRemembered.test(getRemovalName(column))
          || !isFilledBySink(column)
          || (cutOver != null && !subtractColumns(before, cutOver.after()).isEmpty());
    }
    // A sink adds a column with the default of the first record that has it.
    boolean changesDefault =
        old.nullable() != column.nullable()
            || !old.defaultValue().equals(column.defaultValue())
            || isFilledBySink(old) != isFilledBySink(column);
    return !SinkColumns.keepsValues(old, column)
        || (changesDefault && isRemembered.test(getAdditionName(column)))
        || (cutOver != null
            && (cutOver.mayBeAdded(column) || (old.nullable() && !column.nullable())));
  }

  private static boolean keepsKeyColumns(
      ChangeEvent.ChangedTable table, TableDefinition before, TableDefinition after) {
    CutOver cutOver = new CutOver(before, after);
    return table.name().equals(table.rowSource())
        ? listKeyIds(before).equals(listKeyIds(after))
        : !CutOver.isCutOver(table)
            || after.primaryKeyOrdinals().stream()
                .map(after.columns()::get)
                .noneMatch(column -> cutOver.isRenamed(column) || cutOver.isAdded(column));
  }

  private static boolean isRenamedOrReplaced(TableDefinition before, Column column) {
    return !Objects.equals(findColumn(before, column.name()), before.findColumnById(column.id()));
  }

  /** The table is left out, so that one change of thousands of tables is remembered once. */
  private static String getRemovalName(Column column) {
    return "\0" + column.name().toLowerCase(Locale.ROOT);
  }

  private static String digestName(Column column) {
    return TopicState.computeDigest(getRemovalName(column));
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
