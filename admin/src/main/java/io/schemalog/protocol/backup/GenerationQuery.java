package io.schemalog.protocol.backup;

import io.schemalog.protocol.backup.BackupResponse.KnownGenerations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** Asks a server for the generations of its shard. */
public final class GenerationQuery {
  private static final KnownGenerations UNKNOWN = new KnownGenerations(List.of(), false, List.of());
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private GenerationQuery() {}

  /** Returns {@link #UNKNOWN} if {@code peer} does not answer . */
  public static KnownGenerations fetchGenerations(
      RpcClient<BackupRequest, BackupResponse> rpc, NodeName peer) {
    try {
      return Futures.await(rpc.call(peer, new BackupRequest.ReadGenerations(), TIMEOUT))
              instanceof KnownGenerations known
          ? known
          : UNKNOWN;
    } catch (UncheckedIOException _) {
      return UNKNOWN;
    }
  }
}
