package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code replica delay} and {@code replica promote}. */
@Command(
    name = "replica",
    description = "Delays or promotes a replica.",
    footer = "%nExample:%n  schemalog replica delay shard0-b 90s")
public final class ReplicaCommand {
  private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(30);

  @Command(
      name = "delay",
      description = "Sets a server's apply delay until it restarts; 0s clears it.",
      footer = "%nExample:%n  schemalog replica delay shard0-b 90s")
  void setDelay(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE", description = "A server.") NodeName node,
      @Parameters(paramLabel = "DELAY", description = "Such as 90s.") Duration delay) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      new ControlClient(loop)
          .call(requireServer(loop, node), new ControlRequest.SetApplyDelay(delay.toMillis()));
      System.out.println(
          node + " applies changes " + Durations.format(delay) + " late while it is a replica.");
    }
  }

  @Command(
      name = "promote",
      description = "Makes a server its shard's primary, without failing a query.",
      footer = "%nExample:%n  schemalog replica promote shard0-b")
  void promote(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE", description = "A server.") NodeName node) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ControlClient control = new ControlClient(loop);
      if (!isPrimary(control, requireServer(loop, node))) {
        control.callLeader(node.shard(), new ControlRequest.TransferLeadership(node.member()));
      }
      Deadline deadline = Deadline.after(PROMOTION_TIMEOUT);
      while (!isPrimary(control, node)) {
        if (deadline.hasPassed()) {
          throw new CommandException(
              ExitStatus.FAILURE,
              node
                  + " is not primary after "
                  + Durations.format(PROMOTION_TIMEOUT)
                  + "; see 'status'");
        }
        Futures.sleep(Duration.ofMillis(20));
      }
      System.out.println(node + " is primary.");
    }
  }

  private static boolean isPrimary(ControlClient control, NodeName node) {
    return control.call(node, new ControlRequest.GetStatus())
            instanceof ControlResponse.Status status
        && status.role() == ServerRole.PRIMARY;
  }

  private static NodeName requireServer(NettyEventLoop loop, NodeName node) {
    if (!loop.getDirectory().config().getNode(node).name().isServer()) {
      throw new IllegalArgumentException(node + " is not a server");
    }
    return node;
  }
}
