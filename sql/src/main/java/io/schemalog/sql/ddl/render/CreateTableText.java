package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text of {@code SHOW CREATE TABLE}, which MySQL and Schemalog both accept as input. */
public final class CreateTableText {
  private CreateTableText() {}

  public static String format(String table, TableDefinition definition) {
    return formatElements(
        table,
        definition,
        Stream.concat(
            definition.columns().stream()
                .map(column -> SqlText.formatColumn(column, definition.collation())),
            SqlText.formatKeys(definition)));
  }

  /** Returns the statement that creates {@code table} from the parts that {@code formatter} has. */
  public static String format(String table, TableDefinition definition, PartFormatter formatter) {
    Stream<String> elements =
        Stream.of(
                definition.columns().stream()
                    .map(column -> formatter.formatColumn(column, definition)),
                definition.indexes().stream()
                    .map(index -> formatter.formatIndex(index, definition)),
                definition.constraints().stream()
                    .filter(constraint -> constraint.kind() != Constraint.Kind.ENGINE)
                    .map(formatter::formatConstraint))
            .flatMap(lines -> lines);
    return formatElements(table, definition, elements) + formatter.formatStorageOptions();
  }

  private static String formatElements(
      String table, TableDefinition definition, Stream<String> elements) {
    return "CREATE TABLE %s (\n  %s\n) %s %s%s"
        .formatted(
            SqlText.quoteIdentifier(table),
            elements.collect(Collectors.joining(",\n  ")),
            SqlText.formatEngine(definition),
            SqlText.formatTableCollation(definition.collation()),
            SqlText.formatComment(" COMMENT=", definition.comment()));
  }
}
