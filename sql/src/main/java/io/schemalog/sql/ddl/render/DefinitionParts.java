package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the parts of a definition that can differ from MySQL's one by one. */
public final class DefinitionParts {
  /** Stands for all parts. */
  public static final String WHOLE_TABLE = "the table";

  public static final String COLUMN_ORDER = "the column order";

  private static final Pattern GENERATED_NAME =
      Pattern.compile("(?s)^(foreign key|check) .*(_(?:ibfk|chk)_\\d+)$");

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

  /** Returns the names of the columns, indexes, foreign keys and checks. */
  public static List<String> listNames(TableDefinition table) {
    List<String> names = new ArrayList<>();
    table.columns().forEach(column -> names.add("column " + column.name()));
    table.indexes().forEach(index -> names.add("index " + index.name()));
    table.constraints().stream()
        .filter(constraint -> constraint.kind() != Constraint.Kind.ENGINE)
        .forEach(constraint -> names.add(formatName(constraint)));
    return names;
  }

  /** Returns the collation, the comment and the engine. */
  public static List<String> listOptions(TableDefinition table) {
    return List.of(table.collation().name(), table.comment(), SqlText.formatEngine(table));
  }

  /** MySQL renames a generated constraint name with its table. */
  public static boolean isSamePart(String first, String second) {
    return first.equalsIgnoreCase(second)
        || GENERATED_NAME
            .matcher(first)
            .replaceFirst("$1 $2")
            .equals(GENERATED_NAME.matcher(second).replaceFirst("$1 $2"));
  }

  public static @Nullable Column findColumn(TableDefinition table, String part) {
    return part.startsWith("column ") ? table.findColumn(part.substring("column ".length())) : null;
  }

  public static @Nullable IndexDefinition findIndex(TableDefinition table, String part) {
    return table.indexes().stream()
        .filter(index -> part.equalsIgnoreCase("index " + index.name()))
        .findFirst()
        .orElse(null);
  }

  /** Returns a value that changes with the definition of {@code part}, but not with any name. */
  public static Object findUnnamedContent(TableDefinition table, String part) {
    Column column = findColumn(table, part);
    IndexDefinition index = findIndex(table, part);
    if (column != null) {
      return column.withName("c").withLineage(ColumnLineage.NEW).withAlias(null);
    }
    return index != null
        ? index.withOrigin(IndexDefinition.Origin.USER)
        : listExpressions(table, part);
  }

  /** Returns the SQL of the expressions in {@code part}. */
  public static List<String> listExpressions(TableDefinition table, String part) {
    Column column = findColumn(table, part);
    IndexDefinition index = findIndex(table, part);
    if (column != null) {
      return StoredExpression.listSql(column);
    } else if (index != null) {
      return index.parts().stream().flatMap(key -> Stream.ofNullable(key.expression())).toList();
    }
    return table.constraints().stream()
        .filter(check -> check.kind() == Constraint.Kind.CHECK && formatName(check).equals(part))
        .map(Constraint::sql)
        .toList();
  }

  public static String formatName(Constraint constraint) {
    return switch (constraint.kind()) {
      case FOREIGN_KEY -> "foreign key " + constraint.name();
      case CHECK -> "check " + constraint.name();
      case ENGINE -> "the engine";
    };
  }
}
