package io.schemalog.router.rollout;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.BreakingChanges;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.Revert;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The check before a rollout starts: its statements resolve on every shard, and it breaks nothing
 * unless that is allowed. Shards with equal definitions are resolved once.
 *
 * @param notes what the operator should know: the breaking changes that were allowed
 */
record RolloutCheck(
    List<String> notes, List<UndoScript> undoScripts, ColumnIdFloors columnIdFloors) {
  private static final int MAX_LISTED_CHANGES = 50;

  /** Bounds the heap that the shards' responses take together. */
  private static final int MAX_CONCURRENT_TABLES = 20_000;

  /** Equal for shards on which a script resolves alike. */
  private record Group(ParsedScript script, Map<String, Fingerprint> fingerprints) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Group group
          && script.steps().equals(group.script.steps())
          && fingerprints.equals(group.fingerprints);
    }

    @Override
    public int hashCode() {
      return fingerprints.hashCode();
    }
  }

  private record Members(List<Integer> shards, Map<String, TableVersion> tables) {}

  /** Throws a {@link SqlException} that names the shard and the reason if the check fails. */
  static RolloutCheck run(ControlClient control, RolloutPlan plan) {
    Map<Group, Members> groups = new LinkedHashMap<>();
    ColumnIdFloors.Builder floors = new ColumnIdFloors.Builder();
    Futures.forEachConcurrently(
        plan.scriptsByShard().keySet(),
        Math.clamp(
            MAX_CONCURRENT_TABLES / plan.spec().tables().size(),
            2,
            RolloutPlan.MAX_CONCURRENT_SHARDS),
        shard -> {
          Map<String, TableVersion> tables = inspectShard(control, plan, shard);
          floors.addShard(tables);
          Map<String, Fingerprint> fingerprints = new HashMap<>();
          tables.forEach((name, version) -> fingerprints.put(name, version.fingerprint()));
          synchronized (groups) {
            groups
                .computeIfAbsent(
                    new Group(plan.getScript(shard), fingerprints),
                    _ -> new Members(new ArrayList<>(), tables))
                .shards()
                .add(shard);
          }
        });
    Set<String> breakingChanges = new LinkedHashSet<>();
    List<UndoScript> undoScripts = new ArrayList<>();
    groups.forEach((group, members) ->
        undoScripts.add(resolveScript(group.script(), members, breakingChanges)));
    List<String> notes =
        new ArrayList<>(
            breakingChanges.stream()
                .limit(MAX_LISTED_CHANGES)
                .map(change -> "breaking: " + change)
                .toList());
    if (breakingChanges.size() > MAX_LISTED_CHANGES) {
      notes.add("and " + (breakingChanges.size() - MAX_LISTED_CHANGES) + " more breaking changes");
    }
    if (!notes.isEmpty() && !plan.spec().allowBreaking()) {
      throw new SqlException(
          SqlError.ROLLOUT_STOPPED,
          "the change can break running applications or consumers; pass --allow-breaking to run it\n  "
              + String.join("\n  ", notes));
    }
    return new RolloutCheck(notes, undoScripts, floors.build());
  }

  private static Map<String, TableVersion> inspectShard(
      ControlClient control, RolloutPlan plan, int shard) {
    try {
      Map<String, TableVersion> tables =
          control
              .callPrimary(
                  shard,
                  new ControlRequest.DescribeTables(plan.spec().tables()),
                  ControlResponse.Tables.class)
              .tables();
      if (plan.spec().origin() == RolloutSpec.Origin.SESSION && plan.scriptsByShard().size() > 1) {
        // A client expects a failed statement to change nothing, on any shard.
        new ShardMigration(control, shard, plan.getScript(shard), null, 0).validate(tables);
      }
      return tables;
    } catch (SqlException e) {
      throw RolloutPlan.addShard(shard, e);
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    }
  }

  private static UndoScript resolveScript(
      ParsedScript script, Members members, Set<String> breakingChanges) {
    InMemorySchema schema = new InMemorySchema(members.tables());
    List<Revert> reverts = new ArrayList<>();
    for (ParsedScript.Step step : script.steps()) {
      try {
        List<TableChange> changes = step.resolve(schema.getTables(), Instant.now());
        BreakingChanges.find(schema.getTables(), changes)
            .forEach(change -> breakingChanges.add(change.description()));
        reverts.add(Revert.of(schema.getTables(), changes));
        schema.applyChanges(changes);
      } catch (SqlException e) {
        throw RolloutPlan.addShard(Collections.min(members.shards()), step.addLineTo(e));
      }
    }
    return new UndoScript(members.shards(), reverts);
  }
}
