package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecord.LogMark;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.TopologyMonitor.EndedConnection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a server's binary log is still the one that its {@link ServerRecord} describes,
 * and withdraws the results that a restore may have voided. Used by one thread.
 */
final class ContinuityCheck {
  /** What has happened to the binary log since its recorded mark. */
  enum Continuity {
    /** No mark is recorded. */
    UNOBSERVED,
    /** It has only grown, and been purged. */
    INTACT,
    /**
     * This leader saw the server end, and it has purged the marked file. Only what it retains can
     * differ.
     */
    RESTARTED,
    /** The server may have been restored. */
    BROKEN
  }

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;
  private final MysqlSession session;
  private final String uuid;
  private final long connectionNumber;

  /** The mark that the last call of {@link #readContinuity} has read. */
  private @Nullable LogMark currentMark;

  private @Nullable LogMark recordedMark;

  /** After a break, whether the server's oldest file is no newer than the recorded mark's. */
  private boolean retainsEarlierFile;

  ContinuityCheck(TailerContext context, int server, MysqlSession session) throws SQLException {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.server = server;
    this.session = session;
    this.connectionNumber = context.getConnectionNumber(server);
    this.uuid = session.queryValue("SELECT @@server_uuid");
  }

  String getUuid() {
    return uuid;
  }

  Continuity readContinuity() throws IOException, SQLException, UnfollowableException {
    LogMark mark = records.getRecord(uuid).logMark();
    List<String> status = session.queryLogStatus();
    String fileName = status.get(0);
    long offset = Long.parseLong(status.get(1));
    long resetCount = session.queryStatus("Com_reset");
    boolean hasOnlyGrown =
        mark != null
            && mark.equals(currentMark)
            && mark.fileName().equals(fileName)
            && mark.offset() <= offset
            && mark.resetCount() == resetCount;
    long epochSecond =
        (mark != null && hasOnlyGrown) ? mark.epochSecond() : readHeader(fileName).epochSecond();
    recordedMark = mark;
    currentMark = new LogMark(fileName, epochSecond, offset, resetCount);
    if (mark == null) {
      return Continuity.UNOBSERVED;
    }
    return hasOnlyGrown ? Continuity.INTACT : searchMark(mark, resetCount);
  }

  /**
   * Records the mark that was read with {@code continuity}.
   *
   * @param hasWitness whether another server is known to have kept the saved history. Only then
   *     does a dump count, or what this server has received and purged before its mark.
   * @param unavailable what no reference server could send for another comparison
   */
  void updateRecord(Continuity continuity, boolean hasWitness, GtidSet unavailable)
      throws SQLException {
    GtidSet purged = session.queryPurgedSet();
    GtidSet saved = context.applied().get().getSavedSet();
    GtidSet baseline = records.getBaseline();
    boolean isDumped =
        hasWitness
            && (continuity != Continuity.INTACT
                || !records.getRecord(uuid).getVerifiedSet().containsAll(purged))
            && isDump(purged);
    GtidSet incomparable = purged.addAll(unavailable);
    records.updateRecord(
        uuid,
        record -> {
          if (!Objects.equals(record.logMark(), recordedMark)) {
            return record;
          }
          ServerRecord updated =
              switch (continuity) {
                case UNOBSERVED ->
                    record.addCompared(baseline.addAll(purged).subtract(record.missing()));
                case INTACT -> record;
                case RESTARTED -> record.retainResults(incomparable);
                // A restored server can reuse its own GTIDs, and skip any that it receives again.
                case BROKEN ->
                    record
                        .retainResults(incomparable)
                        .removeResults(
                            record
                                .getVerifiedSet()
                                .intersect(
                                    (hasWitness && retainsEarlierFile)
                                        ? saved.selectOrigin(uuid)
                                        : saved));
              };
          return (isDumped ? updated.removeResults(purged).addCompared(purged) : updated)
              .withLogMark(requireNonNull(currentMark));
        });
    context.progress().setMarkedConnection(server, connectionNumber);
  }

  /** A transaction that is skipped by an addition to {@code gtid_purged} follows logged ones. */
  private boolean isDump(GtidSet purged) throws SQLException {
    return purged.containsAll(session.queryExecutedSet().intersect(purged.addPredecessors()))
        && BinlogFiles.queryFiles(session).hasFirstFile();
  }

  private Continuity searchMark(LogMark mark, long resetCount)
      throws IOException, SQLException, UnfollowableException {
    BinlogFiles files = BinlogFiles.queryFiles(session);
    Long size = files.sizes().get(mark.fileName());
    if (size != null
        && size >= mark.offset()
        && readHeader(mark.fileName()).epochSecond() == mark.epochSecond()) {
      return Continuity.INTACT;
    }
    long distance = files.countFilesAfter(mark.fileName());
    // A restore needs a restart or RESET BINARY LOGS AND GTIDS, and a poll shows either.
    if (distance > 0
        && (context.progress().isMarkedConnection(server, context.getConnectionNumber(server))
            || (session.queryStartSecond() <= mark.epochSecond()
                && resetCount == mark.resetCount()))) {
      return Continuity.INTACT;
    }
    BinlogDump.FileHeader first = readHeader(files.getFirstName());
    retainsEarlierFile = distance <= 0 && first.epochSecond() <= mark.epochSecond();
    return (distance > 0 && hasPurgedOnlyObservedTransactions(first, distance))
        ? Continuity.RESTARTED
        : Continuity.BROKEN;
  }

  /**
   * Returns whether this leader polled the server until it ended, and each purged file is accounted
   * for by that process or by the current one. Each start of a server creates a file.
   *
   * @param first the header of the oldest file, which is {@code distance} files after the mark
   */
  private boolean hasPurgedOnlyObservedTransactions(BinlogDump.FileHeader first, long distance)
      throws SQLException {
    EndedConnection previous = context.monitor().findPreviousConnection(server);
    if (previous == null || !context.progress().isMarkedConnection(server, previous.number())) {
      return false;
    } else if (first.isFirstAfterStart()) {
      return distance == 1;
    } else if (first.epochSecond() <= previous.endSecond()
        && first.epochSecond() <= session.queryStartSecond()) {
      return true;
    } else if (first.epochSecond() < session.queryStartSecond()) {
      return false;
    }
    long loggedCount =
        session.queryStatus("Binlog_cache_use") + session.queryStatus("Binlog_stmt_cache_use");
    GtidSet logged = session.queryExecutedAndOwnedSet();
    return distance - 1 <= session.queryStatus("Com_flush")
        && loggedCount <= logged.subtract(session.queryPurgedSet()).countTransactions();
  }

  private BinlogDump.FileHeader readHeader(String fileName)
      throws IOException, SQLException, UnfollowableException {
    return BinlogDump.readFileHeader(context.openSession(server), fileName);
  }
}
