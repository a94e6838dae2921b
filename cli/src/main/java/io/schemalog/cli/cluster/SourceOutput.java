package io.schemalog.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.cli.TextTable;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Reports how the shards follow MySQL. */
final class SourceOutput {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private SourceOutput() {}

  /** Returns no status for a shard without a leader, or for a cluster of stand-ins. */
  static NavigableMap<Integer, SourceStatus> collectStatuses(
      ControlClient control, ClusterConfig config) {
    return config.findMysql() == null
        ? new TreeMap<>()
        : control.getSourceStatuses(config.servers().stream().map(NodeConfig::name).toList());
  }

  /**
   * Waits until every shard has its first definitions. One that has them serves its history and
   * streams, so its problems are only warnings.
   *
   * @param extension how long to wait after each further shard, also beyond {@code deadline}
   */
  static void waitUntilFollowing(
      ControlClient control, ClusterConfig config, Deadline deadline, Duration extension) {
    Deadline progressDeadline = Deadline.after(Duration.ZERO);
    long attachedCount = 0;
    ProgressReporter progress = new ProgressReporter();
    while (true) {
      NavigableMap<Integer, SourceStatus> statuses = collectStatuses(control, config);
      long count = statuses.values().stream().filter(status -> status.attachedIndex() > 0).count();
      progressDeadline = count > attachedCount ? Deadline.after(extension) : progressDeadline;
      attachedCount = Math.max(attachedCount, count);
      String missing = null;
      for (int shard = config.shardCount() - 1; shard >= 0; shard--) {
        SourceStatus status = statuses.get(shard);
        if (status == null) {
          missing = "shard " + shard + " has no leader";
        } else if (status.attachedIndex() == 0) {
          missing = describeShard(shard, status);
          if (status.state() == SourceStatus.State.STOPPED) {
            throw new CommandException(ExitStatus.FAILURE, missing);
          }
        }
      }
      if (missing == null) {
        statuses.forEach((shard, status) -> {
          if (status.state() == SourceStatus.State.STOPPED) {
            System.err.println("warning: " + describeShard(shard, status));
          }
        });
        System.out.println(
            "Following %d MySQL shard(s). See 'schemalog status', 'history' and 'stream'."
                .formatted(config.shardCount()));
        return;
      } else if (deadline.hasPassed() && progressDeadline.hasPassed()) {
        throw new CommandException(ExitStatus.FAILURE, "timed out: " + missing);
      }
      progress.report("Waiting: " + missing);
      Futures.sleep(POLL_INTERVAL);
    }
  }

  static String describeShard(int shard, SourceStatus status) {
    String state = "shard " + shard + " is " + getStateName(status);
    if (status.pendingMillis() < 1_000) {
      return status.problem() == null ? state : state + ": " + status.problem();
    }
    // A stopped shard waits too, while it is resynchronized.
    return "%s has waited %d s for a MySQL replica to execute %s"
        .formatted(
            status.problem() == null ? "shard " + shard : state + ": " + status.problem() + "; it",
            status.pendingMillis() / 1_000,
            status.pendingDdl() == null
                ? status.pendingGtids()
                : status.pendingDdl().replaceAll("\\s+", " "));
  }

  /** Adds the field {@code mysql}, unless the cluster has stand-ins. */
  static void addJson(ObjectNode root, ClusterConfig config, Map<Integer, SourceStatus> statuses) {
    if (config.findMysql() == null) {
      return;
    }
    root.put("unfinished_change", config.describeUnfinishedChange());
    ArrayNode shards = root.putArray("mysql");
    for (int shard = 0; shard < config.shardCount(); shard++) {
      SourceStatus status = statuses.get(shard);
      ObjectNode node = shards.addObject().put("shard", shard);
      if (status == null) {
        node.put("state", "unknown").put("problem", "the shard has no leader");
        continue;
      }
      node.put("state", getStateName(status))
          .put("problem", status.problem())
          .put("saved_gtids", status.savedGtids())
          .put("pending_gtids", status.pendingGtids())
          .put("pending_seconds", status.pendingMillis() / 1000.0)
          .put("pending_ddl", status.pendingDdl());
      ArrayNode servers = node.putArray("servers");
      for (SourceStatus.Server server : status.servers()) {
        servers
            .addObject()
            .put("address", server.address())
            .put("role", server.role())
            .put("listed", server.isListed())
            .put("missing_transactions", server.missingCount())
            .put("problem", server.problem());
      }
    }
  }

  static void printStatuses(ClusterConfig config, Map<Integer, SourceStatus> statuses) {
    if (config.findMysql() == null) {
      return;
    }
    TextTable table = new TextTable("SHARD", "MYSQL", "ROLE", "BEHIND", "PROBLEM");
    List<String> lines = new ArrayList<>();
    for (int shard = 0; shard < config.shardCount(); shard++) {
      SourceStatus status = statuses.get(shard);
      if (status == null) {
        lines.add("shard " + shard + " has no leader, and does not follow MySQL");
        continue;
      }
      for (SourceStatus.Server server : status.servers()) {
        table.addRow(
            Integer.toString(shard),
            server.address(),
            server.role() + (server.isListed() ? "" : ", unlisted"),
            server.missingCount() == 0 ? "" : server.missingCount() + " transaction(s)",
            Objects.requireNonNullElse(server.problem(), ""));
      }
      if (status.state() != SourceStatus.State.FOLLOWING || status.pendingMillis() >= 1_000) {
        lines.add(describeShard(shard, status));
      }
      if (status.state() == SourceStatus.State.STOPPED) {
        lines.add("  Remove the cause, or run 'schemalog cluster resync --shard " + shard + "'.");
      }
    }
    System.out.println();
    table.print();
    System.out.println(
        "\n" + (lines.isEmpty() ? "Every shard follows MySQL." : String.join("\n", lines)));
    if (config.describeUnfinishedChange() != null) {
      System.out.println(
          config.describeUnfinishedChange()
              + ". Unless it is running, repeat 'cluster up --mysql' with the new file, or with the previous one.");
    }
  }

  private static String getStateName(SourceStatus status) {
    return status.state().name().toLowerCase(Locale.ROOT);
  }
}
