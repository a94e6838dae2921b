package io.schemalog.launcher;

import io.schemalog.protocol.admin.ProcessRequest;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Starts and stops servers inside packed processes that are running. */
final class PackedServers {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private PackedServers() {}

  /** Applies {@code action} to each server in its process, or throws {@link LaunchException}. */
  static void applyAction(
      ClusterDirectory directory,
      ProcessRequest.Action action,
      Map<NodeName, ProcessHandle> processes) {
    if (processes.isEmpty()) {
      return;
    }
    try (NettyEventLoop loop = NettyEventLoop.start(directory, Credential.NODE, "launcher")) {
      var client = new RpcClient<>(loop, ProcessRequest.PROTOCOL);
      Futures.forEachConcurrently(
          processes.entrySet(),
          MAX_CONCURRENT_REQUESTS,
          entry -> {
            ProcessRequest request = new ProcessRequest(action, entry.getValue().pid());
            Optional<String> problem;
            try {
              problem = Futures.await(client.call(entry.getKey(), request, TIMEOUT));
            } catch (UncheckedIOException e) {
              problem = Optional.of(String.valueOf(e.getMessage()));
            }
            if (problem.isPresent()) {
              throw new LaunchException(
                  "cannot %s %s in process %d: %s"
                      .formatted(
                          action.name().toLowerCase(Locale.ROOT),
                          entry.getKey(),
                          request.processId(),
                          problem.get()));
            }
          });
    }
  }
}
