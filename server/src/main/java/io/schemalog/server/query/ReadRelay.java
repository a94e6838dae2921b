package io.schemalog.server.query;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes routers' reads on to the primary, each with this server's term. It keeps no read and
 * reports no failure, since a router repeats a read that gets no response. Owned by the event loop.
 */
final class ReadRelay {
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** The primary answers the router, so only a probe shows that it no longer gets datagrams. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** The reads that may wait for a connection to open. */
  private static final int MAX_QUEUED_READS = 64;

  private final EventLoop loop;
  private final Connector connector;
  private final ReplicatedLog log;
  private final NodeName name;
  private final List<Peer> peers;
  private final LongObjectMap<RouterConnection> sessions = new LongObjectHashMap<>();

  ReadRelay(EventLoop loop, Connector connector, ReplicatedLog log, NodeName name) {
    this.loop = loop;
    this.connector = connector;
    this.log = log;
    this.name = name;
    this.peers = NodeName.serversOf(name.shard()).stream().map(Peer::new).toList();
  }

  /**
   * Of a session's connections, the newest gets the responses. The router has closed the others,
   * which a cut link can hide, so their transactions release their locks.
   */
  void addSession(long sessionId, RouterConnection connection) {
    RouterConnection known = sessions.get(sessionId);
    if (known == null || connection.isNewerThan(known)) {
      sessions.put(sessionId, connection);
      if (known != null) {
        known.rollBackAll();
      }
    }
  }

  void removeSession(RouterConnection connection) {
    sessions.entrySet().removeIf(entry -> entry.getValue().equals(connection));
  }

  /** Returns the open connection on which to answer a relayed read, if there is one. */
  @Nullable RouterConnection findSession(long sessionId) {
    RouterConnection connection = sessions.get(sessionId);
    return connection == null || connection.isClosed() ? null : connection;
  }

  void forward(QueryRequest.Relay relay) {
    if (relay.leaderMember() != name.member()) {
      peers
          .get(relay.leaderMember())
          .send(
              new QueryRequest.Witnessed(
                  relay.sessionId(), Math.max(0, log.witnessTerm()), relay.read()));
    }
  }

  private final class Peer implements ConnectionHandler<QueryMessage> {
    private final NodeName node;
    private @Nullable Connection<QueryMessage> connection;
    private long reconnectNanos = loop.nanoTime();
    private long probeNanos = loop.nanoTime();
    private int queueCapacity;

    Peer(NodeName node) {
      this.node = node;
    }

    void send(QueryRequest.Witnessed read) {
      long nowNanos = loop.nanoTime();
      connectIfDue(nowNanos);
      if (connection == null) {
        return;
      }
      if (queueCapacity > 0) {
        queueCapacity--;
      } else if (!connection.isWritable()) {
        return;
      }
      connection.sendDatagram(read);
      if (nowNanos - probeNanos >= 0) {
        probeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        connection.probeDatagrams();
        // The other peer may be the next primary, which is then too busy for a handshake.
        peers.forEach(peer -> peer.connectIfDue(nowNanos));
      }
    }

    private void connectIfDue(long nowNanos) {
      if (connection == null && nowNanos - reconnectNanos >= 0 && !node.equals(name)) {
        connection = connector.connect(node, QueryMessage.PROTOCOL, this);
        connection.probeDatagrams();
        queueCapacity = MAX_QUEUED_READS;
      }
    }

    @Override
    public void onOpen(Connection<QueryMessage> opened) {
      queueCapacity = 0;
    }

    @Override
    public void onMessage(Connection<QueryMessage> source, QueryMessage message) {
      source.close();
    }

    @Override
    public void onClose(Connection<QueryMessage> closed, @Nullable Throwable cause) {
      connection = null;
      reconnectNanos = loop.nanoTime() + RECONNECT_DELAY_NANOS;
    }
  }
}
