package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Decides whether two shards' definitions of a table differ in a way that DDL should remove. */
public final class TableEquivalence {
  private TableEquivalence() {}

  /**
   * Returns whether the definitions have the same structure and each name means the same column.
   * Column ids, lineages and the order of indexes record how a shard got there, and may differ.
   */
  public static boolean areEquivalent(TableDefinition first, TableDefinition second) {
    return first.equals(second)
        || (first.columnTypes().equals(second.columnTypes())
            && normalizeDefinition(first).equals(normalizeDefinition(second))
            && ColumnCorrespondence.between(first, second).getConflicts().isEmpty());
  }

  private static TableDefinition normalizeDefinition(TableDefinition definition) {
    List<Column> columns =
        IntStream.range(0, definition.columns().size())
            .mapToObj(ordinal ->
                definition
                    .columns()
                    .get(ordinal)
                    .withId(ordinal + 1)
                    .withLineage(ColumnLineage.NEW))
            .toList();
    List<IndexDefinition> indexes =
        definition.indexes().stream()
            .sorted(Comparator.comparing(IndexDefinition::name))
            .map(index ->
                index
                    .withParts(
                        index.parts().stream().map(part -> renumberPart(part, definition)).toList())
                    .withOrigin(IndexDefinition.Origin.USER))
            .toList();
    return ComparedConstants.normalizeSpellings(
        TableDefinition.of(
            columns,
            indexes,
            definition.constraints(),
            definition.collation(),
            definition.comment()));
  }

  private static KeyPart renumberPart(KeyPart part, TableDefinition definition) {
    return new KeyPart(
        definition.findOrdinalById(part.columnId()) + 1,
        part.prefixLength(),
        part.descending(),
        part.expression());
  }
}
