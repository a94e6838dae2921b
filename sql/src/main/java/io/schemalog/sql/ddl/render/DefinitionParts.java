package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Names the parts of a definition that can differ from MySQL's one by one. */
public final class DefinitionParts {
  /** Stands for all parts. */
  public static final String WHOLE_TABLE = "the table";

  public static final String COLUMN_ORDER = "the column order";

  private DefinitionParts() {}

  /** Returns the SQL of each column, index, constraint and option, by names in any case. */
  public static Map<String, String> mapSql(TableDefinition table) {
    Map<String, String> parts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : table.columns()) {
      parts.put("column " + column.name(), SqlText.formatColumn(column, Collation.SERVER_DEFAULT));
    }
    table
        .indexes()
        .forEach(index -> parts.put("index " + index.name(), SqlText.formatIndex(index, table)));
    table.constraints().forEach(constraint -> parts.put(formatName(constraint), constraint.sql()));
    parts.put("the collation", table.collation().name());
    parts.put("the comment", table.comment());
    return parts;
  }

  /** Returns a hash that changes with the SQL of {@code part}, or with whether it exists. */
  public static int hashPart(@Nullable TableDefinition table, String part) {
    return table == null ? 0 : mapSql(table).getOrDefault(part, part).hashCode();
  }

  public static String formatName(Constraint constraint) {
    return switch (constraint.kind()) {
      case FOREIGN_KEY -> "foreign key " + constraint.name();
      case CHECK -> "check " + constraint.name();
      case ENGINE -> "the engine";
    };
  }

  /**
   * Returns whether the ALTER TABLE from {@code from} to {@code to} has the SQL of {@code part}.
   */
  public static boolean isWritten(String part, TableDefinition from, TableDefinition to) {
    if (part.equals(WHOLE_TABLE)) {
      return mapSql(to).keySet().stream().anyMatch(other -> isWritten(other, from, to));
    } else if (part.startsWith("column ")) {
      return AlterClauses.listRedefinedColumns(from, to).stream()
          .anyMatch(column -> part.equalsIgnoreCase("column " + column.name()));
    } else if (part.startsWith("index ")) {
      return to.indexes().stream()
          .anyMatch(index ->
              part.equalsIgnoreCase("index " + index.name())
                  && !AlterClauses.isRetained(index, from, to));
    }
    return !Objects.equals(mapSql(from).get(part), mapSql(to).get(part));
  }
}
