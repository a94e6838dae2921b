package io.schemalog.router.metadata;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import org.jspecify.annotations.Nullable;

/** The lengths and precisions that MySQL 8.4 reports for a type; null where none applies. */
final class TypeMetrics {
  private TypeMetrics() {}

  static @Nullable Long getCharacterLength(ColumnType type) {
    return switch (type.family()) {
      case STRING, BYTES ->
          type.kind().isLargeObject()
              ? type.maxByteLength() / getMinBytesPerCharacter(type.collation())
              : type.length();
      case ENUM -> type.labels().stream().mapToLong(TypeMetrics::countCharacters).max().orElse(0);
      case SET -> countCharacters(String.join(",", type.labels()));
      default -> null;
    };
  }

  static @Nullable Long getOctetLength(ColumnType type) {
    if (type.kind().isLargeObject()) {
      return type.maxByteLength();
    }
    Long length = getCharacterLength(type);
    Collation collation = type.collation();
    return length == null || collation == null
        ? length
        : Long.valueOf(length * collation.maxBytesPerCharacter());
  }

  static @Nullable Integer getNumericPrecision(ColumnType type) {
    return switch (type.kind()) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case MEDIUMINT -> 7;
      case INT -> 10;
      case BIGINT -> type.unsigned() ? 20 : 19;
      case DECIMAL, BIT -> type.length();
      case FLOAT -> type.length() == 0 ? 12 : type.length();
      case DOUBLE -> type.length() == 0 ? 22 : type.length();
      default -> null;
    };
  }

  static @Nullable Integer getNumericScale(ColumnType type) {
    return switch (type.family()) {
      case INTEGER, DECIMAL -> type.scale();
      case FLOAT, DOUBLE -> type.length() == 0 ? null : type.scale();
      default -> null;
    };
  }

  static @Nullable Integer getDatetimePrecision(ColumnType type) {
    return type.family() == TypeKind.Family.TIME || type.family() == TypeKind.Family.DATETIME
        ? type.scale()
        : null;
  }

  private static int getMinBytesPerCharacter(@Nullable Collation collation) {
    return switch (collation == null ? "binary" : collation.charset()) {
      case "ucs2", "utf16", "utf16le" -> 2;
      case "utf32" -> 4;
      default -> 1;
    };
  }

  private static long countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }
}
