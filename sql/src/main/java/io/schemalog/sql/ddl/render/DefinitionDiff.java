package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import java.util.ArrayList;
import java.util.List;

/** The differences between two definitions, one readable line each. */
public final class DefinitionDiff {
  private DefinitionDiff() {}

  /** For two versions of one table on one shard, where column ids reveal renames. */
  public static List<String> describeById(TableDefinition from, TableDefinition to) {
    return describeDifferences(from, to, ColumnMapping.matchById(from, to));
  }

  /** For unrelated definitions, such as those of two shards. */
  public static List<String> describeByName(TableDefinition from, TableDefinition to) {
    List<String> lines = describeDifferences(from, to, ColumnMapping.matchByName(from, to));
    for (ColumnConflict conflict : ColumnCorrespondence.between(to, from).getConflicts()) {
      lines.add("! " + conflict.describe());
    }
    return lines;
  }

  private static List<String> describeDifferences(
      TableDefinition from, TableDefinition to, ColumnMapping mapping) {
    List<String> lines = new ArrayList<>();
    for (Column column : mapping.listDroppedColumns()) {
      lines.add("- column " + SqlText.formatColumn(column, to.collation()));
    }
    for (int ordinal = 0; ordinal < to.columns().size(); ordinal++) {
      describeColumn(to, ordinal, mapping, lines);
    }
    List<String> oldIndexes = SqlText.formatKeys(from).toList();
    List<String> newIndexes = SqlText.formatKeys(to).toList();
    oldIndexes.stream()
        .filter(index -> !newIndexes.contains(index))
        .forEach(index -> lines.add("- " + index));
    newIndexes.stream()
        .filter(index -> !oldIndexes.contains(index))
        .forEach(index -> lines.add("+ " + index));
    addIfDifferent("engine", SqlText.formatEngine(from), SqlText.formatEngine(to), lines);
    addIfDifferent("default collation", from.collation().name(), to.collation().name(), lines);
    addIfDifferent(
        "comment", SqlText.quoteString(from.comment()), SqlText.quoteString(to.comment()), lines);
    return lines;
  }

  private static void describeColumn(
      TableDefinition table, int ordinal, ColumnMapping mapping, List<String> lines) {
    Column column = table.columns().get(ordinal);
    Column source = mapping.findSource(ordinal);
    String position = mapping.formatPosition(ordinal);
    if (source == null) {
      lines.add("+ column " + SqlText.formatColumn(column, table.collation()) + " " + position);
      return;
    }
    String name = SqlText.quoteIdentifier(column.name());
    addIfDifferent("column name", SqlText.quoteIdentifier(source.name()), name, lines);
    addIfDifferent(
        "column " + name,
        SqlText.formatColumnAttributes(AlterClauses.withExactDefault(source), table.collation()),
        SqlText.formatColumnAttributes(AlterClauses.withExactDefault(column), table.collation()),
        lines);
    addIfDifferent("alias of column " + name, formatAlias(source), formatAlias(column), lines);
    if (mapping.isMoved(ordinal)) {
      lines.add("~ column " + name + ": moved " + position);
    }
  }

  private static String formatAlias(Column column) {
    ColumnAlias alias = column.alias();
    return alias == null ? "none" : SqlText.quoteIdentifier(alias.name());
  }

  private static void addIfDifferent(String subject, String from, String to, List<String> lines) {
    if (!from.equals(to)) {
      lines.add("~ " + subject + ": " + from + " -> " + to);
    }
  }
}
