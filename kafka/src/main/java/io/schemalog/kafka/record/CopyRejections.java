package io.schemalog.kafka.record;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the keys and constraints of a cut-over's copy for which INSERT IGNORE can skip a row. */
record CopyRejections(CutOver cutOver) {
  /** Each distinguishes all strings that the one before it does. */
  private static final List<String> UNICODE_STRENGTHS =
      List.of("utf8mb4_0900_ai_ci", "utf8mb4_0900_as_ci", "utf8mb4_0900_as_cs");

  /** The character sets whose different strings stay different in utf8mb4. */
  private static final Set<String> INJECTIVE_CHARSETS = Set.of("ascii", "latin1", "utf8mb3");

  /** Returns whether the copy has a rule that some rows of the original may violate. */
  boolean mayDropRows() {
    return cutOver.after().indexes().stream().anyMatch(this::mayHaveDuplicates)
        || cutOver.after().constraints().stream().anyMatch(this::mayBeViolated);
  }

  private boolean mayHaveDuplicates(IndexDefinition index) {
    return index.isUnique()
        && index.parts().stream()
            .map(part -> cutOver.after().findColumnById(part.columnId()))
            .noneMatch(column ->
                column != null
                    && (isAlwaysNull(column)
                        || (column.autoIncrement() && cutOver.isAdded(column))))
        && cutOver.before().indexes().stream()
            .filter(IndexDefinition::isUnique)
            .noneMatch(old -> impliesUniqueness(old, index));
  }

  private boolean impliesUniqueness(IndexDefinition old, IndexDefinition index) {
    return old.parts().stream()
        .allMatch(oldPart -> index.parts().stream().anyMatch(part -> refinesPart(oldPart, part)));
  }

  /** Returns whether rows that differ, or are NULL, in {@code oldPart} are so in {@code part}. */
  private boolean refinesPart(IndexDefinition.KeyPart oldPart, IndexDefinition.KeyPart part) {
    String expression = part.expression();
    if (expression != null) {
      return expression.equals(oldPart.expression()) && readsSameValues(expression);
    }
    Column column = Objects.requireNonNull(cutOver.after().findColumnById(part.columnId()));
    Column old = cutOver.findSource(column);
    return old != null
        && old.id() == oldPart.columnId()
        && (part.prefixLength() == 0
            || (oldPart.prefixLength() > 0 && part.prefixLength() >= oldPart.prefixLength()))
        && isCopiedExactly(column)
        && refinesCollation(old.type().collation(), column.type().collation());
  }

  private boolean mayBeViolated(Constraint constraint) {
    String sql = constraint.sql();
    return switch (constraint.kind()) {
      case ENGINE -> false;
      case CHECK ->
          !sql.endsWith(" NOT ENFORCED")
              && listReadColumns(sql).stream().anyMatch(this::variesByRow)
              && !(hadConstraint(sql) && readsSameValues(sql));
      case FOREIGN_KEY -> {
        int end = sql.indexOf(") REFERENCES ");
        List<Column> columns = listReadColumns(sql.substring(sql.indexOf('('), end));
        String formerSql = cutOver.restoreColumnNames(sql.substring(0, end)) + sql.substring(end);
        yield columns.stream().noneMatch(this::isAlwaysNull)
            && !(hadConstraint(formerSql) && columns.stream().allMatch(this::isCopiedExactly));
      }
    };
  }

  /** Ignores a foreign key's actions, which reject no row. */
  private boolean hadConstraint(String sql) {
    String condition = sql.substring(0, sql.lastIndexOf(')') + 1);
    return cutOver.before().constraints().stream()
        .anyMatch(old -> old.sql().equals(condition) || old.sql().startsWith(condition + " ON "));
  }

  private boolean readsSameValues(String expression) {
    return listReadColumns(expression).stream()
        .allMatch(column -> {
          Column old = cutOver.findSource(column);
          return old != null
              && isCopiedExactly(column)
              && comparesAlike(old.type().collation(), column.type().collation());
        });
  }

  /** May list too many, since release 0.4.0 stored some names without quotes. */
  private List<Column> listReadColumns(String sql) {
    return cutOver.after().columns().stream()
        .filter(column ->
            Pattern.compile(
                    "(?iu)(?<!\\w)" + Pattern.quote(column.name().replace("`", "``")) + "(?!\\w)")
                .matcher(sql)
                .find())
        .toList();
  }

  private boolean isCopiedExactly(Column column) {
    Column old = cutOver.findSource(column);
    String generation = column.generation();
    return old != null
        && (column.nullable() || !old.nullable())
        && SinkColumns.keepsValues(old, column)
        // A generated column reads no generated column after it.
        && (generation == null
            || listReadColumns(generation).stream()
                .filter(
                    input -> input.generation() == null || getOrdinal(input) < getOrdinal(column))
                .allMatch(this::isCopiedExactly));
  }

  private int getOrdinal(Column column) {
    return cutOver.after().findOrdinalById(column.id());
  }

  private boolean isAlwaysNull(Column column) {
    return cutOver.isAdded(column) && SinkColumns.isFilledWithNull(column);
  }

  /** A check of added constants alone is taken to hold: otherwise the copy would be empty. */
  private boolean variesByRow(Column column) {
    return !cutOver.isAdded(column) || column.generation() != null || column.autoIncrement();
  }

  private static boolean comparesAlike(@Nullable Collation old, @Nullable Collation collation) {
    return Objects.equals(old, collation)
        || (old != null
            && collation != null
            && old.name().replace("utf8mb3_", "utf8mb4_").equals(collation.name()));
  }

  /** Returns whether strings that differ in {@code old} differ in {@code collation}. */
  private static boolean refinesCollation(@Nullable Collation old, @Nullable Collation collation) {
    if (old == null || collation == null || comparesAlike(old, collation)) {
      return comparesAlike(old, collation);
    }
    if (collation.name().endsWith("_bin")) {
      return (old.charset().equals(collation.charset())
              || INJECTIVE_CHARSETS.contains(old.charset()))
          && (ignoresTrailingSpaces(old) || !ignoresTrailingSpaces(collation));
    }
    int oldStrength = UNICODE_STRENGTHS.indexOf(old.name());
    return oldStrength >= 0 && UNICODE_STRENGTHS.indexOf(collation.name()) > oldStrength;
  }

  private static boolean ignoresTrailingSpaces(Collation collation) {
    return !collation.name().contains("_0900_");
  }
}
