package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.revert.Revert;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The history of one shard, which a test changes with rollouts, direct DDL and reverts. */
final class TestShard {
  private static final DdlRules RULES = DdlRules.forCluster(2);

  private SchemaHistory history = SchemaHistory.empty(0);
  private RolloutArchive archive = RolloutArchive.EMPTY;

  /** Runs statements separated by semicolons; {@code rolloutId} is null for direct DDL. */
  void execute(@Nullable String rolloutId, String script) {
    for (String sql : script.split(";", -1)) {
      apply(
          new SchemaChange(
              rolloutId + "." + history.knownIndex(),
              sql,
              rolloutId,
              DdlResolver.parse(sql, RULES).resolve(getTables(), TestSchema.NOW)));
    }
  }

  /** Applies {@code change} unless its expected versions are stale, as a server does. */
  void apply(SchemaChange change) {
    long index = history.knownIndex() + 1;
    history = history.apply(change, new LogPosition(0, 1, index));
  }

  void prune() {
    archive = archive.addThrough(history, history.knownIndex());
    history = history.pruneThrough(history.knownIndex());
  }

  Revert planRevert(String rolloutId) {
    return Revert.plan(
        rolloutId,
        archive.listChangesSince(history, rolloutId),
        getTables(),
        RULES,
        TestSchema.NOW);
  }

  /** Plans a revert, and saves its changes as rollout {@code revertId}. */
  Revert revert(String rolloutId, String revertId) {
    Revert revert = planRevert(rolloutId);
    revert.changes().forEach(change -> apply(change.toSchemaChange(revertId)));
    return revert;
  }

  Map<String, TableVersion> getTables() {
    return history.getVersionsAt(history.knownIndex());
  }

  TableVersion getTable(String name) {
    return requireNonNull(history.findCurrent(name));
  }

  Map<String, String> showCreateTables() {
    Map<String, String> texts = new TreeMap<>();
    getTables()
        .forEach(
            (name, table) -> texts.put(name, CreateTableText.format(name, table.definition())));
    return texts;
  }
}
