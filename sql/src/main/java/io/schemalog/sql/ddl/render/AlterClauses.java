package io.schemalog.sql.ddl.render;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code ALTER TABLE} clauses that turn one version of a table into another. */
public final class AlterClauses {
  private AlterClauses() {}

  /** Columns are matched by id. The list is empty if the definitions are equal. */
  public static List<String> listClauses(TableDefinition from, TableDefinition to) {
    return listClauses(from, to, PartFormatter.RECORDED);
  }

  /** Like the other overload, with the SQL that {@code formatter} has for each written part. */
  public static List<String> listClauses(
      TableDefinition from, TableDefinition to, PartFormatter formatter) {
    Predicate<IndexDefinition> isKept =
        index -> isRetained(index, from, to) && !formatter.isRedefined("index " + index.name());
    ColumnMapping mapping = ColumnMapping.matchById(from, to);
    List<String> clauses = new ArrayList<>();
    for (IndexDefinition index : from.indexes()) {
      if (!isKept.test(index)) {
        clauses.add("DROP INDEX " + SqlText.quoteIdentifier(index.name()));
      }
    }
    for (Column column : mapping.listDroppedColumns()) {
      clauses.add("DROP COLUMN " + SqlText.quoteIdentifier(column.name()));
    }
    for (int ordinal = 0; ordinal < to.columns().size(); ordinal++) {
      Column column = to.columns().get(ordinal);
      Column source = mapping.findSource(ordinal);
      boolean isRedefined = formatter.isRedefined("column " + column.name());
      String position = mapping.isMoved(ordinal) ? " " + mapping.formatPosition(ordinal) : "";
      if (source == null) {
        clauses.add("ADD COLUMN " + formatter.formatColumn(column, to) + position);
        continue;
      }
      String oldName = SqlText.quoteIdentifier(source.name());
      if (!isRedefined && position.isEmpty() && isOnlyRenamed(source, column)) {
        clauses.add("RENAME COLUMN " + oldName + " TO " + SqlText.quoteIdentifier(column.name()));
      } else if (isRedefined || !position.isEmpty() || !column.equals(source)) {
        clauses.add(
            "CHANGE COLUMN " + oldName + " " + formatter.formatColumn(column, to) + position);
      }
    }
    for (IndexDefinition index : to.indexes()) {
      if (!isKept.test(index)) {
        clauses.add("ADD " + formatter.formatIndex(index, to));
      } else if (!from.indexes().contains(index)) {
        // MySQL ignores a new visibility if one statement drops and adds the same index.
        clauses.add(
            "ALTER INDEX "
                + SqlText.quoteIdentifier(index.name())
                + (index.visible() ? " VISIBLE" : " INVISIBLE"));
      }
    }
    long addedFulltextCount =
        to.indexes().stream()
            .filter(index -> index.kind() == IndexDefinition.Kind.FULLTEXT && !isKept.test(index))
            .count();
    if (addedFulltextCount > 1
        || to.indexes().stream()
            .anyMatch(index ->
                changesParser(from, index)
                    || (index.kind() == IndexDefinition.Kind.FULLTEXT
                        && formatter.isRedefined("index " + index.name())))) {
      // In place, MySQL adds one FULLTEXT index at most, and ignores a new parser.
      clauses.add("ALGORITHM=COPY");
    }
    if (!from.collation().equals(to.collation())) {
      clauses.add(SqlText.formatTableCollation(to.collation()));
    }
    if (!from.comment().equals(to.comment())) {
      clauses.add("COMMENT=" + SqlText.quoteString(to.comment()));
    }
    return clauses;
  }

  /** Returns the columns of {@code to} whose definitions {@link #listClauses} has. */
  public static List<Column> listRedefinedColumns(TableDefinition from, TableDefinition to) {
    ColumnMapping mapping = ColumnMapping.matchById(from, to);
    return IntStream.range(0, to.columns().size())
        .filter(ordinal ->
            mapping.isMoved(ordinal)
                || !(to.columns().get(ordinal).equals(mapping.findSource(ordinal))
                    || isOnlyRenamed(mapping.findSource(ordinal), to.columns().get(ordinal))))
        .mapToObj(to.columns()::get)
        .toList();
  }

  /** No column definition can say that a nullable column has no default. */
  public static List<String> listDropDefaults(String table, List<Column> columns) {
    return columns.stream()
        .filter(column -> column.generation() == null)
        .filter(column -> column.nullable() && column.defaultValue().equals(ColumnDefault.NONE))
        .map(Column::name)
        .map(column ->
            "ALTER TABLE %s ALTER COLUMN %s DROP DEFAULT"
                .formatted(SqlText.quoteIdentifier(table), SqlText.quoteIdentifier(column)))
        .toList();
  }

  /** Returns {@code definition} with FLOAT defaults that print all their digits, not six. */
  public static TableDefinition withExactDefaults(TableDefinition definition) {
    return definition.withColumns(
        definition.columns().stream().map(AlterClauses::withExactDefault).toList());
  }

  public static Column withExactDefault(Column column) {
    return column.defaultValue()
            instanceof ColumnDefault.Literal(Float value, boolean isParenthesized)
        ? column.withDefault(
            new ColumnDefault.Literal(Double.valueOf(value.toString()), isParenthesized))
        : column;
  }

  /** A rename leaves alone what the history does not know of a column. */
  private static boolean isOnlyRenamed(@Nullable Column source, Column column) {
    return source != null
        && !source.name().equals(column.name())
        && source.withName(column.name()).withLineage(column.lineage()).equals(column);
  }

  private static boolean changesParser(TableDefinition from, IndexDefinition index) {
    return from.indexes().stream()
            .anyMatch(old ->
                old.kind() == index.kind()
                    && old.parts().equals(index.parts())
                    && !old.parser().equals(index.parser()))
        && !from.indexes().contains(index);
  }

  /** An added column would take over the indexes of the column that had its name. */
  private static boolean isRetained(
      IndexDefinition index, TableDefinition from, TableDefinition to) {
    IndexDefinition toggled = index.withVisible(!index.visible());
    return Stream.of(from, to)
            .allMatch(table -> table.indexes().contains(index) || table.indexes().contains(toggled))
        && index.parts().stream()
            .filter(part -> part.expression() == null)
            .map(part -> to.findColumn(requireNonNull(from.findColumnById(part.columnId())).name()))
            .allMatch(namesake -> namesake == null || from.findColumnById(namesake.id()) != null);
  }
}
