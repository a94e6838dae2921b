package io.schemalog.mysql.server;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.mysql.wire.ColumnFlag;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketWriter;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result set, described with the type codes, lengths and flags of MySQL 8.4.
 *
 * @param source the table column that it shows, or null for an expression
 */
public record ResultField(
    String name, ColumnType type, boolean nullable, @Nullable Column source, boolean primaryKey) {
  private static final int FIXED_FIELDS_LENGTH = 12;
  private static final int BINARY_COLLATION_ID = 63;
  private static final int UNSPECIFIED_DECIMALS = 31;
  private static final long MAX_DISPLAY_LENGTH = 0xFFFFFFFFL;

  /** Returns a nullable field that shows no table column. */
  public static ResultField of(String name, ColumnType type) {
    return new ResultField(name, type, true, null, false);
  }

  /** Encodes the part of a column definition that follows the table names. */
  byte[] encode(CharacterSet characterSet) {
    PacketWriter writer = new PacketWriter(64);
    writer.writeLengthEncodedBytes(characterSet.encode(name));
    writer.writeLengthEncodedBytes(characterSet.encode(source == null ? "" : source.name()));
    writer.writeInt1(FIXED_FIELDS_LENGTH);
    writer.writeInt2(isText() ? characterSet.getCollationId() : BINARY_COLLATION_ID);
    // Drivers name a TEXT type after its capacity in bytes.
    boolean countsCharacters = isText() && !type.kind().isLargeObject();
    long length =
        getDisplayLength() * (countsCharacters ? characterSet.getMaxBytesPerCharacter() : 1);
    writer.writeInt4((int) Math.min(length, MAX_DISPLAY_LENGTH));
    writer.writeInt1(getFieldType()).writeInt2(getFlags()).writeInt1(getDecimals());
    return writer.writeZeros(2).toByteArray();
  }

  private boolean isText() {
    return isText(type);
  }

  /** An ENUM or SET in the character set {@code binary} has a collation, but holds bytes. */
  static boolean isText(ColumnType type) {
    return type.kind().hasCollation() && !Collation.BINARY.equals(type.collation());
  }

  int getFieldType() {
    return switch (type.kind()) {
      case TINYINT -> FieldType.TINY;
      case SMALLINT -> FieldType.SHORT;
      case MEDIUMINT -> FieldType.INT24;
      case INT -> FieldType.LONG;
      case BIGINT -> FieldType.LONGLONG;
      case DECIMAL -> FieldType.NEWDECIMAL;
      case FLOAT -> FieldType.FLOAT;
      case DOUBLE -> FieldType.DOUBLE;
      case BIT -> FieldType.BIT;
      case CHAR, BINARY, ENUM, SET -> FieldType.STRING;
      case VARCHAR, VARBINARY -> FieldType.VAR_STRING;
      case TINYTEXT,
          TEXT,
          MEDIUMTEXT,
          LONGTEXT,
          TINYBLOB,
          BLOB,
          MEDIUMBLOB,
          LONGBLOB,
          SPATIAL,
          VECTOR ->
          FieldType.BLOB;
      case DATE -> FieldType.DATE;
      case TIME -> FieldType.TIME;
      case DATETIME -> FieldType.DATETIME;
      case TIMESTAMP -> FieldType.TIMESTAMP;
      case YEAR -> FieldType.YEAR;
      case JSON -> FieldType.JSON;
    };
  }

  /** Returns the longest text of a value, in characters. */
  private long getDisplayLength() {
    int fractionLength = type.scale() == 0 ? 0 : type.scale() + 1;
    int signLength = type.unsigned() ? 0 : 1;
    return switch (type.family()) {
      case INTEGER -> type.length() > 0 ? type.length() : getIntegerLength(signLength);
      case DECIMAL -> type.length() + Integer.signum(type.scale()) + (long) signLength;
      case FLOAT -> type.length() > 0 ? type.length() : 12;
      case DOUBLE -> type.length() > 0 ? type.length() : 22;
      case BIT -> type.length();
      case STRING, BYTES -> type.kind().isLargeObject() ? type.maxByteLength() : type.length();
      case DATE -> 10;
      case TIME -> 10L + fractionLength;
      case DATETIME -> 19L + fractionLength;
      case YEAR -> 4;
      case ENUM -> type.labels().stream().mapToInt(String::length).max().orElse(0);
      case SET -> String.join(",", type.labels()).length();
      case JSON -> MAX_DISPLAY_LENGTH;
    };
  }

  private int getIntegerLength(int signLength) {
    long maximum = -1L >>> (Long.SIZE - Byte.SIZE * type.kind().width());
    return Math.min(20, Long.toUnsignedString(maximum).length() + signLength);
  }

  private int getFlags() {
    int typeFlags =
        switch (type.family()) {
          case INTEGER, DECIMAL, FLOAT, DOUBLE -> ColumnFlag.NUMERIC;
          case BIT -> ColumnFlag.UNSIGNED;
          case YEAR -> ColumnFlag.NUMERIC | ColumnFlag.UNSIGNED | ColumnFlag.ZEROFILL;
          case STRING -> 0;
          case BYTES, DATE, TIME, DATETIME -> ColumnFlag.BINARY;
          case ENUM -> ColumnFlag.ENUM | (isText() ? 0 : ColumnFlag.BINARY);
          case SET -> ColumnFlag.SET | (isText() ? 0 : ColumnFlag.BINARY);
          case JSON -> ColumnFlag.BLOB | ColumnFlag.BINARY;
        };
    return typeFlags
        | (type.kind().isLargeObject() ? ColumnFlag.BLOB : 0)
        | (type.unsigned() ? ColumnFlag.UNSIGNED : 0)
        | (type.zerofill() ? ColumnFlag.ZEROFILL : 0)
        | (nullable ? 0 : ColumnFlag.NOT_NULL)
        | (primaryKey ? ColumnFlag.PRIMARY_KEY : 0)
        | (source != null && source.autoIncrement() ? ColumnFlag.AUTO_INCREMENT : 0);
  }

  private int getDecimals() {
    boolean floatingPoint = type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE;
    return floatingPoint && type.length() == 0 ? UNSPECIFIED_DECIMALS : type.scale();
  }
}
