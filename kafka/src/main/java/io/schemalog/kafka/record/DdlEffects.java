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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a statement does to the rows that sinks hold, for which DDL has no events. Rows with
 * new values are sent again. Rows that vanish or change their key cannot be, so the task fails.
 */
record DdlEffects(RecordOptions options, BiFunction<String, TableDefinition, TableSchema> schemas) {
  /** The copies that gh-ost and pt-online-schema-change create and drop in every migration. */
  private static final Pattern MIGRATION_TABLE = Pattern.compile("_+(.+)_(gho|new|ghc|del|old)");

  /** Returns the state after {@code change}, or throws {@link ConnectException}. */
  TopicState applyChange(ChangeEvent.SchemaChanged change, TopicState initial) {
    TopicState state = initial;
    long index = change.position().index();
    for (ChangeEvent.ChangedTable table : change.tables()) {
      boolean isTemporary = MIGRATION_TABLE.matcher(table.name()).matches();
      TableDefinition before = table.before();
      TableDefinition after = table.after();
      if (after != null) {
        TopicState.Removal removal = before == null ? state.findRemoval(table.name(), index) : null;
        checkKeys(change, table, after, removal);
        if (!isTemporary
            && !options.acceptsDdlChange().test(table.name())
            && needsRefresh(change, table, after, removal != null, state)) {
          state = state.withStaleGlobs(List.of(table.name()));
        }
      }
      if (before != null && after == null && !isTemporary) {
        state =
            state.withRemoval(
                table.name(), new TopicState.Removal(index, digestKey(table.name(), before)));
      } else if (before != null && after != null) {
        for (Column column : listRemovedColumns(before, after)) {
          state = state.withRemoval(getRemovalName(column), new TopicState.Removal(index, ""));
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
                && (!name.equals(table.rowSource())
                    || listKeyIds(before).equals(listKeyIds(after)));
    if (!keepsKeys && !options.acceptsKeyChange().test(name)) {
      throw new ConnectException(
          ("The statement at position %s changes the record keys of table %s, so a sink could apply a row's changes out of order: %s."
                  + " Mirror the table again from a snapshot under a new topic.prefix; or, if topic %s has one partition and is not compacted, add the table to accept.key.changes.")
              .formatted(change.position(), name, change.ddl(), schemas.apply(name, after).topic));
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
    Matcher source = MIGRATION_TABLE.matcher(Objects.requireNonNullElse(table.rowSource(), ""));
    boolean isCutOver =
        source.matches()
            && source.group(1).equals(table.name())
            && source.group(2).matches("gho|new");
    if (before != null && (isAltered || isCutOver)) {
      // Only ids show a rename, and those of a copy are unrelated.
      boolean mayRename = isCutOver && !listRemovedColumns(before, after).isEmpty();
      return after.columns().stream()
          .anyMatch(column -> {
            Column old = findColumn(before, column.name());
            return old != null
                ? (isAltered && old.id() != column.id()) || !keepsValues(old, column)
                : mayRename
                    || (isAltered && before.findColumnById(column.id()) != null)
                    || state.findRemoval(getRemovalName(column), change.position().index()) != null
                    || !isFilledBySink(column);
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

  private static boolean keepsValues(Column old, Column column) {
    return (old.type().equals(column.type())
            || TypeConversion.isWidening(old.type(), column.type()))
        && Objects.equals(old.generation(), column.generation());
  }

  /** A sink that adds a column gives its rows NULL, or an integer or short text default. */
  private static boolean isFilledBySink(Column column) {
    if (column.generation() != null || column.autoIncrement()) {
      return false;
    }
    ColumnType type = column.type();
    return column.nullable()
        ? column.defaultValue().equals(ColumnDefault.NULL)
            || column.defaultValue().equals(ColumnDefault.NONE)
        : column.defaultValue() instanceof ColumnDefault.Literal
            && (type.kind() == TypeKind.CHAR
                || type.kind() == TypeKind.VARCHAR
                || (type.family() == TypeKind.Family.INTEGER
                    && type.magnitudeBitCount() < Long.SIZE));
  }

  /** The table is left out, so that one change of thousands of tables is remembered once. */
  private static String getRemovalName(Column column) {
    return "\0" + column.name().toLowerCase(Locale.ROOT);
  }

  private static List<Column> listRemovedColumns(TableDefinition before, TableDefinition after) {
    return before.columns().stream()
        .filter(column -> findColumn(after, column.name()) == null)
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
