package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The DDL that gives a table the structure of an unrelated definition: another shard's, or a
 * file's. Columns are matched by name, and then by the renames that their lineages record.
 *
 * @param statement null if the structures are equal
 * @param losses describes each table or column whose data the statement discards or can change
 */
public record TableRepair(@Nullable String statement, List<String> losses) {
  /** A null definition is an absent table. */
  public static TableRepair compute(
      String table, @Nullable TableDefinition actual, @Nullable TableDefinition intended) {
    if (actual == null) {
      return new TableRepair(
          intended == null ? null : CreateTableText.format(table, intended), List.of());
    }
    String name = SqlText.quoteIdentifier(table);
    if (intended == null) {
      return new TableRepair("DROP TABLE " + name, List.of("discards the data of table " + name));
    }
    TableDefinition aligned = alignIds(actual, intended);
    List<String> clauses = AlterClauses.listClauses(actual, aligned);
    return new TableRepair(
        clauses.isEmpty() ? null : "ALTER TABLE " + name + " " + String.join(", ", clauses),
        listLosses(name, actual, aligned));
  }

  private static List<String> listLosses(
      String quotedTable, TableDefinition actual, TableDefinition aligned) {
    List<String> losses = new ArrayList<>();
    for (Column column : actual.columns()) {
      String name = "column " + quotedTable + "." + SqlText.quoteIdentifier(column.name());
      Column target = aligned.findColumnById(column.id());
      if (target == null) {
        losses.add("discards the data of " + name);
      } else if (!TypeConversion.isWidening(column.type(), target.type())) {
        losses.add(
            "narrows %s from %s to %s, which can round or convert its values"
                .formatted(name, column.type().toSql(), target.type().toSql()));
      }
    }
    return losses;
  }

  /** Describes how {@code actual} differs from {@code intended}, one line for each difference. */
  public static List<String> describeDifferences(TableDefinition actual, TableDefinition intended) {
    return DefinitionDiff.describeById(alignIds(actual, intended), actual);
  }

  /**
   * Returns {@code intended} with the ids, lineages and aliases of the columns of {@code actual}.
   */
  private static TableDefinition alignIds(TableDefinition actual, TableDefinition intended) {
    List<Column> unmatched = new ArrayList<>(actual.columns());
    Map<Integer, Column> sources = new HashMap<>();
    matchColumns(
        intended,
        unmatched,
        sources,
        (source, column) -> source.name().equalsIgnoreCase(column.name()));
    matchColumns(
        intended,
        unmatched,
        sources,
        (source, column) -> wasRenamedFrom(source, column) || wasRenamedFrom(column, source));
    List<Column> columns = new ArrayList<>();
    for (Column column : intended.columns()) {
      Column source = sources.get(column.id());
      columns.add(
          source == null
              ? column.withId(actual.maxColumnId() + columns.size() + 1).withAlias(null)
              : column
                  .withId(source.id())
                  .withLineage(source.lineage())
                  .withAlias(source.name().equals(column.name()) ? source.alias() : null));
    }
    List<IndexDefinition> indexes =
        intended.indexes().stream()
            .map(index ->
                new IndexDefinition(
                    index.name(),
                    index.kind(),
                    index.parts().stream()
                        .map(part ->
                            new KeyPart(
                                part.expression() != null
                                    ? part.columnId()
                                    : columns.get(intended.findOrdinalById(part.columnId())).id(),
                                part.prefixLength(),
                                part.descending(),
                                part.expression()))
                        .toList(),
                    index.comment(),
                    index.visible()))
            .toList();
    return TableDefinition.of(
        columns, indexes, intended.constraints(), intended.collation(), intended.comment());
  }

  /**
   * Moves columns from {@code unmatched} to {@code sources}, under their ids in {@code intended}.
   */
  private static void matchColumns(
      TableDefinition intended,
      List<Column> unmatched,
      Map<Integer, Column> sources,
      BiPredicate<Column, Column> isMatch) {
    for (Column column : intended.columns()) {
      if (!sources.containsKey(column.id())) {
        unmatched.stream()
            .filter(source -> isMatch.test(source, column))
            .findFirst()
            .ifPresent(source -> {
              sources.put(column.id(), source);
              unmatched.remove(source);
            });
      }
    }
  }

  private static boolean wasRenamedFrom(Column renamed, Column original) {
    return renamed.lineage().formerNames().stream()
        .anyMatch(name -> name.text().equalsIgnoreCase(original.name()));
  }
}
