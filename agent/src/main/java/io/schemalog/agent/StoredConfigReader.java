package io.schemalog.agent;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.protocol.admin.ConfigRecords;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision.ShardHistory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Service;
import io.schemalog.replication.Role;
import java.util.Set;

/**
 * Gives a server's process the configuration in its shard's log. Others learn of it in their next
 * handshake, so it closes the connections of those that must. Owned by the event loop.
 */
final class StoredConfigReader {
  private final NodeName name;
  private final NettyEventLoop loop;
  private final AgentContext context;
  private long recordVersion = SystemRecord.ABSENT;

  /** Every open connection has had a handshake with at least this one. */
  private ClusterConfig announced;

  StoredConfigReader(NodeName name, NettyEventLoop loop, AgentContext context) {
    this.name = name;
    this.loop = loop;
    this.context = context;
    this.announced = loop.getDirectory().config();
  }

  /** Called before any reader gets the entry that has changed the system records. */
  void onRecordsChanged() {
    SystemRecord record = context.state().getSystemRecords().find(ConfigRecords.CONTENT_KEY);
    if (record == null || record.version() == recordVersion) {
      return;
    }
    recordVersion = record.version();
    loop.getDirectory().adoptStoredConfig(ConfigRecords.parseContent(record));
    ClusterConfig current = loop.getDirectory().config();
    if (!getReadersHistory(current).equals(getReadersHistory(announced))) {
      loop.closeConnections(Set.of(Service.STREAM));
    }
    // Routers of MySQL shards poll the version instead.
    if (current.revision().version() > announced.revision().version()
        && current.findMysql() == null
        && name.shard() == 0
        && context.log().role() != Role.PRIMARY) {
      loop.closeConnections(Set.of(Service.TRACKER));
    }
    announced = current;
  }

  /** Omits unfinished retirements, which look for the readers that are connected. */
  private static ShardHistory getReadersHistory(ClusterConfig config) {
    ShardHistory history = config.revision().shards();
    return history.withRetirements(history.listFinishedRetirements());
  }
}
