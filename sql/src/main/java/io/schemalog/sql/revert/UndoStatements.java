package io.schemalog.sql.revert;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.PartFormatter;
import io.schemalog.sql.ddl.render.ReusedColumnNames;
import io.schemalog.sql.ddl.text.InexactTextException;
import io.schemalog.sql.ddl.text.TargetText;
import io.schemalog.sql.revert.TableTimeline.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statements that recreate or alter one table.
 *
 * @param text what MySQL must show afterwards; null for a stand-in table
 * @param temporaryKeys the foreign keys of {@link ImplicitIndexes}, which must then be dropped
 */
record UndoStatements(
    List<String> statements, @Nullable TargetText text, List<String> temporaryKeys) {
  /** Returns the statements from the recorded definitions. An ALTER also gives {@code newName}. */
  static UndoStatements fromHistory(TableUndo undo, String newName, boolean isMysqlTable) {
    TableDefinition target = requireNonNull(undo.targetDefinition());
    return new UndoStatements(
        listStatements(
            undo, newName, target, PartFormatter.RECORDED, List.of(), List.of(), isMysqlTable),
        null,
        List.of());
  }

  /**
   * Returns the statements with MySQL's own lines.
   *
   * @throws RevertConflict if a line is unknown, or has been changed again
   */
  static UndoStatements fromTexts(TableUndo undo, String newName, ShardTexts texts) {
    TableDefinition target = requireNonNull(undo.targetDefinition());
    State source = undo.source();
    List<IndexDefinition> dropped =
        source == null ? List.of() : ImplicitIndexes.listDropped(undo, target, texts);
    List<IndexDefinition> covered =
        dropped.stream().filter(index -> ImplicitIndexes.isCovered(index, target)).toList();
    List<IndexDefinition> renamed =
        source == null ? List.of() : ImplicitIndexes.listRenamed(source.definition(), target);
    List<IndexDefinition> created = new ArrayList<>(dropped);
    created.removeAll(covered);
    created.addAll(renamed);
    try {
      Map<String, String> keyClauses =
          created.isEmpty() ? Map.of() : ImplicitIndexes.mapClauses(created, undo, target);
      TargetText text = new TextMerge(undo, texts).computeText(removeIndexes(target, covered));
      created.forEach(text::addDerivedIndex);
      return new UndoStatements(
          listStatements(
              undo,
              newName,
              removeIndexes(target, dropped),
              text,
              renamed,
              keyClauses.values(),
              true),
          text,
          List.copyOf(keyClauses.keySet()));
    } catch (InexactTextException failure) {
      throw new RevertConflict(
          "table %s cannot be restored exactly: %s; correct this statement and roll it out yourself: %s"
              .formatted(
                  undo.targetName(),
                  failure.getMessage(),
                  String.join("; ", fromHistory(undo, newName, true).statements())));
    }
  }

  static String formatKeyDrops(String table, List<String> keys) {
    return "ALTER TABLE %s %s"
        .formatted(
            quoteIdentifier(table),
            String.join(
                ", ",
                keys.stream().map(key -> "DROP FOREIGN KEY " + quoteIdentifier(key)).toList()));
  }

  private static List<String> listStatements(
      TableUndo undo,
      String newName,
      TableDefinition target,
      PartFormatter formatter,
      List<IndexDefinition> implicitIndexes,
      Collection<String> keyClauses,
      boolean isMysqlTable) {
    State source = undo.source();
    if (source == null) {
      List<String> statements =
          new ArrayList<>(AlterClauses.listDropDefaults(newName, target.columns()));
      statements.addFirst(CreateTableText.format(newName, target, formatter));
      return statements;
    }
    TableDefinition from = source.definition();
    List<String> clauses =
        new ArrayList<>(MysqlUndo.listClauses(from, target, formatter, implicitIndexes));
    clauses.addAll(keyClauses);
    if (isMysqlTable && ReusedColumnNames.needsRebuild(from, target)) {
      clauses.add("FORCE");
    }
    if (clauses.isEmpty()) {
      return List.of();
    } else if (!newName.equals(source.name())) {
      clauses.add("RENAME TO " + quoteIdentifier(newName));
    }
    List<String> statements =
        new ArrayList<>(
            AlterClauses.listDropDefaults(
                newName, AlterClauses.listRedefinedColumns(from, target)));
    statements.addFirst(
        "ALTER TABLE " + quoteIdentifier(source.name()) + " " + String.join(", ", clauses));
    return statements;
  }

  private static TableDefinition removeIndexes(
      TableDefinition table, List<IndexDefinition> removed) {
    return TableDefinition.of(
        table.columns(),
        table.indexes().stream().filter(index -> !removed.contains(index)).toList(),
        table.constraints(),
        table.collation(),
        table.comment());
  }
}
