package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster resync}. */
@Command(
    name = "resync",
    description =
        "Makes a stopped shard read MySQL's definitions again and follow from there. Its readers are refused, and need a snapshot.",
    footer = "%nExample:%n  schemalog cluster resync --shard 17")
final class ResyncCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description =
          "Only refuse the readers of this table, as after writes to it under sql_log_bin=0. The shard must not be stopped.")
  private @Nullable String table;

  @Option(
      names = "--force",
      description = "Also if the shard is not stopped, as after DDL under sql_log_bin=0.")
  private boolean isForced;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "When to stop waiting (default: 2m).")
  private Duration timeout = Duration.ofMinutes(2);

  @Override
  public void run() {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      loop.getDirectory().config().checkShard(shard);
      ControlClient control = new ControlClient(loop);
      SourceStatus status = sendRequest(control, new ControlRequest.GetSourceStatus());
      if (table != null) {
        invalidateTable(control, table);
        return;
      } else if (status.state() != SourceStatus.State.STOPPED && !isForced) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "shard "
                + shard
                + " is not stopped; --force resynchronizes it and refuses its readers");
      }
      Deadline deadline = Deadline.after(timeout);
      ProgressReporter progress = new ProgressReporter();
      long attachedIndex = status.attachedIndex();
      // The request is repeated, so that it reaches a new leader too.
      while (status.attachedIndex() == attachedIndex) {
        String description = SourceOutput.describeShard(shard, status);
        if (deadline.hasPassed()) {
          throw new CommandException(
              ExitStatus.FAILURE, "timed out, and the leader keeps trying: " + description);
        }
        progress.report("Waiting: " + description);
        Futures.sleep(POLL_INTERVAL);
        status = sendRequest(control, new ControlRequest.Resynchronize(attachedIndex));
      }
      System.out.println(
          "Shard "
              + shard
              + " follows MySQL again. Start its readers anew, with '--from snapshot'.");
    }
  }

  private void invalidateTable(ControlClient control, String name) {
    ControlRequest lookup = new ControlRequest.DescribeTables(List.of(name));
    ControlRequest request =
        new ControlRequest.InvalidateTable("resync " + UUID.randomUUID(), name);
    Deadline deadline = Deadline.after(timeout);
    // The request is repeated, so that it reaches a new leader too.
    while (control.callLeader(shard, request)
        instanceof ControlResponse.Source(SourceStatus status)) {
      if (control.callLeader(shard, lookup, ControlResponse.Tables.class).tables().isEmpty()) {
        throw new CommandException(
            ExitStatus.FAILURE, "shard " + shard + " has no table `" + name + "`");
      } else if (deadline.hasPassed() || status.state() == SourceStatus.State.STOPPED) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "the table is not yet invalidated; repeat the command once this is resolved: "
                + SourceOutput.describeShard(shard, status));
      }
      Futures.sleep(POLL_INTERVAL);
    }
    System.out.println(
        "Shard "
            + shard
            + " refuses the earlier readers of table `"
            + name
            + "`. Start them anew, with '--from snapshot'.");
  }

  private SourceStatus sendRequest(ControlClient control, ControlRequest request) {
    return control.callLeader(shard, request, ControlResponse.Source.class).status();
  }
}
