package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.plan.CollationRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a type that holds every value of two others without loss. */
public final class CommonTypes {
  private static final List<TypeKind> INTEGER_KINDS =
      List.of(TypeKind.SMALLINT, TypeKind.MEDIUMINT, TypeKind.INT, TypeKind.BIGINT);

  private CommonTypes() {}

  /** Returns the wider type if one is, else a third that covers both, else null. */
  public static @Nullable ColumnType findCommonType(ColumnType first, ColumnType second) {
    if (TypeConversion.preservesEncoding(second, first)) {
      return first.length() == second.length() ? first : removeBooleanWidth(first);
    }
    if (TypeConversion.preservesEncoding(first, second)) {
      return second;
    }
    if (isExactNumber(first) && isExactNumber(second)) {
      return findExactType(first, second);
    }
    if (hasFixedScale(first) && hasFixedScale(second)) {
      int scale = Math.max(first.scale(), second.scale());
      return ColumnType.of(
          first.kind() == second.kind() ? first.kind() : TypeKind.DOUBLE,
          Math.max(first.length() - first.scale(), second.length() - second.scale()) + scale,
          scale);
    }
    if (fitsDouble(first) && fitsDouble(second)) {
      return ColumnType.DOUBLE;
    }
    if (isDate(first) && isDate(second)) {
      return ColumnType.of(TypeKind.DATETIME, 0, Math.max(first.scale(), second.scale()));
    }
    if (first.collation() != null && second.collation() != null) {
      Collation collation = CollationRules.combine(first.collation(), second.collation());
      return ColumnType.of(TypeKind.LONGTEXT).withCollation(collation);
    }
    if (first.family() == TypeKind.Family.BYTES && second.family() == TypeKind.Family.BYTES) {
      return ColumnType.of(TypeKind.LONGBLOB);
    }
    return null;
  }

  /** Drivers read a TINYINT(1) as a boolean. */
  static ColumnType removeBooleanWidth(ColumnType type) {
    return type.kind() == TypeKind.TINYINT && type.length() == 1
        ? ColumnType.of(TypeKind.TINYINT).withUnsigned(type.unsigned())
        : type;
  }

  /**
   * Returns the type of a function that returns a column's value: it is neither padded nor a
   * boolean.
   */
  static ColumnType removeDisplayAttributes(ColumnType type) {
    return removeBooleanWidth(
        type.zerofill()
            ? ColumnType.of(type.kind(), type.length(), type.scale()).withUnsigned(type.unsigned())
            : type);
  }

  public static boolean hasFixedScale(ColumnType type) {
    return (type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE) && type.length() > 0;
  }

  public static boolean isExactNumber(ColumnType type) {
    return type.family() == TypeKind.Family.INTEGER || type.family() == TypeKind.Family.DECIMAL;
  }

  private static @Nullable ColumnType findExactType(ColumnType first, ColumnType second) {
    for (TypeKind kind : INTEGER_KINDS) {
      ColumnType integer = ColumnType.of(kind);
      if (TypeConversion.preservesEncoding(first, integer)
          && TypeConversion.preservesEncoding(second, integer)) {
        return integer;
      }
    }
    int scale = Math.max(first.scale(), second.scale());
    int precision = Math.max(first.integerDigitCount(), second.integerDigitCount()) + scale;
    // Computed columns have the greatest precision whatever their values, so the sum overstates it.
    boolean computed =
        Math.min(first.length(), second.length()) == ColumnType.MAX_DECIMAL_PRECISION;
    return precision <= ColumnType.MAX_DECIMAL_PRECISION || computed
        ? ColumnType.decimal(Math.min(precision, ColumnType.MAX_DECIMAL_PRECISION), scale)
        : null;
  }

  private static boolean fitsDouble(ColumnType type) {
    return type.kind() == TypeKind.FLOAT
        || type.kind() == TypeKind.DOUBLE
        || (type.family() == TypeKind.Family.INTEGER && type.kind() != TypeKind.BIGINT);
  }

  private static boolean isDate(ColumnType type) {
    return type.family() == TypeKind.Family.DATE || type.family() == TypeKind.Family.DATETIME;
  }
}
