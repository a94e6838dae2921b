package io.schemalog.mysqlquery.topology;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks a shard's leader about its MySQL servers, also those that it has discovered. Only the leader
 * can tell that a server has the shard's saved transactions. Owned by the event loop.
 */
final class DiscoveryClient {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final RpcClient<ControlRequest, ControlResponse> members;
  private final Consumer<List<SourceStatus.Server>> listener;
  private int member;
  private boolean isCalling;
  private long responseNanos;

  DiscoveryClient(EventLoop loop, Consumer<List<SourceStatus.Server>> listener) {
    this.loop = loop;
    this.members = new RpcClient<>(loop, ControlRequest.PROTOCOL);
    this.listener = listener;
    this.responseNanos = loop.nanoTime() - Duration.ofDays(1).toNanos();
  }

  /** Asks the leader of {@code shard}, unless that has answered within {@code interval}. */
  void fetchServers(int shard, Duration interval) {
    if (isCalling || loop.nanoTime() - responseNanos < interval.toNanos()) {
      return;
    }
    isCalling = true;
    var _ =
        members
            .call(
                NodeName.server(shard, member), new ControlRequest.GetSourceStatus(), CALL_TIMEOUT)
            .whenCompleteAsync(
                (response, _) -> {
                  isCalling = false;
                  if (response instanceof ControlResponse.Source(SourceStatus status)) {
                    responseNanos = loop.nanoTime();
                    listener.accept(status.servers());
                  } else {
                    member = (member + 1) % NodeName.MEMBER_COUNT;
                  }
                },
                loop);
  }
}
