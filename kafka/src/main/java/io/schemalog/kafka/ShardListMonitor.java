package io.schemalog.kafka;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.ConfigTransfer;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.connect.source.SourceConnectorContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Has the tasks configured again when a cluster of MySQL shards has added or retired one. */
final class ShardListMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final NettyEventLoop loop;
  private final SourceConnectorContext context;
  private final Thread thread =
      Thread.ofPlatform().name("schemalog-shards").daemon().unstarted(this::pollCluster);
  private volatile ClusterConfig config;

  ShardListMonitor(ClusterDirectory directory, SourceConnectorContext context) {
    this.loop = NettyEventLoop.start(directory, Credential.STREAM, "schemalog-source");
    this.context = context;
    ConfigTransfer.updateDirectory(loop);
    this.config = directory.config();
    thread.start();
  }

  /** Returns the configuration whose shards the tasks are to read. */
  ClusterConfig getConfig() {
    return config;
  }

  /** Returns why the topics may lack a retired shard's last events, or null if they do not. */
  static @Nullable String findUnfinishedShard(ClusterConfig cluster, OffsetStorageReader offsets) {
    for (ConfigRevision.Retirement end : cluster.revision().shards().listFinishedRetirements()) {
      Map<String, Object> offset = offsets.offset(RecordFactory.createPartition(end.shard()));
      if (offset == null || !end.equals(findEnd(cluster, end.shard(), offset))) {
        continue;
      }
      LogPosition position = ShardOffset.parse(end.shard(), offset).findPosition();
      if (position == null || position.index() < end.lastIndex()) {
        return "shard %d was retired at index %d, but its offset is at %s"
            .formatted(end.shard(), end.lastIndex(), position);
      }
    }
    return null;
  }

  /**
   * Returns the retirement of the shard that has written {@code offset}, or null if it is in use.
   * Connect keeps that offset until a later shard with its number commits one.
   */
  static ConfigRevision.@Nullable Retirement findEnd(
      ClusterConfig cluster, int shard, Map<String, Object> offset) {
    return cluster.revision().shards().listFinishedRetirements().stream()
        .filter(
            end -> end.shard() == shard && end.version() > RecordFactory.getAddedVersion(offset))
        .findFirst()
        .orElse(null);
  }

  private void pollCluster() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        try {
          checkShardList();
        } catch (RuntimeException e) {
          LoggerFactory.getLogger(ShardListMonitor.class)
              .warn("Cannot check the cluster's shards", e);
        }
      }
    } catch (InterruptedException _) {
      loop.close();
    }
  }

  /** The task of a retired shard goes on until the worker has committed its last offset. */
  private void checkShardList() {
    ConfigTransfer.updateDirectory(loop);
    ClusterConfig current = loop.getDirectory().config();
    if (current.getJoinedShardCount() > config.getJoinedShardCount()
        || (current.getJoinedShardCount() < config.getJoinedShardCount()
            && findUnfinishedShard(current, context.offsetStorageReader()) == null)) {
      config = current;
      context.requestTaskReconfiguration();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
