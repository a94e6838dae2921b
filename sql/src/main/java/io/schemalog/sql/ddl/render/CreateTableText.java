package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.TableDefinition;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text of {@code SHOW CREATE TABLE}, which MySQL and Schemalog both accept as input. */
public final class CreateTableText {
  private CreateTableText() {}

  public static String format(String table, TableDefinition definition) {
    String elements =
        Stream.concat(
                definition.columns().stream()
                    .map(column -> SqlText.formatColumn(column, definition.collation())),
                SqlText.formatKeys(definition))
            .collect(Collectors.joining(",\n  "));
    return "CREATE TABLE %s (\n  %s\n) %s %s%s"
        .formatted(
            SqlText.quoteIdentifier(table),
            elements,
            SqlText.formatEngine(definition),
            SqlText.formatTableCollation(definition.collation()),
            SqlText.formatComment(" COMMENT=", definition.comment()));
  }
}
