package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.sql.ddl.syntax.TypeName;
import io.schemalog.sql.ddl.syntax.TypeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns a type as written into the type that MySQL records for it. */
final class TypeResolver {
  private static final int MAX_DISPLAY_WIDTH = 255;
  private static final int MAX_FRACTIONAL_SECOND_DIGITS = 6;
  private static final int DEFAULT_VECTOR_DIMENSIONS = 2048;
  private static final int MAX_FLOAT_BITS = 24;
  private static final int MAX_DOUBLE_BITS = 53;

  private final TypeSpec spec;
  private final String column;
  private final DdlRules rules;

  private TypeResolver(TypeSpec spec, String column, DdlRules rules) {
    this.spec = spec;
    this.rules = rules;
    this.column = column;
  }

  /** {@code collation} is ignored unless the type has a character set. */
  static ColumnType resolveType(TypeSpec spec, String column, Collation collation, DdlRules rules) {
    TypeResolver resolver = new TypeResolver(spec, column, rules);
    return switch (spec.name()) {
      case TINYINT -> resolver.resolveInteger(3);
      case SMALLINT -> resolver.resolveInteger(5);
      case MEDIUMINT -> resolver.resolveInteger(8);
      case INT -> resolver.resolveInteger(10);
      case BIGINT -> resolver.resolveInteger(20);
      case DECIMAL -> resolver.resolveDecimal();
      case FLOAT, DOUBLE -> resolver.resolveApproximate();
      case BIT -> resolver.resolveBit();
      case CHAR, VARCHAR, TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT -> resolver.resolveString(collation);
      case BINARY, VARBINARY, TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB ->
          resolver.resolveString(Collations.BINARY);
      case ENUM, SET ->
          StringTypes.createLabeledType(
              resolver.getKind(), resolver.decodeLabels(collation), collation, column, rules);
      case DATE, JSON -> ColumnType.of(resolver.getKind());
      case TIME, DATETIME, TIMESTAMP -> resolver.resolveTemporal();
      case VECTOR -> resolver.resolveVector();
      case YEAR -> resolver.resolveYear();
      case GEOMETRY,
          POINT,
          LINESTRING,
          POLYGON,
          MULTIPOINT,
          MULTILINESTRING,
          MULTIPOLYGON,
          GEOMCOLLECTION -> {
        List<String> name = List.of(spec.name().name().toLowerCase(Locale.ROOT));
        yield new ColumnType(TypeKind.SPATIAL, 0, 0, false, false, null, name);
      }
    };
  }

  /** Labels are stored as text, so bytes must be valid text, in UTF-8 for a binary column. */
  private List<String> decodeLabels(Collation collation) {
    String charset = collation.equals(Collations.BINARY) ? "utf8mb4" : collation.charset();
    List<String> labels = new ArrayList<>();
    LoggedSession session = rules.session();
    for (Object written : spec.labels()) {
      String text = decodeLabel(written, charset, collation.equals(Collations.BINARY));
      if (text == null) {
        throw DdlErrors.create(
            SqlError.NOT_SUPPORTED,
            "Schemalog does not support a label of column '%s' that is not valid %s",
            column,
            charset);
      }
      boolean isStorable = charset.startsWith("utf") || text.matches("[\\w ]*");
      labels.add(session == null || isStorable ? text : session.server().storeText(text, charset));
    }
    return labels;
  }

  /** A binary column keeps the bytes that a string has in the connection's character set. */
  private @Nullable String decodeLabel(Object label, String charset, boolean isBinary) {
    if (label instanceof byte[] bytes) {
      return CharacterSets.decode(bytes, charset);
    }
    String text = label.toString();
    LoggedSession session = rules.session();
    if (session == null || !isBinary) {
      return text;
    }
    String source = session.dialect().characterSet();
    return CharacterSets.canEncode(text, source)
        ? CharacterSets.decode(CharacterSets.encode(text, source), charset)
        : null;
  }

  /** MySQL 8.4 keeps a display width only for ZEROFILL and for the boolean TINYINT(1). */
  private ColumnType resolveInteger(int defaultWidth) {
    int width = checkDisplayWidth(MAX_DISPLAY_WIDTH);
    if (spec.zerofill()) {
      return createNumeric(getKind(), width == 0 ? defaultWidth : width, 0);
    }
    boolean isBoolean = spec.name() == TypeName.TINYINT && width == 1 && !spec.unsigned();
    return createNumeric(getKind(), isBoolean ? 1 : 0, 0);
  }

  private ColumnType resolveDecimal() {
    int scale = checkScale();
    int precision = checkPrecision(ColumnType.MAX_DECIMAL_PRECISION);
    checkScaleWithin(precision, scale);
    return createNumeric(TypeKind.DECIMAL, precision == 0 ? 10 : precision, scale);
  }

  private ColumnType resolveApproximate() {
    if (spec.arguments().size() == 1) {
      long bitCount = getArgument(0, 0);
      if (bitCount > MAX_DOUBLE_BITS) {
        throw DdlErrors.createWrongSpecifier(column);
      }
      return createNumeric(bitCount > MAX_FLOAT_BITS ? TypeKind.DOUBLE : TypeKind.FLOAT, 0, 0);
    }
    int scale = checkScale();
    int precision = checkDisplayWidth(MAX_DISPLAY_WIDTH);
    checkScaleWithin(precision, scale);
    if (precision == 0 && !spec.arguments().isEmpty()) {
      throw createDisplayWidthError(MAX_DISPLAY_WIDTH);
    }
    return createNumeric(getKind(), precision, scale);
  }

  private ColumnType resolveBit() {
    if (getArgument(0, 1) == 0) {
      throw DdlErrors.create(SqlError.INVALID_COLUMN_SIZE, "Invalid size for column '%s'", column);
    }
    return ColumnType.of(TypeKind.BIT, Math.max(1, checkDisplayWidth(Long.SIZE)), 0);
  }

  private ColumnType resolveString(Collation collation) {
    TypeKind kind = getKind();
    if (kind.isLargeObject() && !spec.arguments().isEmpty()) {
      long maxLength = ColumnType.of(TypeKind.LONGBLOB).maxByteLength();
      if (getArgument(0, 0) > maxLength) {
        throw createDisplayWidthError(maxLength);
      }
      return StringTypes.createLargeObjectType(getArgument(0, 0), collation);
    }
    long length = kind.isLargeObject() ? 0 : getArgument(0, 1);
    return StringTypes.createStringType(kind, length, collation, column, rules);
  }

  private ColumnType resolveTemporal() {
    return ColumnType.of(getKind(), 0, checkPrecision(MAX_FRACTIONAL_SECOND_DIGITS));
  }

  private ColumnType resolveVector() {
    rules.refuseOnCluster("the VECTOR type of column '" + column + "'");
    long dimensionCount = getArgument(0, DEFAULT_VECTOR_DIMENSIONS);
    // MySQL accepts VECTOR(0), and shows it as VECTOR(4294967295).
    return ColumnType.of(
        TypeKind.VECTOR, dimensionCount > Integer.MAX_VALUE ? 0 : (int) dimensionCount, 0);
  }

  private ColumnType resolveYear() {
    if (getArgument(0, 4) != 4) {
      throw new SqlException(SqlError.INVALID_YEAR_LENGTH, "Supports only YEAR or YEAR(4) column");
    }
    return ColumnType.of(TypeKind.YEAR);
  }

  private int checkDisplayWidth(int maxWidth) {
    if (getArgument(0, 0) > maxWidth) {
      throw createDisplayWidthError(maxWidth);
    }
    return (int) getArgument(0, 0);
  }

  private SqlException createDisplayWidthError(long maxWidth) {
    return DdlErrors.create(
        SqlError.DISPLAY_WIDTH_TOO_BIG,
        "Display width out of range for column '%s' (max = %d)",
        column,
        maxWidth);
  }

  private int checkPrecision(int maxPrecision) {
    return checkArgument(0, maxPrecision, "precision", SqlError.PRECISION_TOO_BIG);
  }

  private int checkScale() {
    return checkArgument(1, ColumnType.MAX_SCALE, "scale", SqlError.SCALE_TOO_BIG);
  }

  private int checkArgument(int index, int maximum, String meaning, SqlError error) {
    long value = getArgument(index, 0);
    if (value > maximum) {
      throw DdlErrors.create(
          error,
          "Too big %s %d specified for column '%s'. Maximum is %d",
          meaning,
          value,
          column,
          maximum);
    }
    return (int) value;
  }

  private void checkScaleWithin(int precision, int scale) {
    if (scale > precision) {
      throw DdlErrors.create(
          SqlError.SCALE_EXCEEDS_PRECISION,
          "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '%s')",
          column);
    }
  }

  private ColumnType createNumeric(TypeKind kind, int length, int scale) {
    return new ColumnType(kind, length, scale, spec.unsigned(), spec.zerofill(), null, List.of());
  }

  private long getArgument(int index, long defaultValue) {
    return index < spec.arguments().size() ? spec.arguments().get(index) : defaultValue;
  }

  private TypeKind getKind() {
    return TypeKind.valueOf(spec.name().name());
  }
}
