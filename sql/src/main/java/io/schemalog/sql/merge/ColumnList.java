package io.schemalog.sql.merge;

import io.schemalog.sql.merge.MergePlan.Area;
import io.schemalog.sql.merge.MergePlan.Field;
import io.schemalog.sql.merge.MergePlan.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns that a merge adds to one statement, each expression once. */
final class ColumnList {
  private static final String IS_PADDED = "CONCAT(LEFT($, 0), ' ') = ''";
  private static final String SPACE_WEIGHT = "WEIGHT_STRING(CONCAT(LEFT($, 0), ' '))";

  private final Area area;
  private final boolean isGrouped;
  private final List<Sql> columns = new ArrayList<>();
  private final Map<Sql, Field> fields = new HashMap<>();

  /** {@code isGrouped} is whether {@code ONLY_FULL_GROUP_BY} applies to the statement. */
  ColumnList(Area area, boolean isGrouped) {
    this.area = area;
    this.isGrouped = isGrouped;
  }

  int size() {
    return columns.size();
  }

  /** Records that the client's column {@code field} is {@code expression}. */
  void addExisting(Sql expression, Field field) {
    fields.putIfAbsent(expression, field);
  }

  Field add(Sql expression) {
    return fields.computeIfAbsent(
        expression,
        _ -> {
          columns.add(Sql.concatenate(expression, " AS ", MergePlan.HIDDEN_PREFIX, size()));
          return new Field(area, size() - 1);
        });
  }

  /**
   * Adds a value of a group. An expression may have an alias replaced by a grouping key, which
   * MySQL recognizes only as a whole.
   */
  Field addValue(Sql expression) {
    return fields.containsKey(expression) || !expression.text().contains("(")
        ? add(expression)
        : addDerived(expression, "$");
  }

  /** Adds a function of {@code expression}, which MySQL does not recognize as a grouping key. */
  Field addDerived(Sql expression, String template) {
    return add(expression.insertInto(isGrouped ? "ANY_VALUE(" + template + ")" : template));
  }

  /** Returns what names {@code expression} in {@code GROUP BY} and {@code ORDER BY}. */
  Sql addReference(Sql expression) {
    return formatReference(add(expression));
  }

  /**
   * Returns what a shard must group by besides {@code expression}. MySQL 9.6.0 can put the rows
   * with a NULL TIME into one group with those of the next value.
   */
  List<Sql> addNullReferences(Sql expression, ValueType type) {
    return type.mayBeTime()
        ? List.of(addReference(expression.insertInto("($) IS NULL")))
        : List.of();
  }

  /** Returns what sorts a shard's groups in the order of {@link #addKey}. */
  Sql addOrderReference(Sql expression, ValueType type) {
    return type.kind() == ValueType.Kind.LOCAL_TIMESTAMP
        ? formatReference(addKey(expression, type).value())
        : addReference(expression);
  }

  private Sql formatReference(Field field) {
    return Sql.of(
        field.area() == area
            ? MergePlan.HIDDEN_PREFIX + field.index()
            : String.valueOf(field.index() + 1));
  }

  /** Equal values get equal weights, so that these change no {@code DISTINCT}. */
  RowKey addKey(Sql expression, ValueType type) {
    return switch (type.kind()) {
      case PLAIN, TIME -> createKey(addValue(expression), type);
      case FLOAT -> createKey(addDerived(expression, "($) + 0e0"), type);
      case TIMESTAMP -> createKey(addDerived(expression, "UNIX_TIMESTAMP($)"), type);
      case LOCAL_TIMESTAMP -> createKey(addDerived(expression, "($) + 0"), type);
      case NUMBERED -> createKey(addDerived(expression, "CAST($ AS UNSIGNED)"), type);
      case UNPADDED_TEXT -> {
        Field weight = addDerived(expression, "WEIGHT_STRING($)");
        yield new RowKey(weight, weight, null, null, type.name());
      }
      case PADDED_TEXT -> {
        Field weight = addDerived(expression, "WEIGHT_STRING(RTRIM($))");
        yield new RowKey(weight, weight, addDerived(expression, SPACE_WEIGHT), null, type.name());
      }
      case UNKNOWN ->
          new RowKey(
              addValue(expression),
              addDerived(expression, "WEIGHT_STRING(IF(" + IS_PADDED + ", RTRIM($), CONCAT($)))"),
              addDerived(expression, "IF(" + IS_PADDED + ", " + SPACE_WEIGHT + ", '')"),
              addCollation(expression),
              type.name());
    };
  }

  Field addCollation(Sql expression) {
    return addDerived(expression, "COLLATION($)");
  }

  /** Returns null unless MySQL may keep more digits of {@code expression} than it shows. */
  @Nullable Field addPrecise(Sql expression, ValueType type) {
    if (type.kind() == ValueType.Kind.FLOAT) {
      return addDerived(expression, "($) + 0e0");
    }
    return type.hasHiddenDigits() ? addDerived(expression, "($) + 0." + "0".repeat(30)) : null;
  }

  Sql format(String prefix) {
    return Sql.join(prefix, columns);
  }

  private static RowKey createKey(Field value, ValueType type) {
    return new RowKey(value, null, null, null, type.name());
  }
}
