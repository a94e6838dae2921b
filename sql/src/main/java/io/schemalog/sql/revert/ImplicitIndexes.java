package io.schemalog.sql.revert;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.text.InexactTextException;
import io.schemalog.sql.revert.TableTimeline.State;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Restores the indexes that MySQL had created for foreign keys, and has dropped by itself because a
 * rollout added another. {@code ADD KEY} would create one that MySQL never drops again, and no text
 * shows the difference. So the undo adds a duplicate of the foreign key, which creates the index,
 * and a second statement drops that temporary key. The same keeps the name of such an index when
 * its foreign key is restored. See journal/implicit-index-of-a-revert.md.
 */
public final class ImplicitIndexes {
  static final String CHANGE_ID_SUFFIX = ".keys";

  private ImplicitIndexes() {}

  /**
   * Returns whether the undo {@code sql} may run with {@code foreign_key_checks=0}, without which
   * MySQL copies the table. The rows satisfy a temporary key, since they satisfy its original.
   */
  public static boolean skipsForeignKeyChecks(String sql) {
    return DdlParser.parseStatement(sql) instanceof DdlStatement.AlterTable alter
        && alter.clauses().stream().anyMatch(TableClause.AddForeignKey.class::isInstance)
        && alter.clauses().stream()
            .noneMatch(clause ->
                (clause instanceof TableClause.AddForeignKey key && key.name() != null)
                    || clause instanceof TableClause.ChangeColumn
                    || clause instanceof TableClause.SetEngine);
  }

  /** Returns the indexes of {@code target} that a statement of the rollout dropped unasked. */
  static List<IndexDefinition> listDropped(
      TableUndo undo, TableDefinition target, ShardTexts texts) {
    Set<String> names = new HashSet<>();
    for (Step step : undo.timeline().listOwnSteps()) {
      StatementTexts stored = texts.findStored(step);
      State after = step.after();
      if (stored != null
          && after != null
          && DdlParser.parseStatement(stored.sql()) instanceof DdlStatement.AlterTable alter) {
        for (IndexDefinition index : requireNonNull(step.before()).definition().indexes()) {
          if (isReplaced(index, step.before().definition(), after.definition())
              && alter.clauses().stream().noneMatch(clause -> namesIndex(clause, index.name()))) {
            names.add(index.name());
          }
        }
      }
    }
    TableDefinition source = requireNonNull(undo.source()).definition();
    return target.indexes().stream()
        .filter(index -> names.contains(index.name()) && !source.indexes().contains(index))
        .toList();
  }

  /** Returns the indexes that MySQL may have created, and would rename for a restored key. */
  static List<IndexDefinition> listRenamed(TableDefinition source, TableDefinition target) {
    return target.indexes().stream()
        .filter(index -> index.origin() != IndexDefinition.Origin.USER && index.visible())
        .filter(source.indexes()::contains)
        .filter(index ->
            listRestoredKeys(source, target).stream()
                .anyMatch(key ->
                    !key.name().equals(index.name())
                        && ForeignKeySpec.parse(key.sql())
                            .columns()
                            .equals(listColumnNames(index, target))))
        .toList();
  }

  /** Returns whether {@code target} has an index for which MySQL would drop {@code implicit}. */
  static boolean isCovered(IndexDefinition implicit, TableDefinition target) {
    return target.indexes().stream()
        .anyMatch(other -> !other.equals(implicit) && covers(other, implicit));
  }

  /**
   * Returns the clauses that create {@code indexes} of {@code target}, by the name of their
   * temporary key. A key has the name of its index if the statement restores others, whose names
   * MySQL might generate again.
   */
  static Map<String, String> mapClauses(
      List<IndexDefinition> indexes, TableUndo undo, TableDefinition target) {
    State source = requireNonNull(undo.source());
    boolean restoresKeys = !listRestoredKeys(source.definition(), target).isEmpty();
    long number = findLastKeyNumber(source);
    Map<String, String> clauses = new LinkedHashMap<>();
    for (IndexDefinition index : indexes) {
      String name = quoteIdentifier(index.name());
      String sql = createDuplicateKey(index, undo, target).toSql();
      if (restoresKeys
          && Stream.of(source.definition(), target)
              .flatMap(table -> listForeignKeys(table).stream())
              .noneMatch(key -> key.name().equalsIgnoreCase(index.name()))) {
        clauses.put(index.name(), "ADD CONSTRAINT " + name + " " + sql);
      } else {
        number++;
        clauses.put(
            undo.targetName() + "_ibfk_" + number,
            "ADD FOREIGN KEY " + name + sql.substring("FOREIGN KEY".length()));
      }
    }
    return clauses;
  }

  private static ForeignKeySpec createDuplicateKey(
      IndexDefinition index, TableUndo undo, TableDefinition target) {
    for (TableDefinition table : List.of(target, requireNonNull(undo.source()).definition())) {
      for (Constraint constraint : listForeignKeys(table)) {
        ForeignKeySpec key = ForeignKeySpec.parse(constraint.sql());
        // A retained key still has the names that its columns have now.
        if (Stream.of(target, undo.source().definition())
            .anyMatch(named -> key.columns().equals(listColumnNames(index, named)))) {
          return new ForeignKeySpec(
              listColumnNames(index, target), key.parent(), key.parentColumns(), key.actions());
        }
      }
    }
    throw new InexactTextException(
        "MySQL created index %s for a foreign key that no longer exists, and only such a key can create it again"
            .formatted(index.name()));
  }

  private static long findLastKeyNumber(State table) {
    String prefix = table.name() + "_ibfk_";
    return listForeignKeys(table.definition()).stream()
        .filter(key -> key.name().startsWith(prefix))
        .map(key -> key.name().substring(prefix.length()))
        .filter(number -> number.matches("[1-9]\\d{0,9}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private static List<Constraint> listRestoredKeys(TableDefinition source, TableDefinition target) {
    return listForeignKeys(target).stream()
        .filter(MysqlUndo.listMissing(target, source)::contains)
        .toList();
  }

  /** Returns the temporary keys that the saved {@code undo} has added, and {@code table} has. */
  static List<String> listRemainingKeys(
      Step undo, TableDefinition original, TableDefinition table) {
    if (undo.before() == null || undo.after() == null) {
      return List.of();
    }
    TableDefinition after = undo.after().definition();
    return listForeignKeys(after).stream()
        .filter(MysqlUndo.listMissing(after, undo.before().definition())::contains)
        .filter(MysqlUndo.listMissing(after, original)::contains)
        .filter(table.constraints()::contains)
        .map(Constraint::name)
        .toList();
  }

  /** The index that replaces an implicit one can take its name, and have the same columns. */
  private static boolean isReplaced(
      IndexDefinition index, TableDefinition before, TableDefinition after) {
    List<IndexDefinition> added =
        after.indexes().stream()
            .filter(other -> covers(other, index) && !before.indexes().contains(other))
            .toList();
    return index.origin() != IndexDefinition.Origin.USER
        && !after.indexes().contains(index)
        && (hasIndex(after, index.name())
            ? added.stream().anyMatch(other -> other.name().equals(index.name()))
                && (added.size() == 1
                    || !added.contains(index.withOrigin(IndexDefinition.Origin.USER)))
            : !added.isEmpty());
  }

  private static boolean covers(IndexDefinition index, IndexDefinition implicit) {
    List<Integer> ids = implicit.parts().stream().map(IndexDefinition.KeyPart::columnId).toList();
    return index.kind() != IndexDefinition.Kind.FULLTEXT
        && index.parts().stream()
            .limit(ids.size())
            .map(part -> part.prefixLength() == 0 ? part.columnId() : -1)
            .toList()
            .equals(ids);
  }

  private static List<Constraint> listForeignKeys(TableDefinition table) {
    return table.constraints().stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
        .toList();
  }

  private static List<String> listColumnNames(IndexDefinition index, TableDefinition table) {
    return index.parts().stream()
        .flatMap(part -> Stream.ofNullable(table.findColumnById(part.columnId())))
        .map(Column::name)
        .toList();
  }

  private static boolean hasIndex(TableDefinition table, String name) {
    return table.indexes().stream().anyMatch(index -> index.name().equalsIgnoreCase(name));
  }

  private static boolean namesIndex(TableClause clause, String name) {
    return switch (clause) {
      case TableClause.DropIndex drop -> drop.name().equalsIgnoreCase(name);
      case TableClause.RenameIndex rename -> rename.oldName().equalsIgnoreCase(name);
      case TableClause.SetIndexVisible change -> change.name().equalsIgnoreCase(name);
      case TableClause.DropConstraint drop ->
          drop.kind() == null && drop.name().equalsIgnoreCase(name);
      default -> false;
    };
  }
}
