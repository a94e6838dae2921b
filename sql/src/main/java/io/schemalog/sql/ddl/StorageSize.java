package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.util.List;

/** The sizes that MySQL counts against its row and key limits. */
final class StorageSize {
  private static final int POINTER_BYTES = 8;
  private static final int DIGITS_PER_WORD = 9;

  private StorageSize() {}

  static long countRowBytes(List<Column> columns) {
    long byteCount = 0;
    int flagCount = 0;
    boolean hasVariableLength = false;
    for (Column column : columns) {
      ColumnType type = column.type();
      flagCount += column.nullable() ? 1 : 0;
      if (type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.VARBINARY) {
        byteCount += type.maxByteLength() < 256 ? 1 : 2;
        hasVariableLength = true;
      }
      hasVariableLength |= type.kind().isLargeObject() || type.kind() == TypeKind.JSON;
      byteCount += countValueBytes(type);
    }
    // A row of fixed length also has a deletion flag.
    return byteCount + Math.ceilDiv(flagCount + (hasVariableLength ? 0 : 1), Byte.SIZE);
  }

  /** The bytes of a value in a row or a key, without a length prefix. */
  static long countValueBytes(ColumnType type) {
    int fractionBytes = Math.ceilDiv(type.scale(), 2);
    return switch (type.family()) {
      case INTEGER -> type.kind().width();
      case DECIMAL -> countDigitBytes(type.length() - type.scale()) + countDigitBytes(type.scale());
      case FLOAT -> Float.BYTES;
      case DOUBLE -> Double.BYTES;
      case BIT -> Math.ceilDiv(type.length(), Byte.SIZE);
      case STRING, BYTES ->
          type.kind().isLargeObject() ? type.kind().width() + POINTER_BYTES : type.maxByteLength();
      case DATE -> 3;
      case TIME -> 3 + fractionBytes;
      case DATETIME -> (type.kind() == TypeKind.TIMESTAMP ? 4 : 5) + fractionBytes;
      case YEAR -> 1;
      case ENUM -> type.labels().size() < 256 ? 1 : 2;
      case SET -> type.labels().size() > 32 ? 8 : Math.ceilDiv(type.labels().size(), Byte.SIZE);
      case JSON -> Integer.BYTES + POINTER_BYTES;
    };
  }

  static int getBytesPerCharacter(ColumnType type) {
    Collation collation = type.collation();
    return collation == null ? 1 : collation.maxBytesPerCharacter();
  }

  private static int countDigitBytes(int digitCount) {
    return digitCount / DIGITS_PER_WORD * 4 + Math.ceilDiv(digitCount % DIGITS_PER_WORD, 2);
  }

  /** {@code prefixLength} is 0 for a key part that has the whole column. */
  static long countKeyBytes(ColumnType type, int prefixLength) {
    return prefixLength == 0
        ? countValueBytes(type)
        : (long) prefixLength * getBytesPerCharacter(type);
  }
}
