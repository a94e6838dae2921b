package io.schemalog.sql.drift;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.ReusedColumnNames;
import io.schemalog.sql.ddl.text.InexactTextException;
import io.schemalog.sql.ddl.text.StorageLocations;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.ddl.text.TargetText;
import io.schemalog.sql.ddl.text.TextPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the repair of one MySQL table with the lines of its intended text, and tries it on an
 * empty copy.
 *
 * @param currentName the table's name before the renames of the repair
 * @param actual null if the shard lacks the table
 */
record MysqlRepair(
    MysqlTables mysql,
    int shard,
    String table,
    String currentName,
    @Nullable TableDefinition actual,
    TableRepair repair) {
  /** Throws an {@link UnrepairableException} unless the trial gives {@code intendedText}. */
  List<String> createStatements(Supplier<TableText> intendedText) {
    try {
      TargetText text = createText(intendedText.get());
      String name = actual == null ? table : currentName;
      String difference =
          text.findDifference(
              mysql.tryStatements(shard, formatStatements(name, text), name, actual != null));
      if (difference != null) {
        throw new UnrepairableException("no DDL gives the intended definition: " + difference);
      }
      List<String> statements = formatStatements(table, text);
      if (actual == null
          && repair.target().constraints().stream()
              .anyMatch(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)) {
        // The script may create the parent later, and an empty table violates no foreign key.
        statements.addFirst("SET foreign_key_checks = 0");
        statements.add("SET foreign_key_checks = 1");
      }
      return statements;
    } catch (InexactTextException | SqlException failure) {
      throw new UnrepairableException(
          "%s; the unchecked statement is %s"
              .formatted(failure.getMessage(), repair.statements().getFirst()));
    }
  }

  private TargetText createText(TableText intended) {
    TableDefinition target = repair.target();
    String disagreement = intended.findDisagreement(target);
    disagreement = disagreement == null ? intended.findOtherOption(target) : disagreement;
    if (disagreement != null) {
      throw new UnrepairableException("MySQL has another intended definition of " + disagreement);
    }
    Map<String, TextPart> parts = new HashMap<>();
    DefinitionParts.listNames(target)
        .forEach(name -> parts.compute(name, (_, _) -> intended.findPart(name)));
    // A directory or tablespace may not exist on this shard.
    String options = intended.getStorageOptions();
    options = StorageLocations.arePortable(options) ? options : StorageLocations.remove(options);
    return new TargetText(target, parts, Set.of(), actual == null ? options : null);
  }

  private List<String> formatStatements(String name, TargetText text) {
    TableDefinition target = repair.target();
    List<String> statements =
        new ArrayList<>(AlterClauses.listDropDefaults(name, target.columns()));
    if (actual == null) {
      statements.addFirst(CreateTableText.format(name, target, text));
      return statements;
    }
    List<String> clauses = new ArrayList<>(AlterClauses.listClauses(actual, target, text));
    if (mayBreakForeignKeyIfInstant(actual, target)
        || ReusedColumnNames.needsRebuild(actual, repair.result())) {
      clauses.add("FORCE");
    }
    statements.addFirst("ALTER TABLE " + quoteIdentifier(name) + " " + String.join(", ", clauses));
    return statements;
  }

  /**
   * A table of another database may reference any index. See
   * journal/bugs/instant-rename-crashes-mysql.md.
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
