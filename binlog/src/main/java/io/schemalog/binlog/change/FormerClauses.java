package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.WrittenClauses;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Recovers the clauses, such as {@code USING BTREE}, that tables had before a rollout of release
 * 0.4.0. A part has those of the retained statement that defined it, or else those that MySQL still
 * shows, if it was at most renamed since.
 */
public final class FormerClauses {
  private FormerClauses() {}

  /** Returns the tables that {@code rolloutId} changed, by their former names. */
  public static Map<String, InspectedTable> traceTables(
      SchemaHistory history, String rolloutId, TableInspector inspector) throws SQLException {
    Map<String, Map<String, String>> current = new HashMap<>();
    Map<String, Map<String, String>> former = new HashMap<>();
    Map<String, TableVersion> originals = new HashMap<>();
    Set<String> names = listRelatedNames(history, rolloutId);
    for (SavedChange change : history.getChangesAfter(0)) {
      Map<String, Map<String, String>> changed = new HashMap<>();
      for (TableTransition table : change.tables()) {
        if (rolloutId.equals(change.rolloutId()) && table.before() != null) {
          originals.putIfAbsent(table.name(), table.before());
          former.putIfAbsent(table.name(), current.getOrDefault(table.name(), Map.of()));
        }
        if (names.contains(table.name())) {
          changed.put(table.name(), applyTransition(current, table, change));
        }
      }
      current.putAll(changed);
    }
    Map<Long, String> currentNames = new HashMap<>();
    history
        .getVersionsAt(history.knownIndex())
        .forEach((name, version) -> currentNames.put(version.tableId(), name));
    Map<String, InspectedTable> tables = new HashMap<>();
    for (Map.Entry<String, TableVersion> original : originals.entrySet()) {
      TableDefinition definition = original.getValue().definition();
      Map<String, String> clauses = new HashMap<>();
      String name = currentNames.get(original.getValue().tableId());
      if (name != null) {
        TableDefinition recorded = requireNonNull(history.catalog().find(name));
        Map<String, String> shown =
            new HashMap<>(inspector.inspectTable(name, null).mapClauseSql());
        shown.keySet().removeAll(current.getOrDefault(name, Map.of()).keySet());
        clauses.putAll(WrittenClauses.renameParts(shown, recorded, definition));
      }
      clauses.putAll(requireNonNull(former.get(original.getKey())));
      // The history lacks the statements that changed only partitions or options.
      clauses.remove(DefinitionParts.WHOLE_TABLE);
      tables.put(
          original.getKey(),
          new InspectedTable("", Map.of(), TableInspector.hashClauses(clauses, definition)));
    }
    return tables;
  }

  /** Returns the names that the tables of {@code rolloutId} have had, up to its end. */
  private static Set<String> listRelatedNames(SchemaHistory history, String rolloutId) {
    Set<String> names = new HashSet<>();
    for (SavedChange change : List.copyOf(history.getChangesAfter(0)).reversed()) {
      for (TableTransition table : change.tables()) {
        if (rolloutId.equals(change.rolloutId()) || names.contains(table.name())) {
          names.add(table.name());
          names.add(Objects.requireNonNullElse(table.sourceName(), table.name()));
        }
      }
    }
    return names;
  }

  private static Map<String, String> applyTransition(
      Map<String, Map<String, String>> clauses, TableTransition table, SavedChange change) {
    TableVersion before = table.before();
    TableVersion after = table.after();
    String sourceName = table.sourceName();
    if (after == null) {
      return Map.of();
    } else if (sourceName == null && before == null) {
      return WrittenClauses.applyCreation(
          name -> clauses.getOrDefault(name, Map.of()), after.definition(), change.ddl());
    }
    String name = Objects.requireNonNullElse(sourceName, table.name());
    return WrittenClauses.applyStatement(
        clauses.getOrDefault(name, Map.of()),
        requireNonNull(requireNonNull(change.findTable(name)).before()).definition(),
        after.definition(),
        change.ddl());
  }
}
