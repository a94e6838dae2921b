package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.ClusterOption;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.transport.NettyEventLoop;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code prune}. */
@Command(
    name = "prune",
    description = "Drops one shard's log before a position, on all its servers.",
    footer = "%nExample:%n  schemalog prune --through 17:3:902")
public final class PruneCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--through",
      required = true,
      paramLabel = "POSITION",
      description = "The oldest position at which readers can still resume.")
  private @Nullable LogPosition through;

  @Override
  public void run() {
    LogPosition position = requireNonNull(through);
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      PositionRefusals.callAt(loop, position, new ControlRequest.Prune(position));
      System.out.println(
          "Shard " + position.shard() + " refuses positions before " + position + ".");
    }
  }
}
