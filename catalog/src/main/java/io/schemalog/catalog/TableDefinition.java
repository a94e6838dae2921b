package io.schemalog.catalog;

import static java.util.function.Function.identity;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a table, without its name. Immutable and interned: a process holds each distinct
 * definition once, and the definitions share their equal columns and indexes.
 */
public final class TableDefinition {
  /** Without lineages. A definition that fits it keeps it, and so keeps its stored fingerprint. */
  private static final int LEGACY_FORMAT_VERSION = 1;

  private static final int FORMAT_VERSION = 2;
  private static final int COLUMN_OR_INDEX_BYTES = 150;

  /** The string, the array and the reference of one ENUM or SET label, without its text. */
  private static final int LABEL_BYTES = 52;

  private static final Interner<Fingerprint, TableDefinition> DEFINITIONS = new Interner<>();
  private static final Interner<Column, Column> COLUMNS = new Interner<>();
  private static final Interner<IndexDefinition, IndexDefinition> INDEXES = new Interner<>();

  /** A migration logs equal definitions by the thousand; see journal/whole-schema-migration.md. */
  private static final DecodeCache<TableDefinition> DECODED =
      new DecodeCache<>(TableDefinition::decodeUncached, 512 << 10);

  private final List<Column> columns;
  private final List<IndexDefinition> indexes;
  private final List<Constraint> constraints;
  private final Collation collation;
  private final String comment;
  private final List<ColumnType> columnTypes;
  private final List<Integer> primaryKeyOrdinals;
  private final Fingerprint fingerprint;
  private final boolean hasAliases;

  /** 0 until {@link #estimateHeapBytes} has computed it. */
  private volatile long heapBytes;

  private TableDefinition(
      List<Column> columns,
      List<IndexDefinition> indexes,
      List<Constraint> constraints,
      Collation collation,
      String comment,
      Fingerprint fingerprint) {
    this.columns = columns.stream().map(column -> COLUMNS.intern(column, identity())).toList();
    this.indexes = indexes.stream().map(index -> INDEXES.intern(index, identity())).toList();
    this.constraints = List.copyOf(constraints);
    this.collation = collation;
    this.comment = comment;
    this.columnTypes = this.columns.stream().map(Column::type).toList();
    checkColumnIds();
    IndexDefinition primaryKey = findPrimaryKey();
    this.primaryKeyOrdinals =
        primaryKey == null
            ? List.of()
            : primaryKey.parts().stream().map(part -> findOrdinalById(part.columnId())).toList();
    this.fingerprint = fingerprint;
    this.hasAliases = columns.stream().anyMatch(column -> column.alias() != null);
  }

  /** Returns the canonical instance. The order of columns and of indexes is significant. */
  public static TableDefinition of(
      List<Column> columns,
      List<IndexDefinition> indexes,
      List<Constraint> constraints,
      Collation collation,
      String comment) {
    ByteWriter writer = new ByteWriter(512);
    encode(columns, indexes, constraints, collation, comment, writer);
    return DEFINITIONS.intern(
        Fingerprint.digest(writer.toByteArray()),
        fingerprint ->
            new TableDefinition(columns, indexes, constraints, collation, comment, fingerprint));
  }

  public static TableDefinition of(List<Column> columns, List<IndexDefinition> indexes) {
    return of(columns, indexes, List.of(), Collation.DEFAULT, "");
  }

  /** Returns this definition with other columns, among which are all that its indexes use. */
  public TableDefinition withColumns(List<Column> newColumns) {
    return of(newColumns, indexes, constraints, collation, comment);
  }

  public TableDefinition withIndexes(List<IndexDefinition> newIndexes) {
    return of(columns, newIndexes, constraints, collation, comment);
  }

  public TableDefinition withConstraints(List<Constraint> newConstraints) {
    return newConstraints.equals(constraints)
        ? this
        : of(columns, indexes, newConstraints, collation, comment);
  }

  /**
   * Returns the definition that clients are shown: no aliases, and each {@link Column#visibleName}.
   */
  public TableDefinition withVisibleNames() {
    return !hasAliases()
        ? this
        : withColumns(
            columns.stream()
                .map(column -> column.withName(column.visibleName()).withAlias(null))
                .toList());
  }

  /**
   * Returns this definition as a stream reader sees it: each column that has an alias is under its
   * new name if {@code newNames}, and else under its old one, with the other as its alias. The
   * result is not interned, and has the fingerprint of this definition, which the history lists.
   */
  public TableDefinition selectNames(boolean newNames) {
    List<Column> named = columns.stream().map(column -> column.selectName(newNames)).toList();
    return named.equals(columns)
        ? this
        : new TableDefinition(named, indexes, constraints, collation, comment, fingerprint);
  }

  /** Returns whether a foreign key changes rows of this table without row events. */
  public boolean hasCascadingKey() {
    return constraints.stream().anyMatch(Constraint::cascades);
  }

  /** Returns whether the engine is InnoDB, for which a definition has no clause. */
  public boolean isInnodb() {
    return constraints.stream().noneMatch(other -> other.kind() == Constraint.Kind.ENGINE);
  }

  /**
   * Returns whether MySQL can change rows of this table at any time without row events. Outside
   * InnoDB, a restart or a write to another table can.
   */
  public boolean mayChangeWithoutEvents() {
    return hasCascadingKey() || !isInnodb() || UnknownDefinitions.isPlaceholder(this);
  }

  public boolean hasAliases() {
    return hasAliases;
  }

  public List<Column> columns() {
    return columns;
  }

  public List<ColumnType> columnTypes() {
    return columnTypes;
  }

  /** Returns all indexes, including the primary key. */
  public List<IndexDefinition> indexes() {
    return indexes;
  }

  public List<Constraint> constraints() {
    return constraints;
  }

  /** Returns the collation that new columns get by default. */
  public Collation collation() {
    return collation;
  }

  public String comment() {
    return comment;
  }

  public Fingerprint fingerprint() {
    return fingerprint;
  }

  /**
   * Returns the ordinals of the primary key's columns, of which the first is the sharding column.
   */
  public List<Integer> primaryKeyOrdinals() {
    return primaryKeyOrdinals;
  }

  /** Returns the first column of the primary key, which the table must have. */
  public Column getShardingColumn() {
    return columns.get(primaryKeyOrdinals.getFirst());
  }

  public @Nullable IndexDefinition findPrimaryKey() {
    for (IndexDefinition index : indexes) {
      if (index.kind() == IndexDefinition.Kind.PRIMARY) {
        return index;
      }
    }
    return null;
  }

  /** Returns the zero-based ordinal of the column {@code name}, ignoring case, or -1. */
  public int findOrdinal(String name) {
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      if (columns.get(ordinal).name().equalsIgnoreCase(name)) {
        return ordinal;
      }
    }
    return -1;
  }

  /** Like {@link #findOrdinal}, for a name in a query, which may be an alias. */
  public int resolveOrdinal(String nameOrAlias) {
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      if (columns.get(ordinal).hasName(nameOrAlias)) {
        return ordinal;
      }
    }
    return -1;
  }

  /** Returns the zero-based ordinal of the column {@code columnId}, or -1. */
  public int findOrdinalById(int columnId) {
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      if (columns.get(ordinal).id() == columnId) {
        return ordinal;
      }
    }
    return -1;
  }

  public @Nullable Column findColumn(String name) {
    int ordinal = findOrdinal(name);
    return ordinal < 0 ? null : columns.get(ordinal);
  }

  public @Nullable Column findColumnById(int columnId) {
    int ordinal = findOrdinalById(columnId);
    return ordinal < 0 ? null : columns.get(ordinal);
  }

  public int maxColumnId() {
    return columns.stream().mapToInt(Column::id).max().orElse(0);
  }

  /** Estimates the heap that this definition retains if it shares no column with another. */
  public long estimateHeapBytes() {
    if (heapBytes == 0) {
      ByteWriter encoded = new ByteWriter();
      encode(encoded);
      long partCount = (long) columns.size() + indexes.size();
      long labelBytes = columns.stream().mapToLong(TableDefinition::estimateLabelBytes).sum();
      heapBytes = partCount * COLUMN_OR_INDEX_BYTES + labelBytes + 2L * encoded.size();
    }
    return heapBytes;
  }

  /** Returns the part of {@link #estimateHeapBytes} that definitions with {@code column} share. */
  public static long estimateLabelBytes(Column column) {
    return (long) LABEL_BYTES * column.type().labels().size();
  }

  /** Writes the canonical encoding, which the fingerprint covers. */
  public void encode(ByteWriter writer) {
    encode(columns, indexes, constraints, collation, comment, writer);
  }

  private static void encode(
      List<Column> columns,
      List<IndexDefinition> indexes,
      List<Constraint> constraints,
      Collation collation,
      String comment,
      ByteWriter writer) {
    writer.writeByte(
        columns.stream().allMatch(Column::hasLegacyEncoding)
            ? LEGACY_FORMAT_VERSION
            : FORMAT_VERSION);
    writer.writeList(columns, Column::encode);
    writer.writeList(indexes, IndexDefinition::encode);
    writer.writeList(constraints, Constraint::encode);
    collation.encode(writer);
    writer.writeString(comment);
  }

  public static TableDefinition decode(ByteReader reader) {
    return DECODED.decode(reader);
  }

  private static TableDefinition decodeUncached(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION && version != LEGACY_FORMAT_VERSION) {
      throw new MalformedDataException("unsupported table definition format " + version);
    }
    return Decoding.check(() ->
        of(
            reader.readList(Column::decode),
            reader.readList(IndexDefinition::decode),
            reader.readList(Constraint::decode),
            Collation.decode(reader),
            reader.readString()));
  }

  private void checkColumnIds() {
    Set<Integer> columnIds = new HashSet<>();
    for (Column column : columns) {
      if (!columnIds.add(column.id())) {
        throw new IllegalArgumentException("duplicate column id " + column.id());
      }
    }
    for (IndexDefinition index : indexes) {
      for (IndexDefinition.KeyPart part : index.parts()) {
        if (part.expression() == null && !columnIds.contains(part.columnId())) {
          throw new IllegalArgumentException(
              "index " + index.name() + " has unknown column id " + part.columnId());
        }
      }
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof TableDefinition definition
            && fingerprint.equals(definition.fingerprint)
            && columns.equals(definition.columns));
  }

  @Override
  public int hashCode() {
    return fingerprint.hashCode();
  }

  @Override
  public String toString() {
    return columns.stream()
        .map(column -> column.name() + " " + column.type())
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
