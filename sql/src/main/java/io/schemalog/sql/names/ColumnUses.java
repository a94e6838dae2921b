package io.schemalog.sql.names;

import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.query.ColumnReferences;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns that a statement may use, without any definition: a name counts for every table
 * that it could refer to.
 */
public final class ColumnUses extends NameWalk {
  private final Map<String, Set<String>> namesByTable = new HashMap<>();
  private final Set<String> wholeTables = new HashSet<>();

  private ColumnUses() {}

  /** Returns the columns of each of {@code tables}, in their order. */
  public static List<ColumnReferences> list(DmlStatement statement, List<String> tables) {
    ColumnUses uses = new ColumnUses();
    uses.walkStatement(statement.syntax());
    return tables.stream()
        .map(table ->
            ColumnReferences.of(
                uses.namesByTable.getOrDefault(table, Set.of()), uses.wholeTables.contains(table)))
        .toList();
  }

  @Override
  void visitColumn(ColumnReference column, Scope scope, Clause clause) {
    scope
        .streamLevels()
        .flatMap(level -> streamTables(level.sources(), column.table()))
        .forEach(table -> addName(table, column.name()));
  }

  @Override
  void visitBlock(Source.Block block, boolean isNested) {
    for (Query.Item item : block.items()) {
      if (item.value() instanceof Expression.Star star) {
        streamTables(listLeaves(block.from()), star.table()).forEach(wholeTables::add);
      }
    }
  }

  @Override
  void visitJoin(Source.Joined join) {
    streamTables(listLeaves(join), null)
        .forEach(table -> {
          join.syntax().usingColumns().forEach(name -> addName(table, name));
          if (join.syntax().isNatural()) {
            wholeTables.add(table);
          }
        });
  }

  @Override
  void visitInsert(Statement.Insert insert) {
    String table = insert.table().name().name();
    if (insert.columnNames().isEmpty()) {
      wholeTables.add(table);
    }
    insert.columnNames().forEach(name -> addName(table, name));
    insert.updates().forEach(update -> addName(table, update.column().name()));
  }

  private void addName(String table, String name) {
    namesByTable.computeIfAbsent(table, _ -> new HashSet<>()).add(name);
    if (name.equalsIgnoreCase("_rowid")) {
      wholeTables.add(table);
    }
  }

  private static Stream<String> streamTables(
      List<Source.Named> sources, @Nullable TableName qualifier) {
    return sources.stream()
        .filter(source -> qualifier == null || qualifier.name().equals(source.alias()))
        .flatMap(source ->
            source instanceof Source.Table table ? Stream.of(table.name()) : Stream.empty());
  }
}
