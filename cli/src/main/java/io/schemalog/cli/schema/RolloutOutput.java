package io.schemalog.cli.schema;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.TextTable;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import java.util.List;
import java.util.Objects;

/** Formats rollouts for people and as JSON. */
final class RolloutOutput {
  private RolloutOutput() {}

  static String formatProgress(Rollout rollout) {
    return rollout.id()
        + " "
        + rollout.status().getLabel()
        + ": saved on "
        + rollout.countShards(ShardProgress.State.SAVED)
        + " of "
        + rollout.shards().size()
        + " shards"
        + (rollout.describeHold() == null ? "" : "; " + rollout.describeHold())
        + (rollout.error() == null ? "" : "; " + rollout.error().getMessage());
  }

  static void printList(List<Rollout> rollouts) {
    TextTable table = new TextTable("ID", "STATUS", "SAVED", "CHANGE");
    rollouts.forEach(rollout ->
        table.addRow(
            rollout.id(),
            rollout.status().getLabel(),
            rollout.countShards(ShardProgress.State.SAVED) + "/" + rollout.shards().size(),
            rollout.summary()));
    table.print();
  }

  static void printShards(Rollout rollout) {
    System.out.println(formatProgress(rollout) + "\n" + rollout.summary() + "\n");
    TextTable table = new TextTable("SHARD", "STATE", "DETAIL");
    rollout
        .shards()
        .forEach(progress ->
            table.addRow(
                progress.shard(),
                progress.state().getLabel(),
                progress.position() != null
                    ? progress.position()
                    : Objects.toString(progress.reason(), "")));
    table.print();
  }

  static ObjectNode toJson(Rollout rollout) {
    ObjectNode json =
        JsonOutput.createObject()
            .put("id", rollout.id())
            .put("status", rollout.status().getLabel())
            .put("summary", rollout.summary())
            .put("driver", rollout.driver())
            .put("hold", rollout.describeHold())
            .put("error", rollout.error() == null ? null : rollout.error().getMessage());
    ArrayNode shards = json.putArray("shards");
    for (ShardProgress progress : rollout.shards()) {
      shards
          .addObject()
          .put("shard", progress.shard())
          .put("state", progress.state().getLabel())
          .put("position", progress.position() == null ? null : progress.position().toString())
          .put("reason", progress.reason());
    }
    return json;
  }
}
