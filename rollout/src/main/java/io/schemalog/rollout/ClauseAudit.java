package io.schemalog.rollout;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Audits the ALTER TABLE clauses that a shard already satisfied when they ran, and that therefore
 * are in no {@link TableEffect}.
 */
final class ClauseAudit {
  private ClauseAudit() {}

  /** Names the parts of {@code tables} that such clauses of {@code script} would change. */
  static List<String> listUndone(
      ParsedScript script, Map<String, TableVersion> tables, Map<String, TableEffect> effects) {
    List<String> undone = new ArrayList<>();
    // The name after the script, or "" for a table that it drops.
    Map<String, String> finalNames = new HashMap<>();
    ParsedScript.listTableNames(script.steps()).forEach(name -> finalNames.put(name, name));
    for (ParsedScript.Step step : script.steps().reversed()) {
      if (!(step.resolver() instanceof DdlResolver ddl)) {
        continue;
      }
      switch (ddl.getStatement()) {
        case DropTables drop -> drop.tables().forEach(table -> finalNames.put(table.name(), ""));
        case RenameTables rename ->
            rename
                .steps()
                .reversed()
                .forEach(pair ->
                    finalNames.put(
                        pair.from().name(), finalNames.getOrDefault(pair.to().name(), "")));
        case AlterTable alter -> {
          String name = finalNames.getOrDefault(alter.newName().name(), "");
          finalNames.put(alter.table().name(), name);
          TableVersion current = tables.get(name);
          if (current != null) {
            groupClauses(alter, current, effects.get(name))
                .forEach((part, clauses) -> {
                  if (isUndone(
                      part,
                      ddl.withStatement(new AlterTable(alter.table(), alter.table(), clauses)),
                      current)) {
                    undone.add(part + " of table " + name);
                  }
                });
          }
        }
        default -> {}
      }
    }
    return undone;
  }

  /** Returns the repeatable clauses by part, without the parts that {@code effect} determines. */
  private static Map<String, List<TableClause>> groupClauses(
      AlterTable alter, TableVersion current, @Nullable TableEffect effect) {
    Map<String, List<TableClause>> clausesByPart = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (TableClause clause : alter.clauses()) {
      String part = findPartName(clause);
      if (part != null
          && (effect == null
              || !(effect.changesPart(part)
                  || (effect.changesPart("the collation")
                      && mayInheritCollation(clause, current))))) {
        clausesByPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(clause);
      }
    }
    return clausesByPart;
  }

  private static boolean mayInheritCollation(TableClause clause, TableVersion current) {
    if (!(clause instanceof TableClause.ChangeColumn change)) {
      return false;
    }
    Column column = current.definition().findColumn(change.column().name());
    return column != null && column.type().collation() != null;
  }

  static @Nullable String findPartName(TableClause clause) {
    return switch (clause) {
      case TableClause.ChangeColumn change -> "column " + change.column().name();
      case TableClause.AlterDefault change -> "column " + change.name();
      case TableClause.SetColumnVisible change -> "column " + change.name();
      case TableClause.SetIndexVisible change -> "index " + change.name();
      case TableClause.EnforceCheck change -> "check " + change.name();
      case TableClause.SetCharacterSet _ -> "the collation";
      case TableClause.SetComment _ -> "the comment";
      case TableClause.SetEngine _ -> "the engine";
      default -> null;
    };
  }

  private static boolean isUndone(String part, DdlResolver clauses, TableVersion current) {
    Object content = TableEffect.findContent(current.definition(), part);
    try {
      return clauses
          .resolve(Map.of(clauses.listTableNames().getFirst(), current), Instant.EPOCH)
          .stream()
          .anyMatch(change ->
              change instanceof TableChange.Alter alter
                  && !Objects.equals(content, TableEffect.findContent(alter.definition(), part)));
    } catch (SqlException _) {
      return true;
    }
  }
}
