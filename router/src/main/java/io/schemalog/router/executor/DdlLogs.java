package io.schemalog.router.executor;

import io.schemalog.binlog.pending.DdlTail;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.mysqlquery.DdlLog;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The DDL log of each shard, which a router's loops share until the shard is retired. Thread-safe.
 */
public final class DdlLogs {
  private record Key(NodeName firstServer, int addedVersion) {}

  private final ClusterDirectory directory;
  private final Map<Key, DdlLog> logs = new ConcurrentHashMap<>();

  public DdlLogs(ClusterDirectory directory) {
    this.directory = directory;
    directory.addConfigListener(this::closeRetiredLogs);
  }

  DdlLog getLog(int shard) {
    NodeName firstServer = NodeName.server(shard, 0);
    return logs.computeIfAbsent(
        new Key(firstServer, directory.config().getAddedVersion(firstServer)),
        _ -> new DdlTail(new MysqlShard(directory, shard)));
  }

  private void closeRetiredLogs() {
    logs.forEach((key, log) -> {
      if (directory.config().isRetired(key.firstServer, key.addedVersion)
          && logs.remove(key, log)) {
        log.close();
      }
    });
  }
}
