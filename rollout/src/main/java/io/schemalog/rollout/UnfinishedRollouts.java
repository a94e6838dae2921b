package io.schemalog.rollout;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.rollout.context.VirtualThreadScheduler;
import io.schemalog.rollout.store.RolloutStore;
import java.util.HashMap;
import java.util.Map;

/** Reads the rollouts' queue from shard 0, with no router. */
public final class UnfinishedRollouts {
  private UnfinishedRollouts() {}

  /** Returns, for each table that an unfinished rollout touches, the id of the earliest one. */
  public static Map<String, String> readRolloutIdsByTable(ControlClient control) {
    RolloutStore store = new RolloutStore(control::callLeader, new VirtualThreadScheduler());
    Map<String, String> rolloutIds = new HashMap<>();
    for (RolloutStore.QueueEntry entry : store.listQueue()) {
      store
          .findSpec(entry.id())
          .ifPresent(
              spec -> spec.tables().forEach(table -> rolloutIds.putIfAbsent(table, entry.id())));
    }
    return rolloutIds;
  }
}
