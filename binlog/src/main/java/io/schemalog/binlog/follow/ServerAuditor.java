package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecord.LogFile;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.Topology.Observation;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one server's {@link ServerRecord} while a verified primary is followed: it resolves the
 * untrusted transactions, and records the newest binary log file. Runs on a thread of its own.
 */
final class ServerAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerAuditor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration FILE_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_DOUBLING_COUNT = 10;

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;

  /** What has failed a comparison during the current session. */
  private GtidSet failed = GtidSet.EMPTY;

  private Deadline recheckDue = Deadline.after(Duration.ZERO);
  private int failureCount;

  /** The errant transactions that the current session has read. */
  private GtidSet inspected = GtidSet.EMPTY;

  ServerAuditor(TailerContext context, int server) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.server = server;
  }

  /** One pass of an auditor. */
  @FunctionalInterface
  interface Audit {
    void runPass() throws IOException, SQLException, UnfollowableException, InterruptedException;
  }

  void auditUntilInterrupted() {
    repeatAudit(context, server, this::auditConnection);
  }

  /**
   * Runs {@code audit} of {@code server} until the thread is interrupted, and logs its failures.
   */
  static void repeatAudit(TailerContext context, int server, Audit audit) {
    String lastFailure = "";
    try {
      while (true) {
        try {
          context.recordWriter().saveRecords();
          audit.runPass();
          Thread.sleep(CHECK_INTERVAL);
        } catch (IOException | SQLException | UnfollowableException | RuntimeException e) {
          String failure = TopologyMonitor.describeFailure(e);
          if (!failure.equals(lastFailure)) {
            LOG.info(
                "cannot check the binary log of {}: {}",
                context.shard().getAddress(server),
                failure);
          }
          lastFailure = failure;
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  /** Returns when the server or the primary may have changed. */
  private void auditConnection()
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    VerifiedSource source = context.progress().getVerifiedSource();
    long connectionNumber =
        context.monitor().getTopology().servers().get(server).connectionNumber();
    if (source == null || !isCurrent(source, connectionNumber)) {
      return;
    }
    BooleanSupplier isCancelled = () -> !isCurrent(source, connectionNumber);
    context.progress().setAuditedConnection(server, connectionNumber);
    failed = GtidSet.EMPTY;
    failureCount = 0;
    inspected = GtidSet.EMPTY;
    try (MysqlSession session = context.openSession(server)) {
      String uuid = session.queryValue("SELECT @@server_uuid");
      String recordedFile = "";
      Deadline fileDue = Deadline.after(Duration.ZERO);
      while (!isCancelled.getAsBoolean()) {
        if (fileDue.hasPassed()) {
          if (!session.queryValue("SHOW BINARY LOG STATUS").equals(recordedFile)) {
            recordedFile = recordLogFile(context, server, source);
          }
          fileDue = Deadline.after(FILE_INTERVAL);
        }
        // Every replica's untrusted transactions are logged before this one can confirm them.
        context.recordWriter().saveRecords();
        resolveUntrusted(session, uuid, source.server(), isCancelled);
        Thread.sleep(CHECK_INTERVAL);
      }
    }
  }

  private boolean isCurrent(VerifiedSource source, long connectionNumber) {
    Observation observation = context.monitor().getTopology().servers().get(server);
    return !Thread.currentThread().isInterrupted()
        && context.isFollowed(source)
        && observation.state() != null
        && observation.connectionNumber() == connectionNumber;
  }

  /** Records the newest file of {@code server} if {@code source} is followed. Returns its name. */
  static String recordLogFile(TailerContext context, int server, VerifiedSource source)
      throws IOException, SQLException, UnfollowableException {
    try (MysqlSession session = context.openSession(server)) {
      String name = session.queryValue("SHOW BINARY LOG STATUS");
      LogFile file =
          new LogFile(
              name,
              BinlogDump.readFileHeader(context.openSession(server), name).epochSecond(),
              session.queryStatus("Com_reset"));
      String uuid = session.queryValue("SELECT @@server_uuid");
      if (context.isFollowed(source)) {
        context.monitor().getRecords().updateRecord(uuid, record -> record.withLogFile(file));
      }
      return name;
    }
  }

  private void resolveUntrusted(
      MysqlSession session, String uuid, int source, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    ServerRecord record = records.getRecord(uuid);
    Topology topology = context.monitor().getTopology();
    ServerState primary = topology.findState(source);
    if ((record.getUntrustedSet().isEmpty() && record.findProblem() == null) || primary == null) {
      return;
    }
    // Read after the record, so that it lacks the record's transactions only after a restore.
    ServerState state = ServerState.query(session);
    trustTransactions(uuid, record.getUntrustedSet().subtract(state.executed()));
    GtidSet divergent = record.divergent();
    if (!divergent.isEmpty()
        && (!state.executed().containsAll(divergent)
            || (state.purged().containsAll(divergent)
                && BinlogFiles.queryFiles(session).hasFirstFile()))) {
      records.updateRecord(uuid, current -> current.removeDivergent(divergent));
    }
    if (server != source) {
      resolveErrant(
          state,
          record.unverified().intersect(state.getOwnTransactions()).subtract(primary.executed()),
          source,
          isCancelled);
    }
    if (!failed.isEmpty() && recheckDue.hasPassed()) {
      // A replica that has skipped DDL passes once it has the primary's definitions.
      failed = GtidSet.EMPTY;
    }
    GtidSet incomparable =
        server == source ? state.executed() : state.purged().addAll(primary.purged());
    trustTransactions(
        uuid, record.unverified().subtract(record.filtered()).intersect(incomparable));
    GtidSet purged = record.filtered().intersect(state.purged());
    if (!purged.isEmpty() && BinlogFiles.queryFiles(session).hasFirstFile()) {
      trustTransactions(uuid, purged);
    }
    GtidSet selected =
        record
            .getUntrustedSet()
            .intersect(state.executed())
            .intersect(primary.executed())
            .subtract(incomparable)
            .subtract(failed);
    if (!selected.isEmpty() && state.isUsableReplica()) {
      GtidSet different =
          new ReplicaComparison(context, server, uuid, source)
              .compareTransactions(
                  selected, gtid -> trustTransactions(uuid, GtidSet.EMPTY.add(gtid)), isCancelled);
      if (failed.isEmpty() && !different.isEmpty()) {
        recheckDue =
            Deadline.after(
                RETRY_DELAY.multipliedBy(1L << Math.min(++failureCount, MAX_DOUBLING_COUNT)));
      }
      failed = failed.addAll(different);
      records.updateRecord(uuid, current -> current.addFiltered(different));
    }
  }

  /**
   * Reads the transactions that the primary lacks, since it may get their GTIDs only after a purge.
   */
  private void resolveErrant(
      ServerState state, GtidSet errant, int source, BooleanSupplier isCancelled)
      throws IOException, SQLException, UnfollowableException {
    records.updateRecord(
        state.uuid(), record -> record.addDivergent(errant.intersect(state.purged())));
    GtidSet unread = errant.subtract(state.purged()).subtract(inspected);
    if (!unread.isEmpty()) {
      trustTransactions(
          state.uuid(),
          new ReplicaComparison(context, server, state.uuid(), source)
              .selectHarmless(unread, isCancelled));
      inspected = inspected.addAll(unread);
    }
  }

  private void trustTransactions(String uuid, GtidSet set) {
    if (!set.isEmpty()) {
      records.updateRecord(uuid, record -> record.removeTransactions(set));
      context.monitor().requestExecutedSets();
    }
  }
}
