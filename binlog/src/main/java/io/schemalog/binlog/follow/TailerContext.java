package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.binlog.translate.BinlogTranslator;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.replication.LogReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.Supplier;

/**
 * The collaborators of one term's tailer.
 *
 * @param applied follows the event loop, as {@code history} does, and is read by any thread
 * @param spoolDirectory holds large transactions until they are complete
 */
record TailerContext(
    MysqlShard shard,
    TopologyMonitor monitor,
    LogAppender appender,
    RecordWriter recordWriter,
    TailerProgress progress,
    Supplier<AppliedSource> applied,
    Supplier<SchemaHistory> history,
    LogReader log,
    Path spoolDirectory,
    RowLimit rowLimit) {

  MysqlSession openSession(int server) throws SQLException {
    return new MysqlSession(shard.getConnector(server, TailSession.SILENCE_TIMEOUT));
  }

  EventStream.Opener createOpener(int server) {
    return EventStream.createOpener(shard, shard.getAddress(server));
  }

  ServerFacts createFacts(int server) {
    return new ServerFacts(shard.getConnector(server, Tailer.QUERY_TIMEOUT));
  }

  long getConnectionNumber(int server) {
    return monitor.getTopology().servers().get(server).connectionNumber();
  }

  /** Returns what {@code server} had purged at its last poll, or nothing if it does not answer. */
  GtidSet findPurgedSet(int server) {
    ServerState state = monitor.getTopology().findState(server);
    return state == null ? GtidSet.EMPTY : state.purged();
  }

  /** Returns whether the tailer still reads {@code source}, which has answered ever since. */
  boolean isFollowed(TailerProgress.VerifiedSource source) {
    Topology.Observation observation = monitor.getTopology().servers().get(source.server());
    return source.equals(progress.getVerifiedSource())
        && observation.state() != null
        && observation.connectionNumber() == source.connectionNumber();
  }

  /**
   * Returns a translator for the events of {@code server} after the applied state {@code start}.
   */
  BinlogTranslator createTranslator(int server, SourceState start) {
    return new BinlogTranslator(
        shard.getDatabase(),
        1 + shard.getSources().listOtherDatabases(shard.shard()).size(),
        createFacts(server),
        new DumpScanner(shard.getConnector(server, Tailer.QUERY_TIMEOUT)),
        history,
        () -> applied.get().attempts(),
        start,
        new IncompleteTransaction(log, history.get().knownIndex()),
        spoolDirectory,
        rowLimit);
  }
}
