package io.schemalog.binlog.change;

import io.schemalog.binlog.copy.CopyTriggers;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.StoredObject;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.sql.breaking.ObjectBody;
import io.schemalog.sql.breaking.ObjectEffects;
import io.schemalog.sql.ddl.InMemorySchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads the stored objects, in any database of a server, that can use tables of {@code database}.
 */
public record DependentObjects(MysqlSession session, String database) {
  private static final String OBJECTS_QUERY =
      """
      SELECT 'view', table_schema, table_name, '', view_definition FROM information_schema.views
        WHERE table_schema <> 'sys'
      UNION ALL SELECT 'trigger', trigger_schema, trigger_name, event_object_table, action_statement
        FROM information_schema.triggers WHERE trigger_schema <> 'sys'
      UNION ALL SELECT LOWER(routine_type), routine_schema, routine_name, '', routine_definition
        FROM information_schema.routines WHERE routine_schema <> 'sys'
      UNION ALL SELECT 'event', event_schema, event_name, '', event_definition
        FROM information_schema.events\
      """;

  /** Returns the objects that name one of {@code tables}, or are triggers of one. */
  ControlResponse.Dependents listObjects(Collection<String> tables) throws SQLException {
    List<StoredObject> objects = new ArrayList<>();
    Set<String> unreadableDatabases = new TreeSet<>();
    for (List<String> row : session.queryRows(OBJECTS_QUERY)) {
      String kind = row.get(0);
      if (kind.equals("trigger") && CopyTriggers.isOwn(row.get(2))) {
        continue;
      }
      String schema = row.get(1);
      boolean isTracked = schema.equalsIgnoreCase(database);
      String triggerTable = isTracked && tables.contains(row.get(3)) ? row.get(3) : null;
      ObjectBody body = new ObjectBody(row.get(4));
      if (kind.equals("view") && row.get(4).isEmpty()) {
        unreadableDatabases.add(schema);
      } else if (triggerTable != null
          || ((isTracked || body.containsName(database))
              && tables.stream().anyMatch(body::containsName))) {
        String name = (isTracked ? "" : schema + ".") + row.get(2);
        objects.add(new StoredObject(kind + " " + name, triggerTable, row.get(4)));
      }
    }
    return new ControlResponse.Dependents(
        objects, ServerRequirements.findObjectGrants(session, unreadableDatabases));
  }

  /** Prepares to check the changes of a revert, which must apply to {@code history} in order. */
  public UndoCheck createUndoCheck(SchemaHistory history, List<SchemaChange> undos)
      throws SQLException {
    Map<String, TableVersion> before = mapVersions(history, undos);
    InMemorySchema after = new InMemorySchema(before);
    undos.forEach(undo -> after.applyChanges(undo.tables()));
    return new UndoCheck(history, after.getTables(), listObjects(before.keySet()));
  }

  /**
   * {@code after} has the tables after all changes, since one can reuse a name that another
   * removes.
   */
  public record UndoCheck(
      SchemaHistory history,
      Map<String, TableVersion> after,
      ControlResponse.Dependents dependents) {
    /**
     * Throws an {@link SqlException} if an object can fail after {@code change}, or cannot be seen.
     */
    public void checkChange(SchemaChange change) {
      ObjectEffects effects = new ObjectEffects(mapVersions(history, List.of(change)), after);
      List<String> found =
          effects.describeEffects(dependents.objects(), dependents.missingGrants());
      if (!found.isEmpty()) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "The revert %s; resolve that first, or pass --allow-breaking"
                .formatted(String.join(", and ", found)));
      }
    }
  }

  private static Map<String, TableVersion> mapVersions(
      SchemaHistory history, List<SchemaChange> changes) {
    Map<String, TableVersion> versions = new TreeMap<>();
    for (SchemaChange change : changes) {
      change
          .tables()
          .forEach(table -> versions.compute(table.name(), (name, _) -> history.findCurrent(name)));
    }
    return versions;
  }
}
