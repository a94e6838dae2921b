package io.schemalog.sql.ddl;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The forward change that restores the structure from before one statement.
 *
 * @param statements DDL to run in order; empty if there is no structure to restore
 * @param notes the data that the revert cannot bring back, or that it discards
 */
public record Revert(List<String> statements, List<String> notes) {
  private static final String TEMPORARY_NAME = "_schemalog_revert";

  public Revert {
    statements = List.copyOf(statements);
    notes = List.copyOf(notes);
  }

  /** Undoes {@code changes}, which were resolved against {@code tables}. */
  public static Revert of(Map<String, TableVersion> tables, List<TableChange> changes) {
    List<String> statements = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    Map<String, String> oldNames = new LinkedHashMap<>();
    Set<String> sourceNames = BreakingChanges.listSourceNames(changes);
    for (TableChange change : changes) {
      String table = change.name();
      switch (change) {
        case TableChange.Create create when create.expectedIndex() != TableChange.ABSENT ->
            notes.add("the rows truncated from table " + table + " cannot be restored");
        case TableChange.Create _ -> {
          statements.add("DROP TABLE " + quoteIdentifier(table));
          notes.add("rows written to the new table " + table + " are discarded");
        }
        case TableChange.Drop _ when sourceNames.contains(table) -> {}
        case TableChange.Drop _ -> {
          statements.add(CreateTableText.format(table, getDefinition(tables, table)));
          addDropDefaults(table, getDefinition(tables, table), statements);
          notes.add("table " + table + " is recreated empty; its rows cannot be restored");
        }
        case TableChange.Alter alter -> {
          TableDefinition old = getDefinition(tables, alter.sourceName());
          List<String> clauses = AlterClauses.listClauses(alter.definition(), old);
          addNotes(alter.sourceName(), old, alter.definition(), notes);
          if (!clauses.isEmpty()) {
            String rename =
                alter.isRename() ? ", RENAME TO " + quoteIdentifier(alter.sourceName()) : "";
            statements.add(
                "ALTER TABLE "
                    + quoteIdentifier(table)
                    + " "
                    + String.join(", ", clauses)
                    + rename);
            addDropDefaults(alter.sourceName(), old, statements);
          } else if (alter.isRename()) {
            oldNames.put(table, alter.sourceName());
          }
        }
      }
    }
    if (!oldNames.isEmpty()) {
      statements.add("RENAME TABLE " + String.join(", ", listRenameSteps(oldNames)));
    }
    return new Revert(statements, notes);
  }

  /** No column definition can say that a nullable column has no default. */
  private static void addDropDefaults(String table, TableDefinition old, List<String> statements) {
    for (Column column : old.columns()) {
      if (column.nullable() && column.defaultValue().equals(ColumnDefault.NONE)) {
        statements.add(
            "ALTER TABLE %s ALTER COLUMN %s DROP DEFAULT"
                .formatted(quoteIdentifier(table), quoteIdentifier(column.name())));
      }
    }
  }

  /** Orders the steps so that each target is free, and breaks cycles with a temporary name. */
  private static List<String> listRenameSteps(Map<String, String> targetsByName) {
    Map<String, String> namesByTarget = new LinkedHashMap<>();
    targetsByName.forEach((name, target) -> namesByTarget.put(target, name));
    List<String> steps = new ArrayList<>();
    for (String target : List.copyOf(namesByTarget.keySet())) {
      if (!targetsByName.containsKey(target)) {
        addChain(target, namesByTarget, steps);
      }
    }
    while (!namesByTarget.isEmpty()) {
      String start = namesByTarget.keySet().iterator().next();
      steps.add(formatStep(start, TEMPORARY_NAME));
      namesByTarget.put(requireNonNull(targetsByName.get(start)), TEMPORARY_NAME);
      addChain(start, namesByTarget, steps);
    }
    return steps;
  }

  private static void addChain(
      String freeName, Map<String, String> namesByTarget, List<String> steps) {
    String target = freeName;
    for (String name = namesByTarget.remove(target);
        name != null;
        name = namesByTarget.remove(target)) {
      steps.add(formatStep(name, target));
      target = name;
    }
  }

  private static String formatStep(String from, String to) {
    return quoteIdentifier(from) + " TO " + quoteIdentifier(to);
  }

  private static void addNotes(
      String table, TableDefinition old, TableDefinition current, List<String> notes) {
    for (Column oldColumn : old.columns()) {
      String name = table + "." + oldColumn.name();
      Column column = current.findColumnById(oldColumn.id());
      if (column == null) {
        notes.add("the values of the dropped column " + name + " cannot be restored");
      } else if (!BreakingChanges.isWidening(oldColumn.type(), column.type())) {
        notes.add(
            "values of column %s that the conversion to %s changed cannot be restored"
                .formatted(name, column.type()));
      } else if (!BreakingChanges.isWidening(column.type(), oldColumn.type())) {
        notes.add(
            "newer values of column %s that do not fit %s are rounded or make the revert fail"
                .formatted(name, oldColumn.type()));
      }
    }
    for (Column column : current.columns()) {
      if (old.findColumnById(column.id()) == null) {
        notes.add(
            "values written to the added column %s.%s are discarded"
                .formatted(table, column.name()));
      }
    }
  }

  private static TableDefinition getDefinition(Map<String, TableVersion> tables, String name) {
    return requireNonNull(tables.get(name)).definition();
  }
}
