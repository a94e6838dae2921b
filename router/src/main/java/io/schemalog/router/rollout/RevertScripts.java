package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.sql.ddl.Revert;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The forward changes that undo exactly what each shard has saved of a stopped rollout.
 *
 * @param notes the data that they cannot bring back
 */
record RevertScripts(List<RolloutSpec.Script> scripts, List<String> notes) {
  static RevertScripts create(
      ControlClient control, Rollout rollout, List<UndoScript> undoScripts) {
    Map<Integer, ShardProgress> progressByShard =
        rollout.shards().stream()
            .collect(Collectors.toMap(ShardProgress::shard, progress -> progress));
    Map<List<String>, List<Integer>> shardsByStatements = new LinkedHashMap<>();
    Set<String> notes = new LinkedHashSet<>();
    for (UndoScript undo : undoScripts) {
      for (int shard : undo.shards()) {
        List<String> statements = new ArrayList<>();
        for (Revert revert :
            listSaved(
                    control,
                    rollout.id(),
                    requireNonNull(progressByShard.get(shard)),
                    undo.reverts())
                .reversed()) {
          statements.addAll(revert.statements());
          notes.addAll(revert.notes());
        }
        if (!statements.isEmpty()) {
          shardsByStatements.computeIfAbsent(statements, _ -> new ArrayList<>()).add(shard);
        }
      }
    }
    List<RolloutSpec.Script> scripts = new ArrayList<>();
    shardsByStatements.forEach((statements, shards) ->
        scripts.add(
            new RolloutSpec.Script(
                shards,
                statements.stream().map(sql -> new RolloutSpec.Statement(0, sql)).toList())));
    return new RevertScripts(scripts, List.copyOf(notes));
  }

  private static List<Revert> listSaved(
      ControlClient control, String id, ShardProgress progress, List<Revert> reverts) {
    if (progress.state() == ShardProgress.State.SAVED) {
      return reverts;
    }
    List<String> changeIds =
        IntStream.range(0, reverts.size())
            .mapToObj(index -> ParsedScript.formatChangeId(id, index))
            .toList();
    List<ChangeOutcome> outcomes =
        ShardMigration.getSettledOutcomes(control, progress.shard(), changeIds);
    return IntStream.range(0, reverts.size())
        .filter(index ->
            index < progress.completedStatements()
                || outcomes.get(index) instanceof ChangeOutcome.Saved)
        .mapToObj(reverts::get)
        .toList();
  }
}
