package io.schemalog.catalog;

import io.schemalog.catalog.collation.Collator;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A MySQL data type. Parameters that do not apply to the kind are 0, false, null or empty.
 *
 * @param length characters of CHAR and VARCHAR, bytes of BINARY and VARBINARY, bits of BIT, the
 *     precision of DECIMAL, M of FLOAT(M,D), an integer's display width where MySQL keeps it, a
 *     VECTOR's dimensions, or a spatial column's SRID plus one
 * @param scale digits after the point, of a number or of seconds
 * @param collation present exactly if {@link TypeKind#hasCollation}
 * @param labels the members of ENUM and SET, or the one lower-case name of a spatial type
 */
public record ColumnType(
    TypeKind kind,
    int length,
    int scale,
    boolean unsigned,
    boolean zerofill,
    @Nullable Collation collation,
    List<String> labels) {
  /** MySQL's limits on the digits of a DECIMAL, and on those after the point of any number. */
  public static final int MAX_DECIMAL_PRECISION = 65;

  public static final int MAX_SCALE = 30;

  public static final ColumnType INT = of(TypeKind.INT);
  public static final ColumnType BIGINT = of(TypeKind.BIGINT);
  public static final ColumnType DOUBLE = of(TypeKind.DOUBLE);

  private static final List<TypeKind> KINDS = List.of(TypeKind.values());

  public ColumnType {
    labels = List.copyOf(labels);
    if (kind.hasCollation() != (collation != null)) {
      throw new IllegalArgumentException(kind + " cannot have collation " + collation);
    }
    int maxScale =
        switch (kind.family()) {
          case DECIMAL, FLOAT, DOUBLE -> MAX_SCALE;
          case TIME, DATETIME -> 6;
          case INTEGER, BIT, STRING, BYTES, DATE, YEAR, ENUM, SET, JSON -> 0;
        };
    if (length < 0 || scale < 0 || scale > maxScale) {
      throw new IllegalArgumentException(kind + " has length " + length + " and scale " + scale);
    }
    if (kind == TypeKind.SPATIAL && labels.size() != 1) {
      throw new IllegalArgumentException("a spatial type needs one name, found " + labels);
    }
  }

  /** Returns a signed type without parameters, in the default collation if it has one. */
  public static ColumnType of(TypeKind kind) {
    return of(kind, 0, 0);
  }

  public static ColumnType of(TypeKind kind, int length, int scale) {
    Collation collation = kind.hasCollation() ? Collation.DEFAULT : null;
    return new ColumnType(kind, length, scale, false, false, collation, List.of());
  }

  public static ColumnType varchar(int length) {
    return of(TypeKind.VARCHAR, length, 0);
  }

  public static ColumnType decimal(int precision, int scale) {
    return of(TypeKind.DECIMAL, precision, scale);
  }

  public ColumnType withUnsigned(boolean newUnsigned) {
    return new ColumnType(kind, length, scale, newUnsigned, zerofill, collation, labels);
  }

  public ColumnType withCollation(Collation newCollation) {
    return new ColumnType(kind, length, scale, unsigned, zerofill, newCollation, labels);
  }

  public ColumnType withLabels(List<String> newLabels) {
    return new ColumnType(kind, length, scale, unsigned, zerofill, collation, newLabels);
  }

  /** Returns whether this type has all labels of {@code other}, in the same relative order. */
  public boolean containsLabelsInOrder(ColumnType other) {
    return labels.stream().filter(other.labels::contains).toList().equals(other.labels);
  }

  public TypeKind.Family family() {
    return kind.family();
  }

  /** Returns the order of a type that has a collation, if that collation is implemented. */
  public @Nullable Collator findCollator() {
    return collation == null ? null : collation.findCollator();
  }

  /** Returns the number of bits of an integer type, without the sign bit. */
  public int magnitudeBitCount() {
    return kind.width() * Byte.SIZE - (unsigned ? 0 : 1);
  }

  /** Returns how many digits a value of an integer or DECIMAL type can have before the point. */
  public int integerDigitCount() {
    return kind == TypeKind.DECIMAL
        ? length - scale
        : (int) Math.ceil(magnitudeBitCount() * Math.log10(2));
  }

  /** Returns the capacity of a string or binary type, in bytes of its own character set. */
  public long maxByteLength() {
    if (kind == TypeKind.VECTOR) {
      return (long) length * Float.BYTES;
    } else if (kind.isLargeObject()) {
      return (1L << (Byte.SIZE * kind.width())) - 1;
    }
    return (long) length * (collation == null ? 1 : collation.maxBytesPerCharacter());
  }

  /** Returns the type as {@code information_schema.columns.column_type} shows it. */
  public String toSql() {
    String name =
        kind == TypeKind.SPATIAL ? labels.getFirst() : kind.name().toLowerCase(Locale.ROOT);
    String parameters =
        switch (family()) {
          case INTEGER -> length == 0 ? "" : "(" + length + ")";
          case DECIMAL, FLOAT, DOUBLE -> length == 0 ? "" : "(" + length + "," + scale + ")";
          case BIT, STRING, BYTES ->
              kind.isLargeObject() && kind != TypeKind.VECTOR ? "" : "(" + length + ")";
          case TIME, DATETIME -> scale == 0 ? "" : "(" + scale + ")";
          case ENUM, SET ->
              labels.stream()
                  .map(label ->
                      label
                          .replace("\\", "\\\\")
                          .replace("'", "''")
                          .replace("\n", "\\n")
                          .replace("\r", "\\r")
                          .replace("\0", "\\0"))
                  .collect(Collectors.joining("','", "('", "')"));
          case DATE, YEAR, JSON -> "";
        };
    return name + parameters + (unsigned ? " unsigned" : "") + (zerofill ? " zerofill" : "");
  }

  public void encode(ByteWriter writer) {
    writer.writeByte(kind.ordinal());
    writer.writeVarInt(length);
    writer.writeByte(scale | (unsigned ? 0x20 : 0) | (zerofill ? 0x40 : 0));
    if (collation != null) {
      collation.encode(writer);
    }
    if (hasLabels(kind)) {
      writer.writeStrings(labels);
    }
  }

  public static ColumnType decode(ByteReader reader) {
    int code = reader.readByte();
    if (code >= KINDS.size()) {
      throw new MalformedDataException("unknown type code " + code);
    }
    TypeKind kind = KINDS.get(code);
    int length = reader.readVarInt();
    int flags = reader.readByte();
    Collation collation = kind.hasCollation() ? Collation.decode(reader) : null;
    List<String> labels = hasLabels(kind) ? reader.readStrings() : List.of();
    return Decoding.check(() ->
        new ColumnType(
            kind,
            length,
            flags & 0x1F,
            (flags & 0x20) != 0,
            (flags & 0x40) != 0,
            collation,
            labels));
  }

  private static boolean hasLabels(TypeKind kind) {
    return kind == TypeKind.ENUM || kind == TypeKind.SET || kind == TypeKind.SPATIAL;
  }

  @Override
  public String toString() {
    return toSql();
  }
}
