package io.schemalog.router.metadata;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.value.ValueText;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.h2.command.query.AllColumnsForPlan;
import org.h2.engine.SessionLocal;
import org.h2.index.Cursor;
import org.h2.index.Index;
import org.h2.index.IndexCondition;
import org.h2.index.VirtualTableIndex;
import org.h2.result.DefaultRow;
import org.h2.result.Row;
import org.h2.result.SearchRow;
import org.h2.result.SortOrder;
import org.h2.schema.Schema;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.TableFilter;
import org.h2.table.VirtualTable;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueNull;
import org.h2.value.ValueVarchar;
import org.h2.value.ValueVarcharIgnoreCase;
import org.jspecify.annotations.Nullable;

/** Shows a {@link MetadataTable} to H2. {@code TABLE_NAME = ...} reads only that table. */
final class EngineTable<R> extends VirtualTable {
  /** Planner estimates. Only their ratio matters, which makes a join look tables up by name. */
  private static final long SCAN_COST = 10_000;

  private static final long LOOKUP_COST = 10;

  private final MetadataTable<R> source;
  private final TableMirror tables;
  private final Index index;

  /** The index of the column {@code TABLE_NAME}, or -1. */
  private final int keyIndex;

  EngineTable(Schema schema, MetadataTable<R> source, TableMirror tables) {
    super(schema, 0, source.name());
    this.source = source;
    this.tables = tables;
    setColumns(
        source.fields().stream()
            .map(field -> new Column(field.name(), toEngineType(field.type())))
            .toArray(Column[]::new));
    keyIndex =
        source.fields().stream().map(MetadataTable.Field::name).toList().indexOf("TABLE_NAME");
    index = new NameIndex(keyIndex < 0 ? new Column[0] : new Column[] {getColumn(keyIndex)});
  }

  private static TypeInfo toEngineType(MetadataTable.Type type) {
    return switch (type) {
      case CASE_SENSITIVE_TEXT -> TypeInfo.TYPE_VARCHAR;
      case CASE_INSENSITIVE_TEXT -> TypeInfo.TYPE_VARCHAR_IGNORECASE;
      case INTEGER -> TypeInfo.TYPE_BIGINT;
      case DATETIME -> TypeInfo.TYPE_TIMESTAMP;
    };
  }

  /** H2 parses a derived table again from this text, and would omit the schema. */
  @Override
  public StringBuilder getSQL(StringBuilder builder, int sqlFlags) {
    return getSchema()
        .getSQL(builder, sqlFlags)
        .append('.')
        .append(QueryTranslator.quoteName(getName()));
  }

  @Override
  public Index getScanIndex(SessionLocal session) {
    return index;
  }

  @Override
  public List<Index> getIndexes() {
    return List.of(index);
  }

  /** The tables are constant during a query, and the query cache is off. */
  @Override
  public long getMaxDataModificationId() {
    return 0;
  }

  @Override
  public boolean isDeterministic() {
    return true;
  }

  @Override
  public boolean canGetRowCount(SessionLocal session) {
    return false;
  }

  @Override
  public long getRowCount(SessionLocal session) {
    throw new UnsupportedOperationException("canGetRowCount is false");
  }

  @Override
  public long getRowCountApproximation(SessionLocal session) {
    return SCAN_COST;
  }

  /** Returns a superset of the requested range; H2 evaluates every condition again. */
  private final class NameIndex extends VirtualTableIndex {
    NameIndex(Column[] keyColumns) {
      super(EngineTable.this, source.name() + "_BY_NAME", IndexColumn.wrap(keyColumns));
    }

    @Override
    public Cursor find(
        SessionLocal session,
        @Nullable SearchRow first,
        @Nullable SearchRow last,
        boolean reverse) {
      String name = readKey(first);
      boolean isLookup = name != null && name.equals(readKey(last));
      return new RowCursor(source.rowSource().apply(tables, isLookup ? name : null).iterator());
    }

    private @Nullable String readKey(@Nullable SearchRow bound) {
      Value key = bound == null || keyIndex < 0 ? null : bound.getValue(keyIndex);
      String name = key == null ? null : key.getString();
      return name == null ? null : ValueText.stripTrailingSpaces(name);
    }

    @Override
    public double getCost(
        SessionLocal session,
        int @Nullable [] masks,
        TableFilter[] filters,
        int filter,
        SortOrder sortOrder,
        AllColumnsForPlan allColumns,
        boolean isSelectCommand) {
      boolean isLookup =
          keyIndex >= 0 && masks != null && (masks[keyIndex] & IndexCondition.EQUALITY) != 0;
      return isLookup ? LOOKUP_COST : SCAN_COST;
    }

    /** H2 does not rely on the order of an index that has no definition. */
    @Override
    public @Nullable String getCreateSQL() {
      return null;
    }
  }

  private final class RowCursor implements Cursor {
    private final Iterator<R> items;
    private @Nullable Row row;

    RowCursor(Iterator<R> items) {
      this.items = items;
    }

    @Override
    public Row get() {
      return requireNonNull(row);
    }

    @Override
    public SearchRow getSearchRow() {
      return get();
    }

    @Override
    public boolean next() {
      row = items.hasNext() ? new LazyRow(items.next()) : null;
      return row != null;
    }

    @Override
    public boolean previous() {
      throw new UnsupportedOperationException("the cursor is forward-only");
    }
  }

  /** Computes each value on first use, since most rows fail a condition on one or two columns. */
  private final class LazyRow extends DefaultRow {
    private final R item;

    LazyRow(R item) {
      super(new Value[source.fields().size()]);
      this.item = item;
    }

    @Override
    public Value getValue(int fieldIndex) {
      if (fieldIndex >= 0 && data[fieldIndex] == null) {
        data[fieldIndex] = computeValue(source.fields().get(fieldIndex));
      }
      return super.getValue(fieldIndex);
    }

    @Override
    public Value[] getValueList() {
      Arrays.setAll(data, this::getValue);
      return data;
    }

    private Value computeValue(MetadataTable.Field<R> field) {
      Object value = field.getter().apply(item);
      if (value == null) {
        return ValueNull.INSTANCE;
      }
      if (value instanceof Number number) {
        return ValueBigint.get(number.longValue());
      }
      return field.type() == MetadataTable.Type.CASE_SENSITIVE_TEXT
          ? ValueVarchar.get(value.toString())
          : ValueVarcharIgnoreCase.get(value.toString());
    }
  }
}
