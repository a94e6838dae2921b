package io.schemalog.cli.schema;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.Times;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.transport.NettyEventLoop;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code history}. */
@Command(
    name = "history",
    description = "Prints a shard's saved schema changes, oldest first.",
    footer = "%nExample:%n  schemalog history --shard 17 --table invoice")
public final class HistoryCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private JsonOutput json = new JsonOutput();

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(names = "--table", paramLabel = "T", description = "Only this table.")
  private @Nullable String table;

  @Option(
      names = "--server",
      paramLabel = "NODE",
      description = "Reads this server's history instead of the primary's.")
  private @Nullable NodeName server;

  @Override
  public void run() {
    if (server != null && !NodeName.serversOf(shard).contains(server)) {
      throw new IllegalArgumentException(server + " is not a server of shard " + shard);
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      StringBuilder lines = new StringBuilder();
      LogPosition lastEvicted =
          HistoryPages.forEachItem(
              new ControlClient(loop),
              loop.getDirectory().config().checkShard(shard),
              server,
              table,
              item -> lines.append(formatItem(item)).append('\n'));
      System.out.print(lines);
      String subject = table == null ? "any table" : "table '" + table + "'";
      if (lastEvicted != null) {
        String notice = "shard " + shard + " no longer keeps its changes through " + lastEvicted;
        if (lines.isEmpty()) {
          throw new CommandException(
              ExitStatus.POSITION_PRUNED, notice + ", and has no later change of " + subject);
        }
        System.err.println(notice);
      } else if (lines.isEmpty()) {
        System.err.println("shard " + shard + " has saved no change of " + subject);
      }
    }
  }

  private String formatItem(HistoryItem item) {
    String fingerprint = item.fingerprint() == null ? null : item.fingerprint().toString();
    String time = item.timeMillis() == 0 ? null : Times.format(item.timeMillis());
    String gtid = item.origin().gtid();
    if (json.isEnabled()) {
      ObjectNode line =
          JsonOutput.createObject()
              .put("position", item.position().toString())
              .put("time", time)
              .put("table", item.table())
              .put("fingerprint", fingerprint)
              .put("ddl", item.ddl())
              .put("rollout", item.rolloutId());
      return (gtid == null ? line : line.put("gtid", gtid)).toString();
    }
    return "%-14s %-24s %-24s %-8.8s %s"
        .formatted(
            item.position(),
            time == null ? "unknown" : time,
            item.table(),
            fingerprint == null ? "removed" : fingerprint,
            item.ddl().replaceAll("\\s+", " ") + (gtid == null ? "" : "  -- " + gtid));
  }
}
