package io.schemalog.catalog.row;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts encoded rows from one version of a table to a later one, with the result that MySQL
 * gives by running every ALTER in between. A chain of any length takes one pass, and only fields
 * whose encoding changes are decoded. Immutable.
 */
public final class RowConverter {
  private static final byte[] NULL_FIELD = {0};
  private static final int FIELD_OR_STEP_BYTES = 48;

  /** What a conversion must keep of a value. */
  private enum Requirement {
    NONE,
    TRAILING_SPACES,
    EXACT_VALUE
  }

  /** One change of a column's type or nullability that can alter or refuse a value. */
  private record Step(Column source, Column target, Requirement requirement) {
    @Nullable Object apply(@Nullable Object value) {
      if (value != null) {
        return TypeConversion.preservesEncoding(source.type(), target.type())
            ? value
            : convert(value);
      }
      if (!target.nullable()) {
        throw new SqlException(
            SqlError.INVALID_USE_OF_NULL,
            "Invalid use of NULL value in column '" + target.name() + "'");
      }
      return null;
    }

    private boolean cutsOtherWhitespace(Object value, String converted) {
      ColumnType unlimited =
          ColumnType.of(TypeKind.LONGTEXT).withCollation(requireNonNull(target.type().collation()));
      String text = (String) TypeConversion.convert(value, source.type(), unlimited, target.name());
      return ValueText.stripTrailingSpaces(text).length() > converted.length();
    }

    private Object convert(Object value) {
      Object converted = TypeConversion.convert(value, source.type(), target.type(), target.name());
      if (requirement != Requirement.NONE
          && source.type().kind() == TypeKind.VARCHAR
          && target.type().kind() == TypeKind.VARCHAR
          && !converted.equals(value)) {
        throw new SqlException(
            SqlError.DATA_TRUNCATED, "Data truncated for column '" + target.name() + "'");
      }
      if (requirement != Requirement.NONE
          && target.type().family() == TypeKind.Family.STRING
          && (value instanceof String || value instanceof byte[])
          && cutsOtherWhitespace(value, (String) converted)) {
        throw new SqlException(
            SqlError.DATA_TOO_LONG, "Data too long for column '" + target.name() + "'");
      }
      if (requirement == Requirement.EXACT_VALUE
          && !Objects.deepEquals(
              value,
              TypeConversion.convert(converted, target.type(), source.type(), target.name()))) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "A value of column '%s' would change in the conversion from %s to %s; that needs --allow-breaking"
                .formatted(source.name(), source.type(), target.type()));
      }
      return converted;
    }
  }

  /** An output field: the input field at {@code ordinal}, or else {@code fill}, after the steps. */
  private record Field(int ordinal, byte @Nullable [] fill, List<Step> steps) {
    Field append(List<Step> laterSteps) {
      return new Field(ordinal, fill, Stream.concat(steps.stream(), laterSteps.stream()).toList());
    }
  }

  private final TableDefinition source;
  private final TableDefinition target;
  private final Field[] fields;
  private final boolean identity;

  private RowConverter(TableDefinition source, TableDefinition target, Field[] fields) {
    this.source = source;
    this.target = target;
    this.fields = fields;
    this.identity =
        fields.length == source.columns().size()
            && IntStream.range(0, fields.length)
                .allMatch(ordinal ->
                    fields[ordinal].ordinal() == ordinal && fields[ordinal].steps().isEmpty());
  }

  /** Returns the converter for one change, in which columns correspond by id. */
  public static RowConverter between(
      TableDefinition source, TableDefinition target, List<FillValue> fillValues) {
    return new RowConverter(
        source,
        target,
        target.columns().stream()
            .map(column -> planField(source, column, fillValues))
            .toArray(Field[]::new));
  }

  private static Field planField(
      TableDefinition source, Column column, List<FillValue> fillValues) {
    int ordinal = source.findOrdinalById(column.id());
    if (ordinal >= 0) {
      Column before = source.columns().get(ordinal);
      boolean unchanged =
          (column.nullable() || !before.nullable())
              && preservesFieldsAndKeys(before.type(), column.type());
      return new Field(
          ordinal,
          null,
          unchanged ? List.of() : List.of(new Step(before, column, Requirement.NONE)));
    }
    for (FillValue fill : fillValues) {
      if (fill.columnId() == column.id()) {
        return new Field(
            -1, RowCodec.encode(List.of(column.type()), new Object[] {fill.value()}), List.of());
      }
    }
    return new Field(
        -1,
        NULL_FIELD,
        column.nullable() ? List.of() : List.of(new Step(column, column, Requirement.NONE)));
  }

  /** Returns the converter that applies this one and then {@code next}. */
  public RowConverter andThen(RowConverter next) {
    if (!target.equals(next.source)) {
      throw new IllegalArgumentException("next converts from " + next.source + ", not " + target);
    }
    return new RowConverter(
        source,
        next.target,
        Arrays.stream(next.fields)
            .map(field ->
                field.fill() != null ? field : fields[field.ordinal()].append(field.steps()))
            .toArray(Field[]::new));
  }

  /** Returns a converter that also refuses a value which it would round or otherwise change. */
  public RowConverter requireExactValues() {
    return withRequirement(Requirement.EXACT_VALUE);
  }

  /**
   * Returns a converter that also refuses to drop a VARCHAR's trailing spaces, or any other
   * whitespace. Servers and readers of 0.4.0 fail on a logged change that does.
   */
  public RowConverter requireTrailingSpaces() {
    return withRequirement(Requirement.TRAILING_SPACES);
  }

  private RowConverter withRequirement(Requirement requirement) {
    return new RowConverter(
        source,
        target,
        Arrays.stream(fields)
            .map(field ->
                new Field(
                    field.ordinal(),
                    field.fill(),
                    field.steps().stream()
                        .map(step -> new Step(step.source(), step.target(), requirement))
                        .toList()))
            .toArray(Field[]::new));
  }

  public TableDefinition target() {
    return target;
  }

  /** Estimates the heap that this converter retains, with both definitions. */
  public long estimateHeapBytes() {
    long byteCount = source.estimateHeapBytes() + target.estimateHeapBytes();
    for (Field field : fields) {
      byte[] fill = field.fill();
      byteCount +=
          FIELD_OR_STEP_BYTES * (1L + field.steps().size()) + (fill == null ? 0 : fill.length);
    }
    return byteCount;
  }

  /** Returns whether every row keeps its bytes. */
  public boolean isIdentity() {
    return identity;
  }

  /** Returns whether an added column can refuse every row, as DATETIME NOT NULL does. */
  public boolean lacksFillValue() {
    return Arrays.stream(fields)
        .anyMatch(field -> field.fill() != null && !field.steps().isEmpty());
  }

  /** Returns whether a row may be refused, so that existing rows need a validation scan. */
  public boolean canFail() {
    return Arrays.stream(fields).anyMatch(field -> !field.steps().isEmpty());
  }

  /**
   * Returns whether the column exists in both versions and every value keeps its field and key
   * bytes.
   */
  public boolean preservesEncoding(int columnId) {
    int ordinal = target.findOrdinalById(columnId);
    return ordinal >= 0
        && fields[ordinal].fill() == null
        && fields[ordinal].steps().stream()
            .allMatch(step -> preservesFieldsAndKeys(step.source().type(), step.target().type()));
  }

  /** Another collation gives a string another key, which can be a duplicate. */
  private static boolean preservesFieldsAndKeys(ColumnType source, ColumnType target) {
    return TypeConversion.preservesEncoding(source, target)
        && KeyCodec.hasSameOrder(source, target);
  }

  /**
   * Returns {@code row} in the target version, which is the same array if {@link #isIdentity}.
   *
   * @throws SqlException if the row violates the target definition
   */
  public byte[] convert(byte[] row) {
    if (identity) {
      return row;
    }
    ByteWriter writer = new ByteWriter(row.length + 32);
    RowCursor cursor = new RowCursor().reset(row);
    for (Field field : fields) {
      byte[] fill = field.fill();
      if (!field.steps().isEmpty()) {
        RowCodec.writeValue(
            convertField(cursor, field), field.steps().getLast().target().type(), writer);
      } else if (fill == null) {
        cursor.seek(field.ordinal()).copyField(writer);
      } else {
        writer.writeRaw(fill);
      }
    }
    return writer.toByteArray();
  }

  /** Throws what {@link #convert} would for the row in {@code cursor}, without building a row. */
  public void checkRow(RowCursor cursor) {
    for (Field field : fields) {
      if (!field.steps().isEmpty()) {
        var _ = convertField(cursor, field);
      }
    }
  }

  private static @Nullable Object convertField(RowCursor row, Field field) {
    byte[] fill = field.fill();
    RowCursor cursor =
        fill == null ? row.seek(field.ordinal()) : new RowCursor().reset(fill).next();
    List<Step> steps = field.steps();
    Object value = cursor.getValue(steps.getFirst().source().type());
    for (int index = 0; index < steps.size(); index++) {
      value = steps.get(index).apply(value);
    }
    return value;
  }
}
