package io.schemalog.sql.drift;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.UnrecordedClauses;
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
    if (actual != null && mayBreakForeignKeyIfInstant(actual, repair.result())) {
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
