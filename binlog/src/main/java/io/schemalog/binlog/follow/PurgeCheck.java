package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.source.Anchors.Anchor;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord.LogFile;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.protocol.cluster.MysqlSources;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a restore can be excluded once all servers have purged the last saved
 * transaction. Used by the tailer's thread.
 */
final class PurgeCheck {
  private final TailerContext context;
  private final ServerRecords records;
  private final int source;

  PurgeCheck(TailerContext context, int source) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.source = source;
  }

  /** {@code isObserved} is whether a leader has seen a verified primary purge {@code last}. */
  boolean excludesRestore(Anchor last, boolean isObserved)
      throws IOException, SQLException, UnfollowableException {
    // Release 0.4.0 has recorded no files.
    if ((isObserved && !records.hasLogFiles()) || isPrimaryUnchanged(last)) {
      return true;
    }
    for (int server = 0; isObserved && server < MysqlSources.SERVER_COUNT; server++) {
      ServerState state = context.monitor().getTopology().findState(server);
      if (state != null && !state.isRefusedBySource() && state.purged().contains(last.gtid())) {
        LogFile file = records.getRecord(state.uuid()).logFile();
        if (file != null && hasFile(server, file)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the primary has purged files, and lacks the newest that a leader has seen. */
  boolean hasPurgedUnobservedFiles() throws IOException, SQLException, UnfollowableException {
    try (MysqlSession session = context.openSession(source)) {
      LogFile file = records.getRecord(session.queryValue("SELECT @@server_uuid")).logFile();
      return file != null
          && !BinlogFiles.queryFiles(session).hasFirstFile()
          && !hasFile(source, file);
    }
  }

  private boolean isPrimaryUnchanged(Anchor last)
      throws IOException, SQLException, UnfollowableException {
    try (MysqlSession session = context.openSession(source)) {
      String uuid = session.queryValue("SELECT @@server_uuid");
      LogFile file = records.getRecord(uuid).logFile();
      if (records.getRecord(uuid).filtered().contains(last.gtid())) {
        return false;
      } else if (isObservedReplica(uuid)) {
        return true;
      }
      // A restore needs a restart or RESET BINARY LOGS AND GTIDS.
      if ((file != null || last.gtid().source().startsWith(uuid))
          && session.queryStartSecond()
              <= (file == null
                  ? TimeUnit.MICROSECONDS.toSeconds(last.commitMicros())
                  : file.epochSecond())
          && session.queryStatus("Com_reset") == (file == null ? 0 : file.resetCount())) {
        return true;
      }
      return file != null && (hasFile(source, file) || hasOnlyRestarted(session, uuid, file));
    }
  }

  /** Returns whether this leader has polled the primary throughout its promotion. */
  private boolean isObservedReplica(String uuid) {
    VerifiedSource former = context.progress().getFormerSource();
    long connectionNumber =
        context.monitor().getTopology().servers().get(source).connectionNumber();
    return former != null
        && !former.uuid().equals(uuid)
        && context.progress().isAuditedConnection(source, connectionNumber);
  }

  /**
   * Returns whether this leader followed the primary until the restart that ended {@code file}. A
   * restored server that has reused GTIDs has rotated its log once more, to purge them.
   */
  private boolean hasOnlyRestarted(MysqlSession session, String uuid, LogFile file)
      throws IOException, SQLException, UnfollowableException {
    VerifiedSource former = context.progress().getFormerSource();
    BinlogFiles files = BinlogFiles.queryFiles(session);
    return former != null
        && former.uuid().equals(uuid)
        && files.startsAfter(file.name())
        && BinlogDump.readFileHeader(context.openSession(source), files.names().getFirst())
            .isFirstAfterStart();
  }

  private boolean hasFile(int server, LogFile file)
      throws IOException, SQLException, UnfollowableException {
    try (MysqlSession session = context.openSession(server)) {
      return BinlogFiles.queryFiles(session).names().contains(file.name())
          && BinlogDump.readFileHeader(context.openSession(server), file.name()).epochSecond()
              == file.epochSecond();
    }
  }
}
