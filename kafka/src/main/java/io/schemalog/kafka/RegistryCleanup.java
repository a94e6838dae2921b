package io.schemalog.kafka;

import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.kafka.shard.SourceSettings;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;

/** Frees the registries of a stopped connector whose offsets are being deleted. */
final class RegistryCleanup {
  private static final long TIMEOUT_SECONDS = 30;

  private RegistryCleanup() {}

  /** Deletes the states of {@code shards}, and the fields if the properties say so. */
  static void deleteRegistries(ConnectorSettings settings, List<Integer> shards) {
    ClusterDirectory directory = settings.openDirectory();
    String prefix = settings.getString(ConnectorSettings.TOPIC_PREFIX);
    String stateName = SourceSettings.getStateRegistryName(prefix, settings.getConnectorName());
    try (var loop = NettyEventLoop.start(directory, Credential.STREAM, "schemalog-cleanup")) {
      List<Registry> registries = new ArrayList<>();
      shards.stream()
          .filter(shard -> shard < directory.config().shardCount())
          .forEach(shard -> registries.add(new Registry(new LeaderClient(loop, shard), stateName)));
      if (settings.getBoolean(ConnectorSettings.RESET_FIELDS)) {
        var leader = new LeaderClient(loop, FieldRegistry.SHARD);
        registries.add(new Registry(leader, SourceSettings.getFieldRegistryName(prefix)));
      }
      CompletableFuture.allOf(
              registries.stream().map(Registry::delete).toArray(CompletableFuture<?>[]::new))
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      throw new ConnectException(
          "Cannot delete the connector's registries, which needs each shard's leader: "
              + e.getCause(),
          e);
    }
  }
}
