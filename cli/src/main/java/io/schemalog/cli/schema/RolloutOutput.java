package io.schemalog.cli.schema;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.TextTable;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.rollout.RolloutReport;
import java.util.List;
import java.util.Objects;

/** Formats rollouts for people and as JSON. */
public final class RolloutOutput {
  private RolloutOutput() {}

  static String formatProgress(Rollout rollout) {
    return formatState(rollout, rollout.status().getLabel())
        + (rollout.describeHold() == null ? "" : "; " + rollout.describeHold())
        + (rollout.error() == null ? "" : "; " + rollout.error().getMessage());
  }

  private static String formatState(Rollout rollout, String state) {
    return "%s %s: saved on %d of %d shards"
        .formatted(
            rollout.id(),
            state,
            rollout.countShards(ShardProgress.State.SAVED),
            rollout.shards().size());
  }

  static String formatReport(RolloutReport report) {
    return formatState(report.rollout(), report.state())
        + (report.detail().isEmpty() ? "" : "; " + report.detail());
  }

  /** Prints the rollouts that are unfinished or uncompleted, each with its first next step. */
  public static void printOpenRollouts(List<RolloutReport> reports) {
    List<RolloutReport> open = reports.stream().filter(RolloutReport::needsAttention).toList();
    System.out.print(open.isEmpty() ? "" : "\nOpen rollouts:\n");
    for (RolloutReport report : open) {
      System.out.println("  " + formatReport(report));
      report.nextSteps().stream().limit(1).forEach(step -> printStep("    ", step));
    }
  }

  private static void printStep(String indentation, RolloutReport.NextStep step) {
    System.out.println(indentation + step.purpose() + ": " + step.formatCommand());
  }

  static void printList(List<RolloutReport> reports) {
    TextTable table = new TextTable("ID", "STATUS", "SAVED", "CHANGE");
    for (RolloutReport report : reports) {
      Rollout rollout = report.rollout();
      table.addRow(
          rollout.id(),
          report.state(),
          rollout.countShards(ShardProgress.State.SAVED) + "/" + rollout.shards().size(),
          rollout.summary());
    }
    table.print();
    printOpenRollouts(reports);
  }

  static void printShards(RolloutReport report) {
    System.out.println(formatReport(report) + "\n" + report.rollout().summary());
    report.nextSteps().forEach(step -> printStep("  ", step));
    System.out.println();
    TextTable table = new TextTable("SHARD", "STATE", "DETAIL");
    for (ShardProgress progress : report.rollout().shards()) {
      table.addRow(
          progress.shard(),
          report.getShardState(progress),
          progress.position() != null
              ? progress.position()
              : Objects.toString(progress.reason(), ""));
    }
    table.print();
  }

  public static ArrayNode toJson(List<RolloutReport> reports) {
    ArrayNode array = JsonOutput.createObject().arrayNode();
    reports.forEach(report -> array.add(toJson(report)));
    return array;
  }

  static ObjectNode toJson(RolloutReport report) {
    Rollout rollout = report.rollout();
    ObjectNode json =
        JsonOutput.createObject()
            .put("id", rollout.id())
            .put("status", rollout.status().getLabel())
            .put("label", report.state())
            .put("detail", report.detail())
            .put("summary", rollout.summary())
            .put("driver", rollout.driver())
            .put("is_paused_for_harm", rollout.isPausedForHarm())
            .put("hold", rollout.describeHold())
            .put("error", rollout.error() == null ? null : rollout.error().getMessage());
    ArrayNode steps = json.putArray("next_steps");
    report.nextSteps().forEach(step -> steps.add(step.formatCommand()));
    ArrayNode shards = json.putArray("shards");
    for (ShardProgress progress : rollout.shards()) {
      shards
          .addObject()
          .put("shard", progress.shard())
          .put("state", progress.state().getLabel())
          .put("label", report.getShardState(progress))
          .put("position", progress.position() == null ? null : progress.position().toString())
          .put("reason", progress.reason());
    }
    return json;
  }
}
