package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.syntax.TypeSpec;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a column as written into a {@link Column}.
 *
 * @param tableCollation the table's default after this statement
 * @param convertedCollation the collation that {@code CONVERT TO} gives every column, or null
 */
public record ColumnResolver(
    DdlRules rules, Collation tableCollation, @Nullable Collation convertedCollation) {

  Column resolveColumn(int id, ColumnSpec spec) {
    String name = spec.name();
    DdlLimits.checkName(name, "column", SqlError.WRONG_COLUMN_NAME);
    String comment =
        rules.resolveComment(
            spec.comment(), name, DdlLimits.MAX_COMMENT_LENGTH, SqlError.COLUMN_COMMENT_TOO_LONG);
    ColumnType type =
        TypeResolver.resolveType(spec.type(), name, resolveCollation(spec.type()), rules);
    if (type.kind() == TypeKind.SPATIAL) {
      rules.refuseOnCluster("the spatial type of column '" + name + "'");
      Integer srid = spec.srid();
      type =
          new ColumnType(
              TypeKind.SPATIAL, srid == null ? 0 : srid + 1, 0, false, false, null, type.labels());
    }
    if (spec.autoIncrement() && type.family() != TypeKind.Family.INTEGER) {
      throw DdlErrors.createWrongSpecifier(name);
    }
    type = restoreDefaultLabels(type, spec);
    Integer onUpdatePrecision = spec.onUpdatePrecision();

    boolean isImplicitTimestamp =
        type.kind() == TypeKind.TIMESTAMP && rules.hasImplicitTimestampDefaults();
    boolean nullable = spec.nullable() == null ? !isImplicitTimestamp : spec.nullable();
    Column column =
        new Column(
                id,
                name,
                type,
                nullable,
                nullable ? ColumnDefault.NULL : ColumnDefault.NONE,
                onUpdatePrecision != null,
                spec.autoIncrement(),
                comment,
                spec.generation())
            .withInvisible(spec.invisible());
    if (spec.defaultValue() != null) {
      column = column.withDefault(resolveDefault(column, spec.defaultValue(), false));
    }
    if (onUpdatePrecision != null && !acceptsCurrentTimestamp(type, onUpdatePrecision)) {
      throw DdlErrors.create(
          SqlError.INVALID_ON_UPDATE, "Invalid ON UPDATE clause for '%s' column", name);
    }
    return column;
  }

  /** {@code SHOW CREATE TABLE} gives a default in hexadecimal if it shows its label with "?". */
  private static ColumnType restoreDefaultLabels(ColumnType type, ColumnSpec spec) {
    if (!ShownLabels.mayBeLossy(type)
        || !(spec.defaultValue() instanceof DefaultSpec.Literal(byte[] bytes))) {
      return type;
    }
    if (!CharacterSets.canDecode(bytes, requireNonNull(type.collation()).charset())) {
      return type;
    }
    List<String> labels = new ArrayList<>(type.labels());
    for (String label : splitLabels(bytes, type)) {
      String shown = ShownLabels.formatLabel(label);
      int index = labels.indexOf(shown);
      if (index >= 0 && index == labels.lastIndexOf(shown) && !labels.contains(label)) {
        labels.set(index, label);
      }
    }
    return type.withLabels(labels);
  }

  private static List<String> splitLabels(Object value, ColumnType type) {
    String text =
        value instanceof byte[] bytes
            ? Objects.toString(
                CharacterSets.decode(bytes, requireNonNull(type.collation()).charset()), "")
            : ValueText.format(value);
    return type.kind() == TypeKind.SET ? List.of(text.split(",", -1)) : List.of(text);
  }

  /**
   * Without {@code explicit_defaults_for_timestamp}, a table's first TIMESTAMP column that is NOT
   * NULL and has no default follows the clock, and any other such column defaults to zero.
   */
  List<Column> promoteFirstTimestamp(List<Column> columns, TableDefinition old) {
    if (!rules.hasImplicitTimestampDefaults()) {
      return columns;
    }
    List<Column> promoted = new ArrayList<>();
    boolean isFirst = true;
    for (Column column : columns) {
      boolean isTimestamp = column.type().kind() == TypeKind.TIMESTAMP;
      if (!isTimestamp
          || column.nullable()
          || column.generation() != null
          || !column.defaultValue().equals(ColumnDefault.NONE)) {
        promoted.add(column);
      } else if (column.equals(old.findColumnById(column.id()))) {
        // A column that is carried over keeps its lack of a default.
        promoted.add(isFirst ? column.withOnUpdateCurrentTimestamp() : column);
      } else if (isFirst && !column.onUpdateCurrentTimestamp()) {
        promoted.add(
            column.withDefault(ColumnDefault.CURRENT_TIMESTAMP).withOnUpdateCurrentTimestamp());
      } else {
        promoted.add(column.withDefault(resolveLiteral(column, "0", false)));
      }
      isFirst &= !isTimestamp;
    }
    return promoted;
  }

  /** Returns a column that no clause redefines, in the character set of {@code CONVERT TO}. */
  Column convertColumn(Column column) {
    if (convertedCollation == null || column.type().collation() == null) {
      return column;
    }
    Column converted =
        column.withType(
            StringTypes.convertType(column.type(), convertedCollation, column.name(), rules));
    return column.defaultValue() instanceof ColumnDefault.Literal literal
        ? converted.withDefault(
            coerceLiteral(converted, literal.value(), literal.isParenthesized()))
        : converted;
  }

  /**
   * Under {@code CONVERT TO}, MySQL sizes a redefined TEXT or BLOB column by the capacity that it
   * had, unless it is declared LONGTEXT or LONGBLOB.
   */
  Column resizeConvertedColumn(Column old, Column changed) {
    TypeKind kind = changed.type().kind();
    if (convertedCollation == null
        || !kind.isLargeObject()
        || kind == TypeKind.SPATIAL
        || kind == TypeKind.VECTOR
        || kind == TypeKind.LONGTEXT
        || kind == TypeKind.LONGBLOB) {
      return changed;
    }
    ColumnType oldType =
        old.type().kind() == TypeKind.JSON ? ColumnType.of(TypeKind.LONGBLOB) : old.type();
    return changed.withType(
        StringTypes.createLargeObjectType(
            StringTypes.countCharacters(oldType),
            Objects.requireNonNullElse(changed.type().collation(), Collations.BINARY)));
  }

  /** Applies {@code SET DEFAULT}, or {@code DROP DEFAULT} if {@code spec} is null. */
  Column alterDefault(Column column, @Nullable DefaultSpec spec) {
    if (spec instanceof DefaultSpec.Literal) {
      checkAcceptsLiteral(column);
    }
    if (spec == null && rules.session() != null && column.nullable() && !showsNullDefault(column)) {
      return column.withDefault(ColumnDefault.NULL);
    }
    return column.withDefault(
        spec == null ? ColumnDefault.NONE : resolveDefault(column, spec, false));
  }

  /** Whether {@code SHOW CREATE TABLE} distinguishes {@code DEFAULT NULL} from no default. */
  public static boolean showsNullDefault(Column column) {
    return !column.type().kind().isLargeObject() && column.generation() == null;
  }

  private ColumnDefault resolveDefault(Column column, DefaultSpec spec, boolean isExpression) {
    return switch (spec) {
      case DefaultSpec.Literal(Object value) ->
          resolveLiteral(
              column,
              value == null
                  ? null
                  : DefaultLiterals.normalizeDate(
                      DefaultLiterals.resolveEncoding(value, column.type(), rules.session()),
                      column,
                      rules.session()),
              isExpression);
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
      if (rules.session() == null) {
        throw DdlErrors.createInvalidDefault(column.name());
      }
      return column.defaultValue();
    }
    ColumnType type = column.type();
    // Dumps and older applications turn strict mode off. MySQL then ignores an empty default
    // of a TEXT or BLOB column, and accepts zero dates.
    if (!isExpression) {
      if (rules.isOffline()
          && SqlText.requiresParentheses(type)
          && ValueText.format(value).isEmpty()) {
        return column.defaultValue();
      }
      checkAcceptsLiteral(column);
    }
    String zeroDate = rules.isOffline() ? ZeroDates.findValue(ValueText.format(value), type) : null;
    if (zeroDate != null) {
      return new ColumnDefault.Literal(zeroDate);
    }
    return coerceLiteral(column, value, isExpression && !SqlText.requiresParentheses(type));
  }

  private static void checkAcceptsLiteral(Column column) {
    if (SqlText.requiresParentheses(column.type())) {
      throw DdlErrors.create(
          SqlError.BLOB_CANNOT_HAVE_DEFAULT,
          "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value",
          column.name());
    }
  }

  private ColumnDefault coerceLiteral(Column column, Object value, boolean isParenthesized) {
    // Unlike an INSERT, a default cannot give a label by its number or a time as empty text.
    String text = ValueText.format(value);
    List<String> labels = column.type().labels();
    boolean isLabelNumber =
        !labels.isEmpty() && text.strip().matches("\\d+") && !labels.contains(text);
    LoggedSession session = rules.session();
    if (session == null
        && (isLabelNumber || (column.type().kind() == TypeKind.TIME && text.isBlank()))) {
      throw DdlErrors.createInvalidDefault(column.name());
    }
    try {
      return new ColumnDefault.Literal(
          session == null
              ? coerceUnderSettings(value, column)
              : coerceInSession(value, column, session),
          isParenthesized);
    } catch (SqlException failure) {
      String message = DdlErrors.createInvalidDefault(column.name()).getMessage();
      throw new SqlException(
          SqlError.INVALID_DEFAULT, message + ": " + failure.getMessage(), failure);
    }
  }

  private Object coerceUnderSettings(Object value, Column column) {
    ColumnType type = column.type();
    if (type.family() == TypeKind.Family.DATETIME
        && !rules.settings().offsetSeconds().isEmpty()
        && ValueCoercion.coerce(
                value, ColumnType.of(TypeKind.DATETIME, 0, type.scale()), column.name())
            instanceof LocalDateTime time) {
      boolean hasOffset = DefaultLiterals.ZONED_TIME.matcher(ValueText.format(value)).find();
      return ValueCoercion.coerce(
          rules.settings().convertDefault(time, hasOffset, type), type, column.name());
    }
    return ValueCoercion.coerce(value, type, column.name());
  }

  /** MySQL has accepted {@code written}, so the column's character set can hold it. */
  private static Object coerceInSession(Object written, Column column, LoggedSession session) {
    ColumnType type = column.type();
    Collation collation = type.collation();
    if (written instanceof byte[] bytes
        && collation != null
        && !CharacterSets.canDecode(bytes, collation.charset())) {
      return coerceInSession(
          session.server().decodeText(bytes, collation.charset()), column, session);
    }
    boolean hasFraction = type.kind() == TypeKind.TIME || type.family() == TypeKind.Family.DATETIME;
    Object value =
        session.truncatesFractions() && hasFraction && written instanceof String time
            ? time.replaceFirst("(:\\d+\\.\\d{" + type.scale() + "})\\d+", "$10")
            : written;

    if (value instanceof String && type.family() == TypeKind.Family.STRING) {
      return ValueCoercion.coerce(value, type.withCollation(Collation.DEFAULT), column.name());
    }
    if (type.kind() == TypeKind.ENUM && type.labels().contains(value)) {
      return value;
    }
    if (ShownLabels.mayBeLossy(type)) {
      List<String> labels = splitLabels(value, type);
      if (labels.stream()
          .anyMatch(label ->
              !type.labels().contains(label)
                  && type.labels().contains(ShownLabels.formatLabel(label)))) {
        // The default is exact, although the index of its label is unknown.
        return String.join(",", labels);
      }
    }
    if (type.family() == TypeKind.Family.DATETIME
        && value instanceof String time
        && DefaultLiterals.ZONED_TIME.matcher(time).find()) {
      LocalDateTime utcTime = (LocalDateTime) ValueCoercion.coerce(value, type, column.name());
      return type.kind() == TypeKind.TIMESTAMP ? utcTime : session.server().toSessionTime(utcTime);
    }
    if (type.kind() != TypeKind.TIMESTAMP) {
      return ValueCoercion.coerce(value, type, column.name());
    }
    ColumnType localType = ColumnType.of(TypeKind.DATETIME, 0, type.scale());
    return session
        .server()
        .toUtc((LocalDateTime) ValueCoercion.coerce(value, localType, column.name()));
  }

  private Collation resolveCollation(TypeSpec spec) {
    Collation collation =
        Collations.resolveCollation(spec.characterSet(), spec.collation(), tableCollation, rules);
    if (convertedCollation != null && !collation.equals(Collations.BINARY)) {
      if (spec.characterSet() != null) {
        // MySQL's parser makes BINARY a collation of that character set, which is replaced too.
        return convertedCollation;
      }
      collation = convertedCollation;
    }
    return spec.binaryCollation() && spec.collation() == null
        ? Collations.getBinaryCollation(collation)
        : collation;
  }

  private static boolean acceptsCurrentTimestamp(ColumnType type, int precision) {
    return type.family() == TypeKind.Family.DATETIME && type.scale() == precision;
  }
}
