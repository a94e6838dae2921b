package io.schemalog.binlog.copy;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Drops the triggers and tables of ended copies.
 *
 * @param database the followed database
 */
public record CopyCleanup(MysqlSession session, MysqlConnector connector, String database) {
  /** Returns whether any copy has left something. */
  public boolean hasObjects() throws SQLException {
    List<String> names = ShadowTable.listDatabases(database);
    return !session
            .queryRows(
                "SELECT 1 FROM information_schema.schemata WHERE schema_name IN (?, ?)",
                names.getFirst(),
                names.getLast())
            .isEmpty()
        || !mapAbandonedTriggers(List.of()).isEmpty();
  }

  /**
   * Drops all that does not belong to {@code liveCopies}, which the caller has read after {@link
   * ShadowTable#lockDatabases}.
   *
   * @param failureCount as in {@link TableLock#runLocked}
   */
  public void dropOthers(List<CopyRecord> liveCopies, int failureCount) throws SQLException {
    // A trigger whose table is missing would fail every write.
    for (Map.Entry<String, List<String>> table : mapAbandonedTriggers(liveCopies).entrySet()) {
      TableLock.runLocked(
          session,
          connector,
          List.of(quoteIdentifier(database) + "." + quoteIdentifier(table.getKey())),
          failureCount,
          () -> {
            for (String trigger : table.getValue()) {
              CopyTriggers.dropTrigger(session, database, trigger);
            }
          });
    }
    for (String name : ShadowTable.listDatabases(database)) {
      if (liveCopies.isEmpty()) {
        session.execute("DROP DATABASE IF EXISTS " + quoteIdentifier(name));
        continue;
      }
      for (List<String> row :
          session.queryRows(
              "SELECT table_name FROM information_schema.tables WHERE table_schema = ?", name)) {
        if (liveCopies.stream().noneMatch(copy -> copy.ownsTable(row.getFirst()))) {
          session.execute(
              "DROP TABLE %s.%s".formatted(quoteIdentifier(name), quoteIdentifier(row.getFirst())));
        }
      }
    }
  }

  private Map<String, List<String>> mapAbandonedTriggers(List<CopyRecord> liveCopies)
      throws SQLException {
    return session
        .queryRows(
            "SELECT event_object_table, trigger_name FROM information_schema.triggers WHERE event_object_schema = ?",
            database)
        .stream()
        .filter(row ->
            CopyTriggers.isOwn(row.getLast())
                && liveCopies.stream()
                    .noneMatch(copy -> CopyTriggers.belongsTo(row.getLast(), copy.token())))
        .collect(groupingBy(List::getFirst, mapping(List::getLast, toList())));
  }
}
