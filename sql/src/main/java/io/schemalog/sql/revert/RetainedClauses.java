package io.schemalog.sql.revert;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.UnrecordedClauses;
import io.schemalog.sql.ddl.render.WrittenClauses;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.revert.TableTimeline.State;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The columns and indexes of a MySQL table that a rollout has redefined and its revert does not, so
 * that they keep the {@link UnrecordedClauses} that the rollout gave them.
 *
 * @param originalParts the name that each part had in {@code originalTable}, by its current name
 */
public record RetainedClauses(
    String table, String originalTable, Map<String, String> originalParts) {
  /**
   * Returns the tables with such parts. {@code revert} must have no conflict.
   *
   * @param sqlByChangeId the rollout's statements, which {@code history} abbreviates
   */
  public static List<RetainedClauses> listTables(
      String rolloutId,
      Map<String, String> sqlByChangeId,
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      Revert revert) {
    Set<String> savedIds =
        history.stream().map(SavedChange::requestedId).collect(Collectors.toSet());
    Map<String, TableDefinition> targets = new HashMap<>();
    for (Revert.Change change : revert.changes()) {
      for (TableChange table : change.tables()) {
        if (table instanceof TableChange.Alter alter) {
          targets.put(alter.sourceName(), alter.definition());
        }
      }
    }
    List<RetainedClauses> retained = new ArrayList<>();
    for (TableTimeline timeline : TableTimeline.listAll(rolloutId, history)) {
      State original = timeline.steps().getFirst().before();
      String name = timeline.findFinalName();
      TableVersion version = name == null ? null : tables.get(name);
      if (original == null
          || name == null
          || version == null
          || savedIds.contains(timeline.getUndoChangeId())) {
        continue;
      }
      TableDefinition current = version.definition();
      TableDefinition target = targets.getOrDefault(name, current);
      Map<String, String> parts =
          WrittenClauses.renameParts(
              mapRedefinedParts(timeline, original.definition(), sqlByChangeId),
              original.definition(),
              target);
      parts.keySet().removeIf(part -> DefinitionParts.isWritten(part, current, target));
      if (!parts.isEmpty()) {
        retained.add(
            new RetainedClauses(
                name, original.name(), WrittenClauses.renameParts(parts, target, current)));
      }
    }
    return retained;
  }

  /** Maps each part of {@code original} that the rollout has redefined to its own name. */
  private static Map<String, String> mapRedefinedParts(
      TableTimeline timeline, TableDefinition original, Map<String, String> sqlByChangeId) {
    Map<String, String> parts = new HashMap<>();
    for (Step step : timeline.listOwnSteps()) {
      String sql = sqlByChangeId.get(step.change().requestedId());
      if (sql != null
          && step.before() != null
          && step.after() != null
          && DdlParser.parseStatement(sql) instanceof DdlStatement.AlterTable alter
          && alter.table().name().equalsIgnoreCase(step.before().name())) {
        TableDefinition after = step.after().definition();
        Map<String, String> written =
            WrittenClauses.applyStatement(Map.of(), step.before().definition(), after, sql);
        WrittenClauses.renameParts(written, after, original)
            .keySet()
            .forEach(part -> parts.put(part, part));
      }
    }
    return parts;
  }

  /** Returns a conflict for each part whose clauses differ. Both maps have the SQL by part. */
  public List<String> listConflicts(
      Map<String, String> originalClauses, Map<String, String> currentClauses) {
    List<String> conflicts = new ArrayList<>();
    new TreeMap<>(originalParts)
        .forEach((part, originalPart) -> {
          String original = originalClauses.getOrDefault(originalPart, "none");
          String current = currentClauses.getOrDefault(part, "none");
          if (!original.equals(current)) {
            conflicts.add(
                "a revert cannot restore the clauses of %s of table %s (formerly %s, now %s); restore them yourself first"
                    .formatted(part, table, original, current));
          }
        });
    return conflicts;
  }
}
