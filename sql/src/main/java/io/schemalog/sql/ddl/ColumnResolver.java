package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TypeSpec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a column as written into a {@link Column}.
 *
 * @param tableCollation the table's default after this statement
 * @param convertsColumns whether {@code CONVERT TO} gives every column that collation
 */
record ColumnResolver(DdlRules rules, Collation tableCollation, boolean convertsColumns) {
  private static final Pattern ZERO_DATE = Pattern.compile("0|0000-00-00( 00:00:00(\\.0*)?)?");

  /** The types for which a hexadecimal or bit literal is a number. */
  private static final Set<TypeKind.Family> NUMERIC_FAMILIES =
      Set.of(
          TypeKind.Family.INTEGER,
          TypeKind.Family.DECIMAL,
          TypeKind.Family.FLOAT,
          TypeKind.Family.DOUBLE,
          TypeKind.Family.YEAR);

  Column resolveColumn(int id, ColumnSpec spec) {
    String name = spec.name();
    DdlLimits.checkName(name, "column", SqlError.WRONG_COLUMN_NAME);
    DdlLimits.checkComment(
        spec.comment(), name, DdlLimits.MAX_COMMENT_LENGTH, SqlError.COLUMN_COMMENT_TOO_LONG);
    ColumnType type = TypeResolver.resolveType(spec.type(), name, resolveCollation(spec.type()));
    if (type.kind() == TypeKind.SPATIAL) {
      rules.refuseOnCluster("the spatial type of column '" + name + "'");
    }
    if (spec.autoIncrement() && type.family() != TypeKind.Family.INTEGER) {
      throw DdlErrors.createWrongSpecifier(name);
    }
    Integer onUpdatePrecision = spec.onUpdatePrecision();

    boolean nullable = !Boolean.FALSE.equals(spec.nullable());
    Column column =
        new Column(
            id,
            name,
            type,
            nullable,
            nullable ? ColumnDefault.NULL : ColumnDefault.NONE,
            onUpdatePrecision != null,
            spec.autoIncrement(),
            spec.comment(),
            null);
    if (spec.defaultValue() != null) {
      column = column.withDefault(resolveDefault(column, spec.defaultValue(), false));
    }
    if (onUpdatePrecision != null && !acceptsCurrentTimestamp(type, onUpdatePrecision)) {
      throw DdlErrors.create(
          SqlError.INVALID_ON_UPDATE, "Invalid ON UPDATE clause for '%s' column", name);
    }
    return column;
  }

  /** Returns a column that no clause redefines, in the character set of {@code CONVERT TO}. */
  Column convertColumn(Column column) {
    if (!convertsColumns || column.type().collation() == null) {
      return column;
    }
    Column converted =
        column.withType(StringTypes.convertType(column.type(), tableCollation, column.name()));
    return column.defaultValue() instanceof ColumnDefault.Literal literal
        ? converted.withDefault(
            coerceLiteral(converted, literal.value(), literal.isParenthesized()))
        : converted;
  }

  /**
   * Under {@code CONVERT TO}, MySQL sizes a redefined TEXT or BLOB column by the capacity that it
   * had.
   */
  Column resizeConvertedColumn(Column old, Column changed) {
    TypeKind kind = changed.type().kind();
    if (!convertsColumns || !kind.isLargeObject() || kind == TypeKind.SPATIAL) {
      return changed;
    }
    ColumnType oldType =
        old.type().kind() == TypeKind.JSON ? ColumnType.of(TypeKind.LONGBLOB) : old.type();
    return changed.withType(
        StringTypes.createLargeObjectType(
            StringTypes.countCharacters(oldType),
            kind.hasCollation() ? tableCollation : Collations.BINARY));
  }

  /** Applies {@code SET DEFAULT}, or {@code DROP DEFAULT} if {@code spec} is null. */
  Column alterDefault(Column column, @Nullable DefaultSpec spec) {
    if (spec instanceof DefaultSpec.Literal) {
      checkAcceptsLiteral(column);
    }
    return column.withDefault(
        spec == null ? ColumnDefault.NONE : resolveDefault(column, spec, false));
  }

  private ColumnDefault resolveDefault(Column column, DefaultSpec spec, boolean isExpression) {
    return switch (spec) {
      case DefaultSpec.Literal literal -> resolveLiteral(column, literal.value(), isExpression);
      case DefaultSpec.TemporalLiteral literal -> {
        if (!isExpression) {
          throw DdlErrors.createInvalidDefault(column.name());
        }
        yield resolveLiteral(column, literal.text(), true);
      }
      case DefaultSpec.CurrentTimestamp timestamp -> {
        if (!acceptsCurrentTimestamp(column.type(), timestamp.precision())) {
          throw DdlErrors.createInvalidDefault(column.name());
        }
        yield ColumnDefault.CURRENT_TIMESTAMP;
      }
      case DefaultSpec.Expression expression -> {
        if (!rules.isOffline() && expression.constant() != null) {
          yield resolveDefault(column, expression.constant(), true);
        }
        rules.refuseOnCluster("the default expression of column '" + column.name() + "'");
        yield new ColumnDefault.Expression(expression.text());
      }
    };
  }

  private ColumnDefault resolveLiteral(
      Column column, @Nullable Object value, boolean isExpression) {
    if (value == null) {
      if (!column.nullable() && !column.autoIncrement()) {
        throw DdlErrors.createInvalidDefault(column.name());
      }
      return column.nullable() ? ColumnDefault.NULL : ColumnDefault.NONE;
    }
    if (column.autoIncrement()) {
      throw DdlErrors.createInvalidDefault(column.name());
    }
    ColumnType type = column.type();
    // Dumps and older applications turn strict mode off. MySQL then ignores an empty default
    // of a TEXT or BLOB column, and accepts zero dates.
    if (!isExpression) {
      if (rules.isOffline() && type.kind().isLargeObject() && value.equals("")) {
        return column.defaultValue();
      }
      checkAcceptsLiteral(column);
    }
    boolean isDate = type.family() == TypeKind.Family.DATE;
    if (rules.isOffline()
        && (isDate || type.family() == TypeKind.Family.DATETIME)
        && ZERO_DATE.matcher(ValueText.format(value)).matches()) {
      String fraction = type.scale() == 0 ? "" : "." + "0".repeat(type.scale());
      return new ColumnDefault.Expression("0000-00-00" + (isDate ? "" : " 00:00:00" + fraction));
    }
    boolean isNumeric = NUMERIC_FAMILIES.contains(type.family());
    return coerceLiteral(
        column,
        isNumeric && value instanceof byte[] bytes && bytes.length <= Long.BYTES
            ? new BigDecimal(new BigInteger(1, bytes))
            : value,
        isExpression && !SqlText.requiresParentheses(type));
  }

  private static void checkAcceptsLiteral(Column column) {
    if (SqlText.requiresParentheses(column.type())) {
      throw DdlErrors.create(
          SqlError.BLOB_CANNOT_HAVE_DEFAULT,
          "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value",
          column.name());
    }
  }

  private static ColumnDefault coerceLiteral(Column column, Object value, boolean isParenthesized) {
    // Unlike an INSERT, a default cannot give a label by its number or a time as empty text.
    String text = ValueText.format(value);
    List<String> labels = column.type().labels();
    boolean isLabelNumber =
        !labels.isEmpty() && text.strip().matches("\\d+") && !labels.contains(text);
    if (isLabelNumber || (column.type().kind() == TypeKind.TIME && text.isBlank())) {
      throw DdlErrors.createInvalidDefault(column.name());
    }
    try {
      return new ColumnDefault.Literal(
          ValueCoercion.coerce(value, column.type(), column.name()), isParenthesized);
    } catch (SqlException failure) {
      String message = DdlErrors.createInvalidDefault(column.name()).getMessage();
      throw new SqlException(
          SqlError.INVALID_DEFAULT, message + ": " + failure.getMessage(), failure);
    }
  }

  private Collation resolveCollation(TypeSpec spec) {
    Collation collation =
        Collations.resolveCollation(spec.characterSet(), spec.collation(), tableCollation, rules);
    if (convertsColumns && !collation.equals(Collations.BINARY)) {
      collation = tableCollation;
    }
    return spec.binaryCollation() && spec.collation() == null
        ? Collations.getBinaryCollation(collation)
        : collation;
  }

  private static boolean acceptsCurrentTimestamp(ColumnType type, int precision) {
    return type.family() == TypeKind.Family.DATETIME && type.scale() == precision;
  }
}
