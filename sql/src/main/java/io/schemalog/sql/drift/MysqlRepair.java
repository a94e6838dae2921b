package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.ReusedColumnNames;
import io.schemalog.sql.ddl.render.UnrecordedClauses;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds to a repair's statements what MySQL needs, and no definition has. */
final class MysqlRepair {
  private MysqlRepair() {}

  /**
   * Throws an {@link UnrepairableException} if MySQL would refuse to alter {@code table}, one of a
   * shard's {@code tables}, to {@code target}.
   */
  static void checkAlteration(
      Map<String, TableDefinition> tables, String table, TableDefinition target) {
    for (Column column : requireNonNull(tables.get(table)).columns()) {
      Column successor = target.findColumnById(column.id());
      if (successor != null && isVirtual(column) != isVirtual(successor)) {
        throw new UnrepairableException(
            "MySQL cannot change whether column "
                + column.name()
                + " is virtual; drop and add it yourself");
      } else if (successor == null
          || !ForeignKeySpec.getTypeClass(column.type())
              .equals(ForeignKeySpec.getTypeClass(successor.type()))) {
        tables.forEach(
            (child, definition) -> requireNoForeignKey(child, definition, table, column.name()));
      }
    }
  }

  private static boolean isVirtual(Column column) {
    return column.generation() != null && column.generation().endsWith("VIRTUAL");
  }

  private static void requireNoForeignKey(
      String child, TableDefinition definition, String table, String column) {
    for (Constraint constraint : definition.constraints()) {
      if (constraint.kind() == Constraint.Kind.FOREIGN_KEY) {
        ForeignKeySpec key = ForeignKeySpec.parse(constraint.sql());
        if ((child.equals(table) && key.columns().contains(column))
            || (key.parent().equals(new TableName(null, table))
                && key.parentColumns().contains(column))) {
          throw new UnrepairableException(
              "foreign key %s of table %s needs column %s as it is; drop that key first, and add it again afterwards"
                  .formatted(constraint.name(), child, column));
        }
      }
    }
  }

  /**
   * Returns the statements of {@code repair} with the {@link UnrecordedClauses} {@code clauses}.
   */
  static List<String> completeStatements(
      @Nullable TableDefinition actual, TableRepair repair, Map<String, String> clauses) {
    Map<String, String> portable = new HashMap<>(clauses);
    // A directory or tablespace may not exist on this shard.
    portable.computeIfPresent(
        DefinitionParts.WHOLE_TABLE,
        (_, options) ->
            options.isEmpty() || UnrecordedClauses.needsPrivilege(options) ? null : options);
    List<String> statements = new ArrayList<>(repair.statements());
    statements.replaceAll(sql -> UnrecordedClauses.addClauses(sql, portable));
    if (actual != null
        && (mayBreakForeignKeyIfInstant(actual, repair.result())
            || ReusedColumnNames.needsRebuild(actual, repair.result()))) {
      statements.set(0, statements.getFirst() + ", FORCE");
    }
    return statements;
  }

  /**
   * A table of another database may reference any index. See
   * journal/instant-rename-crashes-mysql.md.
   */
  private static boolean mayBreakForeignKeyIfInstant(TableDefinition from, TableDefinition to) {
    boolean addsOrDropsColumn = from.columns().size() != to.columns().size();
    Set<Integer> renamedIds = new HashSet<>();
    for (Column column : from.columns()) {
      Column successor = to.findColumnById(column.id());
      if (successor == null) {
        addsOrDropsColumn = true;
      } else if (!successor.name().equals(column.name())) {
        renamedIds.add(column.id());
      }
    }
    return addsOrDropsColumn
        && from.indexes().stream()
            .flatMap(index -> index.parts().stream())
            .anyMatch(part -> renamedIds.contains(part.columnId()));
  }
}
