package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.toSet;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * MySQL removes an index that it made for a foreign key once another index covers it, even if that
 * key is gone, and does not show which indexes it made. So each possibility is replayed through the
 * later statements, and compared with the server's table.
 */
final class ForeignKeyIndexes {
  /** Limits the combinations that are replayed. Any further index is kept. */
  private static final int MAX_CANDIDATE_COUNT = 10;

  private ForeignKeyIndexes() {}

  /**
   * Returns {@code version} with the origin {@code FOREIGN_KEY} for the indexes that {@code
   * statement} has removed.
   */
  static TableVersion inferOrigins(
      String table, TableVersion version, TableTrace.Alteration statement, LogLookahead lookahead) {
    TableDefinition source = version.definition();
    List<IndexDefinition> possible =
        source.indexes().stream().filter(index -> mayBeGenerated(index, source)).toList();
    List<IndexDefinition> candidates = listCovered(table, source, possible, statement);
    if (candidates.isEmpty()) {
      return version;
    }
    ShownTable shown = lookahead.readTable(table);
    List<TableTrace.Alteration> statements =
        new ArrayList<>(
            (shown == null ? lookahead.traceTable(table) : shown.trace()).alterations());
    statements.addFirst(statement);
    List<IndexDefinition> others =
        possible.stream().filter(index -> !candidates.contains(index)).toList();
    // MySQL can also keep an index that it is known to have made.
    TableDefinition unknown =
        source.withIndexes(
            source.indexes().stream()
                .map(index ->
                    candidates.contains(index)
                            && index.origin() == IndexDefinition.Origin.FOREIGN_KEY
                        ? index.withOrigin(IndexDefinition.Origin.UNKNOWN)
                        : index)
                .toList());
    TableDefinition best = source;
    int minCount = countContradictions(table, source, statements, shown);
    for (int mask = 0; mask < 1 << candidates.size() && minCount > 0; mask++) {
      TableDefinition assumed =
          markGenerated(
              unknown,
              BitSet.valueOf(new long[] {mask}).stream().mapToObj(candidates::get).toList());
      // Later statements can remove the other indexes.
      for (TableDefinition start : List.of(assumed, markGenerated(assumed, others))) {
        int count = countContradictions(table, start, statements, shown);
        if (count < minCount) {
          minCount = count;
          best = assumed;
        }
      }
    }
    return new TableVersion(version.tableId(), version.position(), version.nextColumnId(), best);
  }

  /** An index that has remained beside one that covers it is a user's. */
  private static boolean mayBeGenerated(IndexDefinition index, TableDefinition table) {
    return index.kind() == IndexDefinition.Kind.NON_UNIQUE
        && index.parts().stream()
            .allMatch(part -> part.equals(IndexDefinition.KeyPart.of(part.columnId())))
        && table.indexes().stream()
            .noneMatch(other ->
                !other.equals(index)
                    && other.kind() != IndexDefinition.Kind.FULLTEXT
                    && Collections.indexOfSubList(other.parts(), index.parts()) == 0);
  }

  /** Returns those of {@code indexes} that {@code statement} removes if MySQL made them. */
  private static List<IndexDefinition> listCovered(
      String table,
      TableDefinition source,
      List<IndexDefinition> indexes,
      TableTrace.Alteration statement) {
    if (indexes.isEmpty()) {
      return indexes;
    }
    Set<String> explainedNames = listRemovedNames(statement.clauses());
    statement.applyTo(table, markGenerated(source, indexes)).indexes().stream()
        .filter(index -> index.origin() == IndexDefinition.Origin.FOREIGN_KEY)
        .filter(index ->
            indexes.stream()
                .anyMatch(old ->
                    old.name().equals(index.name())
                        && old.visible() == index.visible()
                        && old.comment().equals(index.comment())
                        && old.parts().size() >= index.parts().size()))
        .filter(index ->
            statement.clauses().stream()
                .noneMatch(clause ->
                    clause instanceof TableClause.SetIndexVisible change
                        && change.name().equalsIgnoreCase(index.name())))
        .forEach(index -> explainedNames.add(index.name()));
    return indexes.stream()
        .filter(index -> !explainedNames.contains(index.name()))
        .limit(MAX_CANDIDATE_COUNT)
        .toList();
  }

  private static int countContradictions(
      String table,
      TableDefinition start,
      List<TableTrace.Alteration> statements,
      @Nullable ShownTable shown) {
    TableDefinition current = start;
    int count = 0;
    for (TableTrace.Alteration statement : statements) {
      count += countWrongNames(current, statement.clauses());
      try {
        current = statement.applyTo(table, current);
      } catch (SqlException _) {
        count++;
      }
    }
    if (shown == null) {
      return count;
    }
    Set<String> expected = describeIndexes(shown.definition());
    Set<String> actual = describeIndexes(current);
    return count
        + expected.size()
        + actual.size()
        - 2 * (int) actual.stream().filter(expected::contains).count();
  }

  /**
   * Counts the clauses that MySQL would have refused, because {@code table} lacks or has an index
   * name.
   */
  private static int countWrongNames(TableDefinition table, List<TableClause> clauses) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    table.indexes().forEach(index -> names.add(index.name()));
    int count = 0;
    for (String name : listRemovedNames(clauses)) {
      count += names.remove(name) ? 0 : 1;
    }
    for (TableClause clause : clauses) {
      if ((clause instanceof TableClause.AddIndex add
              && names.contains(Objects.toString(add.index().name(), "")))
          || (clause instanceof TableClause.SetIndexVisible visible
              && !names.contains(visible.name()))) {
        count++;
      }
    }
    return count;
  }

  private static Set<String> listRemovedNames(List<TableClause> clauses) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.DropIndex drop) {
        names.add(drop.name());
      } else if (clause instanceof TableClause.RenameIndex rename) {
        names.add(rename.oldName());
      }
    }
    return names;
  }

  private static Set<String> describeIndexes(TableDefinition table) {
    return table.indexes().stream()
        .map(index ->
            index.name()
                + index.visible()
                + index.comment()
                + index.parts().stream()
                    .map(part -> table.findOrdinalById(part.columnId()))
                    .toList())
        .collect(toSet());
  }

  private static TableDefinition markGenerated(
      TableDefinition table, List<IndexDefinition> indexes) {
    return table.withIndexes(
        table.indexes().stream()
            .map(index ->
                indexes.stream().anyMatch(other -> other.name().equals(index.name()))
                    ? index.withOrigin(IndexDefinition.Origin.FOREIGN_KEY)
                    : index)
            .toList());
  }
}
