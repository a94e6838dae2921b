package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.sql.breaking.GeneratedValues;
import io.schemalog.sql.ddl.DefaultLiterals;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.GenerationSpellings;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What MySQL's {@code ALTER TABLE} does to existing rows, for which it logs no row events. Either a
 * {@link io.schemalog.catalog.row.RowConverter} gives the same rows, or the change is marked with
 * {@link FillValue#createUnlogged}.
 */
final class ExistingRows {
  private static final Set<String> CONVERTIBLE_CHARSETS =
      Set.of("utf8mb4", "utf8mb3", "latin1", "ascii");

  private static final Map<String, String> CONSTANT_CALLS =
      Map.of("json_array()", "[]", "json_object()", "{}");

  private ExistingRows() {}

  /** Returns {@code change} with the fill values that MySQL used in {@code session}. */
  static TableChange deriveFillValues(
      TableChange change, Map<String, TableVersion> tables, LoggedSession session) {
    if (!(change instanceof TableChange.Alter alter)) {
      return change;
    }
    TableDefinition target = alter.definition();
    TableDefinition source =
        copySpellings(requireNonNull(tables.get(alter.sourceName())).definition(), target, session);

    List<FillValue> fillValues = new ArrayList<>();
    List<String> computed = new ArrayList<>();
    List<Column> changedResults = GeneratedValues.listChangedResults(source, target);
    for (Column column : target.columns()) {
      Column old = source.findColumnById(column.id());
      Object value = old == null ? findFillValue(column, alter.fillValues(), session) : null;
      if (value != null) {
        fillValues.add(new FillValue(column.id(), value));
      } else if (old == null
          ? !isFilledWithNull(column)
          : changedResults.contains(column) || !isDerivable(old, column, session)) {
        computed.add(column.name());
      }
    }
    if (!computed.isEmpty()) {
      fillValues.add(FillValue.createUnlogged("computing column " + String.join(", ", computed)));
    } else if (isBlackhole(target) && !isBlackhole(source)) {
      fillValues.add(FillValue.createUnlogged("ENGINE=BLACKHOLE"));
    }
    return new TableChange.Alter(
        alter.name(), alter.expectedIndex(), alter.sourceName(), target, fillValues);
  }

  /**
   * Returns {@code source} with the text that {@code target} has for each equivalent generated
   * column.
   */
  static TableDefinition copySpellings(
      TableDefinition source, TableDefinition target, LoggedSession session) {
    List<Column> columns = new ArrayList<>(source.columns());
    columns.replaceAll(old -> {
      Column column = target.findColumnById(old.id());
      String from = old.generation();
      String to = column == null ? null : column.generation();
      return from != null
              && to != null
              && !from.equals(to)
              && (GenerationSpellings.areEquivalent(from, to, session.dialect().pipesAsConcat())
                  || isRewritten(from, to, source, session))
          ? old.withGeneration(to)
          : old;
    });
    return columns.equals(source.columns()) ? source : source.withColumns(columns);
  }

  /**
   * Returns whether MySQL makes the same of two {@code GENERATED ALWAYS AS} clauses of {@code
   * table}.
   */
  private static boolean isRewritten(
      String from, String to, TableDefinition table, LoggedSession session) {
    String first = GenerationSpellings.findExplainableSql(from);
    String second = GenerationSpellings.findExplainableSql(to);
    List<Column> inputs =
        StoredExpression.parse(from).listColumns(table).stream().distinct().toList();
    return from.endsWith("STORED") == to.endsWith("STORED")
        && first != null
        && second != null
        && session.server().isSameExpression(first, second, inputs);
  }

  private static @Nullable Object findFillValue(
      Column column, List<FillValue> utcValues, LoggedSession session) {
    if (column.generation() != null || column.autoIncrement()) {
      return null;
    }
    if (column.defaultValue() instanceof ColumnDefault.Expression expression) {
      return evaluateConstant(expression.sql(), column, session);
    }
    for (FillValue fill : utcValues) {
      if (fill.columnId() == column.id()) {
        return column.defaultValue().equals(ColumnDefault.CURRENT_TIMESTAMP)
                && column.type().kind() == TypeKind.DATETIME
            ? session.server().toSessionTime((LocalDateTime) fill.value())
            : fill.value();
      }
    }
    return column.nullable() ? null : ZeroDates.findValue("0", column.type());
  }

  private static @Nullable Object evaluateConstant(
      String expression, Column column, LoggedSession session) {
    if (column.type().collation() == null
        && !CharacterSets.isUtf8Subset(session.dialect().characterSet())
        && !CharacterSets.canEncode(expression, "ascii")) {
      // The recorded expression has the characters of the literal, and not its bytes.
      return null;
    }
    Object value = CONSTANT_CALLS.get(expression);
    if (DdlParser.parseDefaultExpression(expression) instanceof DefaultSpec.Literal literal) {
      value = literal.value();
    }
    try {
      return value == null || isTemporal(column.type())
          ? null
          : ValueCoercion.coerce(
              DefaultLiterals.resolveEncoding(value, column.type(), null),
              column.type(),
              column.name());
    } catch (SqlException _) {
      // Outside strict mode, MySQL has truncated the value.
      return null;
    }
  }

  private static boolean isFilledWithNull(Column column) {
    return column.generation() == null
        && !column.autoIncrement()
        && (!(column.defaultValue() instanceof ColumnDefault.Expression expression)
            || expression.sql().equals("NULL"));
  }

  private static boolean isDerivable(Column old, Column column, LoggedSession session) {
    ColumnType from = old.type();
    ColumnType to = column.type();
    if ((column.generation() != null && !Objects.equals(old.generation(), column.generation()))
        || (column.autoIncrement() && !old.autoIncrement())
        || (old.nullable()
            && !column.nullable()
            && (!session.isStrict()
                || to.kind() == TypeKind.TIMESTAMP
                || to.kind() == TypeKind.SPATIAL))) {
      return false;
    }
    if (from.equals(to)) {
      return true;
    }
    if (from.kind() == TypeKind.VECTOR || to.kind() == TypeKind.VECTOR) {
      return TypeConversion.preservesEncoding(from, to);
    }
    if (isTemporal(from) || isTemporal(to)) {
      return TypeConversion.isWidening(from, to)
          && (!TypeConversion.usesTimeZone(from, to) || session.server().isUtc());
    }
    if ((from.kind() == TypeKind.FLOAT || from.kind() == TypeKind.DOUBLE)
        && to.family() != from.family()
        && to.kind() != TypeKind.DOUBLE) {
      // The digits that MySQL keeps depend on the width of the old field.
      return false;
    }
    if ((to.kind() == TypeKind.FLOAT || to.kind() == TypeKind.DOUBLE) && to.length() > 0) {
      // MySQL rounds to the new scale only if it copies the table.
      return false;
    }
    if (from.kind() == TypeKind.CHAR && (session.padsChars() || to.kind() == TypeKind.BINARY)) {
      // The value can keep its padding.
      return false;
    }
    // A generated column is computed again in its new type.
    if (column.generation() != null) {
      return false;
    }
    return TypeConversion.preservesEncoding(from, to)
        || ((session.isStrict() || TypeConversion.isWidening(from, to))
            && convertsAlike(from, to)
            && isConvertible(from)
            && isConvertible(to));
  }

  /** Returns whether {@link TypeConversion} is known to give MySQL's result for every value. */
  private static boolean convertsAlike(ColumnType from, ColumnType to) {
    if (from.labels().contains("")) {
      // A row has the same text for that label and for the error value.
      return false;
    }
    return switch (to.family()) {
      case STRING, BYTES -> true;
      case ENUM, SET -> from.family() == to.family() && matchesLabelsAlike(from, to);
      case INTEGER, DECIMAL, FLOAT, DOUBLE ->
          from.family() != TypeKind.Family.BYTES && !from.kind().isLargeObject();
      default -> from.family() == to.family();
    };
  }

  /**
   * MySQL gives a removed label's rows one that is equal in the collation, or under {@code CONVERT
   * TO} in its bytes.
   */
  private static boolean matchesLabelsAlike(ColumnType from, ColumnType to) {
    Collation collation = requireNonNull(to.collation());
    boolean isPlainText =
        Stream.concat(from.labels().stream(), to.labels().stream())
            .allMatch(label -> label.matches("\\p{Print}*"));
    return to.labels().containsAll(from.labels())
        || (collation.isComparable() && (isPlainText || collation.equals(from.collation())))
        || (isPlainText
            && collation.name().matches(".*_(bin|general_ci|unicode_ci|unicode_520_ci)"));
  }

  private static boolean isTemporal(ColumnType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIME
        || type.family() == TypeKind.Family.DATETIME;
  }

  private static boolean isConvertible(ColumnType type) {
    Collation collation = type.collation();
    return type.kind() != TypeKind.SPATIAL
        && type.kind() != TypeKind.BIT
        && type.kind() != TypeKind.JSON
        && !ShownLabels.mayBeLossy(type)
        && (collation == null || CONVERTIBLE_CHARSETS.contains(collation.charset()));
  }

  private static boolean isBlackhole(TableDefinition definition) {
    return definition.constraints().stream()
        .map(Constraint::sql)
        .anyMatch("ENGINE=BLACKHOLE"::equals);
  }
}
