package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.shard.SentTypes;
import io.schemalog.kafka.shard.TopicState;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The {@link SentTypes} of all shards. A sink creates a column from the first record of any shard,
 * and never alters it, so each type must hold the values of every shard. Not thread-safe.
 */
final class SinkTypes {
  /** Beyond this, only the types that are still in an offset are learned again. */
  private static final int MAX_COLUMN_COUNT = 100_000;

  /** Marks the type of a column's first row, and each type of its creation that a row has had. */
  private static final String ROW_PREFIX = "row ";

  /** Marks the type that a column had before a shard narrowed it. */
  private static final String FORMER_PREFIX = "former ";

  /** Marks a former type that the table's first row rounds, and that any shard may still have. */
  private static final String SHARED_PREFIX = "shared ";

  private record ColumnKey(String table, String column) {}

  private record LimitedColumn(String name, TextLimit limit, SentTypes.Entry entry) {}

  private record LimitedTable(TableDefinition definition, List<LimitedColumn> columns) {}

  private final RecordOptions options;
  private final Map<ColumnKey, Set<SentTypes.Entry>> entriesByColumn = new HashMap<>();
  private final Map<String, LimitedTable> limitsByTable = new HashMap<>();

  /** Entries that no shard's {@link TopicState} has yet. */
  private final List<SentTypes.Entry> unsavedEntries = new ArrayList<>();

  /** The tables that are known to have a record. */
  private final Set<String> sentTables = new HashSet<>();

  private final Map<String, TableDefinition> lastDefinitionsByTable = new HashMap<>();

  /** For each entry with {@link #SHARED_PREFIX}, the shards whose state has got its type. */
  private final Map<SentTypes.Entry, Set<Integer>> shardsBySharedEntry = new HashMap<>();

  private final boolean startsWithSnapshot;

  SinkTypes(RecordOptions options, boolean startsWithSnapshot) {
    this.options = options;
    this.startsWithSnapshot = startsWithSnapshot;
  }

  /** Returns an entry for the type of {@code old}, if that of {@code column} rounds its values. */
  static List<SentTypes.Entry> describeNarrowing(String table, Column old, Column column) {
    ValueType former = ValueType.of(old.type());
    return !old.type().equals(column.type()) && ValueType.of(column.type()).roundsValues(former)
        ? List.of(createEntry(table, column, FORMER_PREFIX + former.format()))
        : List.of();
  }

  /** Returns the entries for a {@code column} that a sink may not have created yet. */
  static List<SentTypes.Entry> describeColumn(String table, Column column) {
    List<SentTypes.Entry> entries = new ArrayList<>(describeLength(table, column));
    entries.add(createEntry(table, column, ValueType.of(column.type()).format()));
    return entries;
  }

  /** Returns the entries for a {@code column} whose rows may have been sent already. */
  static List<SentTypes.Entry> describeSentColumn(String table, Column column) {
    List<SentTypes.Entry> entries = new ArrayList<>(describeColumn(table, column));
    entries.add(createRowEntry(table, column));
    return entries;
  }

  /** Returns the entry for the {@link TextLimit} of {@code column}, if it has one. */
  static List<SentTypes.Entry> describeLength(String table, Column column) {
    TextLimit limit = TextLimit.findLimit(column);
    return limit == null ? List.of() : List.of(createEntry(table, column, limit.format()));
  }

  List<SentTypes.Entry> getUnsavedEntries() {
    return unsavedEntries;
  }

  void addEntries(Collection<SentTypes.Entry> entries) {
    if (entriesByColumn.size() > MAX_COLUMN_COUNT) {
      entriesByColumn.clear();
      limitsByTable.clear();
      shardsBySharedEntry.clear();
    }
    for (SentTypes.Entry entry : entries) {
      if (entry.type().startsWith(SHARED_PREFIX)) {
        shardsBySharedEntry.putIfAbsent(entry, new HashSet<>());
      }
      var key = new ColumnKey(entry.table(), entry.column());
      if (entriesByColumn.computeIfAbsent(key, _ -> new HashSet<>()).add(entry)) {
        limitsByTable.remove(entry.table());
      }
    }
  }

  /** Returns whether a row is known to have had the new {@code column}. */
  boolean isColumnSent(String table, Column column) {
    return getEntries(table, foldName(column)).stream().anyMatch(SinkTypes::isRowType);
  }

  void addSentTables(Collection<String> tables) {
    sentTables.addAll(tables);
  }

  /**
   * Adds to the {@code state} of {@code shard} the types that a table's first row rounds. The
   * column can be older than the connector, so that no statement has put its type there.
   */
  TopicState addSharedTypes(int shard, TopicState state) {
    List<SentTypes.Entry> added = new ArrayList<>();
    shardsBySharedEntry.forEach((shared, shards) -> {
      if (shards.add(shard)) {
        added.add(replacePrefix(shared, SHARED_PREFIX, ""));
        // This task can have sent a row of that type before it read the entry.
        var sent = replacePrefix(shared, SHARED_PREFIX, ROW_PREFIX);
        TableDefinition definition = lastDefinitionsByTable.get(shared.table());
        Column column = definition == null ? null : definition.findColumn(shared.column());
        // A task that has failed at such a row has stored no entry for it.
        if (options.acceptsTypeChange().test(shared.table())
            || (column != null && createRowEntry(shared.table(), column).equals(sent))) {
          added.add(sent);
        }
      }
    });
    return state.withSentTypes(added);
  }

  /**
   * Throws {@link ConnectException} if a type in {@code state} conflicts with that of another
   * shard. Once the conflict is accepted, the rows that a sink may have rounded become stale.
   */
  TopicState reconcileTypes(TopicState state) {
    addEntries(state.sentTypes().entries());
    List<String> staleTables = new ArrayList<>();
    for (SentTypes.Entry own : state.sentTypes().entries()) {
      for (SentTypes.Entry other : getEntries(own.table(), own.column())) {
        if (!own.isAccepted() && hasConflict(own, other)) {
          requireAcceptance(own, other);
          unsavedEntries.addAll(List.of(own.withAccepted(true), other.withAccepted(true)));
          if (roundsValues(other, own) && !options.acceptsDdlChange().test(own.table())) {
            staleTables.add(own.table());
          }
        }
      }
    }
    if (unsavedEntries.isEmpty()) {
      return state;
    }
    TopicState reconciled = state.withSentTypes(unsavedEntries);
    unsavedEntries.clear();
    return reconciled.withSelection(state.selection().withStaleTables(staleTables));
  }

  /** Throws {@link ConnectException} if a sink would cut a text of {@code row} without an error. */
  void checkRow(ChangeEvent.RowChanged row) {
    if (startsWithSnapshot && row.operation() != ChangeEvent.Operation.INSERT) {
      sentTables.add(row.table()); // The snapshot or an insert has had this row.
    }
    Row after = row.after();
    if (after == null) {
      return;
    }
    for (LimitedColumn column : listLimitedColumns(row.table(), after.definition())) {
      TextLimit limit = column.limit();
      if (!(after.get(column.name()) instanceof String value) || limit.holdsValue(value)) {
        continue;
      }
      // A sink passes a value that it refuses only once its column has been widened.
      if (!limit.refusesValue(value) && !options.skipsTypeChecks(row.table())) {
        throw new ConnectException(
            ("A row at position %s has trailing white space in column %s of table %s, which a sink that has created the column as %s(%d) would cut."
                    + " Widen the column in the sinks, and restart the task with the table in accept.type.changes.")
                .formatted(
                    row.position(), column.name(), row.table(), limit.kind(), limit.length()));
      }
      unsavedEntries.add(column.entry().withAccepted(true));
      addEntries(unsavedEntries);
    }
  }

  private List<LimitedColumn> listLimitedColumns(String table, TableDefinition definition) {
    LimitedTable cached = limitsByTable.get(table);
    if (cached != null && cached.definition().equals(definition)) {
      return cached.columns();
    }
    List<LimitedColumn> columns = new ArrayList<>();
    for (Column column : definition.columns()) {
      recordRowType(table, column);
      Set<SentTypes.Entry> entries = getEntries(table, foldName(column));
      for (SentTypes.Entry entry : entries) {
        TextLimit limit = TextLimit.parse(entry.type());
        if (limit != null && !limit.holdsType(column.type()) && !isAccepted(entry)) {
          columns.add(new LimitedColumn(column.name(), limit, entry));
        }
      }
    }
    sentTables.add(table);
    lastDefinitionsByTable.put(table, definition);
    limitsByTable.put(table, new LimitedTable(definition, columns));
    return columns;
  }

  /** A shard can narrow a new column before any row has made a sink create it. */
  private void recordRowType(String table, Column column) {
    Set<SentTypes.Entry> entries = getEntries(table, foldName(column));
    if (entries.isEmpty()) {
      return;
    }
    var sent = createRowEntry(table, column);
    boolean isFirstRow = entries.stream().noneMatch(SinkTypes::isRowType);
    boolean isCreatedType =
        entries.stream().anyMatch(entry -> sent.type().equals(ROW_PREFIX + entry.type()));
    if (!entries.contains(sent) && (isFirstRow || isCreatedType)) {
      unsavedEntries.add(sent);
      if (isFirstRow) {
        unsavedEntries.addAll(describeLength(table, column));
        if (!sentTables.contains(table)) {
          recordRoundedTypes(sent, entries);
        }
      }
      addEntries(unsavedEntries);
    }
  }

  private void recordRoundedTypes(SentTypes.Entry firstRow, Set<SentTypes.Entry> entries) {
    for (SentTypes.Entry entry : entries) {
      if (entry.type().startsWith(FORMER_PREFIX)) {
        var former = replacePrefix(entry, FORMER_PREFIX, "");
        if (roundsValues(firstRow, former)) {
          unsavedEntries.add(former);
          unsavedEntries.add(replacePrefix(entry, FORMER_PREFIX, SHARED_PREFIX));
        }
      }
    }
  }

  private boolean hasConflict(SentTypes.Entry own, SentTypes.Entry other) {
    return !isRowType(own)
        && !other.type().equals(ROW_PREFIX + own.type())
        && (roundsValues(other, own) || (!isRowType(other) && roundsValues(own, other)))
        && hasSentRow(own)
        && hasSentRow(other);
  }

  private boolean hasSentRow(SentTypes.Entry entry) {
    return isRowType(entry)
        || getEntries(entry.table(), entry.column()).stream()
            .anyMatch(sent -> sent.type().equals(ROW_PREFIX + entry.type()));
  }

  private void requireAcceptance(SentTypes.Entry own, SentTypes.Entry other) {
    if (!options.skipsTypeChecks(own.table()) && !(isAccepted(own) && isAccepted(other))) {
      throw new ConnectException(
          ("Shards have created column %s of table %s as %s and as %s, so a sink that takes the type of its first record would round or replace values."
                  + " Give the sinks a column that holds both, and restart the task with the table in accept.type.changes, which sends the affected rows again.")
              .formatted(
                  own.column(),
                  own.table(),
                  parseType(own).describe(),
                  parseType(other).describe()));
    }
  }

  private boolean isAccepted(SentTypes.Entry entry) {
    return getEntries(entry.table(), entry.column()).contains(entry.withAccepted(true));
  }

  private Set<SentTypes.Entry> getEntries(String table, String column) {
    return entriesByColumn.getOrDefault(new ColumnKey(table, column), Set.of());
  }

  private static boolean roundsValues(SentTypes.Entry sink, SentTypes.Entry source) {
    return !sink.type().equals(source.type())
        && isValueType(sink)
        && isValueType(source)
        && parseType(sink).roundsValues(parseType(source));
  }

  private static boolean isValueType(SentTypes.Entry entry) {
    return !entry.type().startsWith(FORMER_PREFIX)
        && !entry.type().startsWith(SHARED_PREFIX)
        && TextLimit.parse(entry.type()) == null;
  }

  private static SentTypes.Entry replacePrefix(
      SentTypes.Entry entry, String prefix, String replacement) {
    return new SentTypes.Entry(
        entry.table(),
        entry.column(),
        replacement + entry.type().substring(prefix.length()),
        false);
  }

  private static boolean isRowType(SentTypes.Entry entry) {
    return entry.type().startsWith(ROW_PREFIX);
  }

  private static ValueType parseType(SentTypes.Entry entry) {
    return ValueType.parse(entry.type().substring(isRowType(entry) ? ROW_PREFIX.length() : 0));
  }

  private static SentTypes.Entry createRowEntry(String table, Column column) {
    return createEntry(table, column, ROW_PREFIX + ValueType.of(column.type()).format());
  }

  private static SentTypes.Entry createEntry(String table, Column column, String type) {
    return new SentTypes.Entry(table, foldName(column), type, false);
  }

  private static String foldName(Column column) {
    return column.name().toLowerCase(Locale.ROOT);
  }
}
