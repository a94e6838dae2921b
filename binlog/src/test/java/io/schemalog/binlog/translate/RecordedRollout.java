package io.schemalog.binlog.translate;

import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.revert.Revert;
import io.schemalog.sql.revert.ShardTexts;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Executes the statements of rollout r1, and stores their texts as a shard's leader does. */
final class RecordedRollout {
  final Map<String, StatementTexts> texts = new HashMap<>();

  private final FollowedDatabase database;
  private final long startIndex;
  private final Set<Long> ownIndexes = new HashSet<>();

  RecordedRollout(FollowedDatabase database) {
    this.database = database;
    startIndex = database.history.knownIndex();
  }

  void execute(String sql) throws Exception {
    long index = database.history.knownIndex();
    Map<String, Long> versionIndexes = new HashMap<>();
    database
        .history
        .getVersionsAt(index)
        .forEach((table, version) -> versionIndexes.put(table, version.index()));
    Map<String, String> before = readTexts(database);
    database.execute(sql);
    database.follow(Integer.MAX_VALUE);
    for (SavedChange change : database.history.getChangesAfter(index)) {
      ownIndexes.add(change.index());
      if (sql.matches("(?s)(ALTER|DROP|CREATE INDEX) .*")) {
        texts.put(
            change.requestedId(),
            new StatementTexts(sql, versionIndexes, before, readTexts(database)));
      }
    }
  }

  Revert planRevert() throws Exception {
    database.follow(Integer.MAX_VALUE);
    return Revert.plan(
        "r1",
        database.history.getChangesAfter(startIndex).stream()
            .map(change ->
                ownIndexes.contains(change.index())
                    ? new SavedChange(
                        change.position(), change.changeId(), change.ddl(), "r1", change.tables())
                    : change)
            .toList(),
        database.history.getVersionsAt(database.history.knownIndex()),
        DdlRules.OFFLINE,
        new ShardTexts(texts, readTexts(database)),
        Instant.EPOCH);
  }

  static Map<String, String> readTexts(FollowedDatabase database) throws SQLException {
    return new ShownTexts(database.session, "orders")
        .readTexts(database.session.queryRows("SHOW TABLES").stream().map(List::getFirst).toList());
  }
}
