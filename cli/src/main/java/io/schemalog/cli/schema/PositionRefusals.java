package io.schemalog.cli.schema;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.transport.NettyEventLoop;

/** Turns a server's refusal of a position into the command's exit status. */
final class PositionRefusals {
  private PositionRefusals() {}

  /** Sends {@code request} to the primary of the shard of {@code position}. */
  static ControlResponse callAt(NettyEventLoop loop, LogPosition position, ControlRequest request) {
    int shardCount = loop.getDirectory().config().shardCount();
    ControlResponse response =
        position.shard() < shardCount
            ? new ControlClient(loop).callLeader(position.shard(), request)
            : new ControlResponse.ForeignPosition("the cluster has " + shardCount + " shards");
    return switch (response) {
      case ControlResponse.PositionPruned pruned ->
          throw new CommandException(
              ExitStatus.POSITION_PRUNED,
              "position " + position + " is pruned; the oldest is " + pruned.oldest());
      case ControlResponse.ForeignPosition foreign ->
          throw new CommandException(
              ExitStatus.FOREIGN_POSITION,
              "position " + position + " is not from this cluster's log: " + foreign.reason());
      default -> response;
    };
  }
}
