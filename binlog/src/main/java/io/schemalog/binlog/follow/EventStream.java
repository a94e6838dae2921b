package io.schemalog.binlog.follow;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The events of a server's binary log. Used by one thread, except for {@link #close}. */
public interface EventStream extends AutoCloseable {
  /** Opens the present and future transactions of one server. */
  @FunctionalInterface
  interface Opener {
    /** Takes {@code session} over, and omits the transactions {@code excluded}. */
    EventStream open(MysqlSession session, GtidSet excluded) throws SQLException;
  }

  /** Returns an opener whose streams share a connection with the other shards on {@code server}. */
  static Opener createOpener(MysqlShard shard, Address server) {
    return shard.sharesServers()
        ? (session, excluded) ->
            new SharedDump(
                session, shard.getConnector(server, TailSession.SILENCE_TIMEOUT), excluded)
        : BinlogDump::new;
  }

  /**
   * Starts the next event. Blocks for about a heartbeat at most.
   *
   * @return false for a heartbeat or another event that is not part of the log's content
   */
  boolean readEvent() throws IOException, UnfollowableException;

  /** Returns true only if {@link #readEvent} would not wait. */
  default boolean hasBufferedEvent() {
    return false;
  }

  /** Returns the event, which is valid until {@link #finishEvent} or the next read. */
  BinlogEvent getEvent();

  /** Skips the event's unread bytes. A large event is verified only by this. */
  void finishEvent() throws IOException, UnfollowableException;

  /** Returns null unless the event starts a transaction. */
  default @Nullable GtidEvent findGtidEvent() {
    return GtidEvent.find(getEvent());
  }

  /** Makes the current or next read fail, without reading what the server is still sending. */
  @Override
  void close();
}
