package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a MySQL shard of its own, whose cluster is not started. */
@Timeout(600)
abstract class FollowedShardFixture {
  FollowedShard shard;
  LocalMysql primary;
  LocalMysql replica;
  LocalMysql otherReplica;

  @BeforeEach
  final void startShard(@TempDir Path directory) throws Exception {
    shard = new FollowedShard(directory);
    primary = shard.mysql.getPrimary();
    replica = shard.mysql.getReplicas().get(0);
    otherReplica = shard.mysql.getReplicas().get(1);
  }

  @AfterEach
  final void stopShard() {
    shard.close();
  }

  final CommandResult runSnapshot(String tables) {
    return shard.run("stream", "--from", "snapshot", "--until", "now", "--tables", tables);
  }

  final ChangeStreamReader openSnapshot(String tables) throws StreamRefusedException {
    return ChangeStreamReader.open(
        shard.cluster,
        new ReaderOptions("snapshot")
            .from(StartPoint.SNAPSHOT)
            .tables(List.of(tables))
            .bufferBytes(1)
            .untilNow(true));
  }

  /** Reads to the end, and returns the rows of {@code table} since the snapshot's last start. */
  static int countSnapshotRows(ChangeStreamReader reader, String table) throws Exception {
    int rowCount = 0;
    while (!reader.isFinished()) {
      for (ChangeEvent event : reader.poll(Duration.ofSeconds(1))) {
        if (event instanceof ChangeEvent.SnapshotStarted) {
          rowCount = 0;
        } else if (event instanceof ChangeEvent.RowChanged row && row.table().equals(table)) {
          rowCount++;
        }
      }
    }
    return rowCount;
  }

  final SourceStatus writeAndAwaitOutcome() throws SQLException {
    GtidSet write = GtidSet.parse(shard.execute("INSERT item VALUES (9, 'after the fork')"));
    return shard.waitForStatus(status ->
        status.state() == SourceStatus.State.STOPPED
            || GtidSet.parse(status.savedGtids()).containsAll(write));
  }

  final void switchPrimary(LocalMysql promoted) throws SQLException {
    shard.mysql.getPrimary().execute("SET GLOBAL super_read_only = ON");
    shard.mysql.waitForReplicas();
    shard.mysql.promote(promoted);
    for (LocalMysql server : shard.mysql.getReplicas()) {
      server.replicateFrom(promoted);
    }
  }

  /**
   * Commits {@code statement} on {@code server}, and an empty transaction under its GTID on the
   * primary.
   */
  final String commitErrantAndInject(LocalMysql server, String statement) throws SQLException {
    server.execute("SET GLOBAL super_read_only = OFF", statement);
    String gtid =
        ReplicaSet.queryExecutedSet(server)
            .subtract(ReplicaSet.queryExecutedSet(primary))
            .toString();
    primary.execute("SET gtid_next = '" + gtid + "'", "BEGIN", "COMMIT");
    return gtid;
  }

  final Map<NodeName, ControlResponse.Status> getServerStatuses() {
    try (NettyEventLoop loop =
        NettyEventLoop.start(ClusterDirectory.open(shard.cluster), Credential.ADMIN, "test")) {
      return new ControlClient(loop).getStatuses(NodeName.serversOf(0));
    }
  }

  /** Waits for further attempts to follow {@code source}, each of which reads its grants. */
  final void assertStopRemains(LocalMysql source) throws Exception {
    String reason = shard.getStatus().problem();
    assertThat(reason).startsWith("fork:");
    long checkCount = queryStatus(source, "Com_show_grants");
    FollowedShard.waitUntil(() ->
        !reason.equals(shard.getStatus().problem())
            || queryStatus(source, "Com_show_grants") > checkCount + 2);
    assertThat(shard.getStatus().problem()).isEqualTo(reason);
  }

  final void waitUntilRebuildIsRequested(String gtid) {
    shard.waitForStatus(status ->
        status.servers().stream()
            .anyMatch(server ->
                String.valueOf(server.problem()).matches(".* " + gtid + " .*; rebuild it")));
  }

  /** Waits until the leader has logged that both replicas are compared with the primary. */
  final void waitUntilCompared() throws Exception {
    GtidSet executed = ReplicaSet.queryExecutedSet(shard.mysql.getPrimary());
    for (LocalMysql server : shard.mysql.getReplicas()) {
      try (MysqlSession session = new MysqlSession(server)) {
        String uuid = session.queryValue("SELECT @@server_uuid");
        String fileName = session.queryLogStatus().getFirst();
        FollowedShard.waitUntil(() -> {
          ServerRecord record = readRecords().getRecord(uuid);
          return record.compared().containsAll(executed)
              && record.logMark() != null
              && record.logMark().fileName().equals(fileName);
        });
      }
    }
  }

  final ServerRecords readRecords() {
    try (NettyEventLoop loop =
        NettyEventLoop.start(ClusterDirectory.open(shard.cluster), Credential.ADMIN, "test")) {
      ServerRecords records = new ServerRecords();
      new ControlClient(loop)
          .callLeader(
              0, new ControlRequest.ReadRecords(ServerRecords.KEY), ControlResponse.Records.class)
          .records()
          .forEach(logged -> records.decodeRecords(logged.value()));
      return records;
    }
  }

  /** Lets the leader poll {@code server}, which reports {@code gtid}, for another second. */
  final void assertPending(String gtid, LocalMysql server) throws SQLException {
    GtidSet expected = GtidSet.parse(gtid);
    ReplicaSet.waitUntilExecuted(server, expected);
    long minPendingMillis = shard.getStatus().pendingMillis() + 1_000;
    Predicate<SourceStatus> isSaved =
        status -> GtidSet.parse(status.savedGtids()).containsAll(expected);
    assertThat(shard.waitForStatus(isSaved.or(status -> status.pendingMillis() > minPendingMillis)))
        .matches(isSaved.negate(), gtid + " is pending");
  }

  final void purgeBinaryLogs() throws Exception {
    shard.mysql.waitForReplicas();
    for (LocalMysql server : List.of(primary, replica, otherReplica)) {
      purgeBinaryLog(server);
    }
  }

  static void purgeBinaryLog(LocalMysql server) throws Exception {
    try (MysqlSession session = new MysqlSession(server)) {
      FollowedShard.waitUntil(() -> {
        session.execute("FLUSH LOCAL BINARY LOGS");
        session.execute("PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY");
        return session.queryPurgedSet().equals(session.queryExecutedSet());
      });
    }
  }

  /** Has the effect of loading a dump of {@code dumped}, whose rows {@code statement} restores. */
  static void resetServer(LocalMysql server, GtidSet dumped, String statement) throws SQLException {
    server.execute(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL super_read_only = OFF",
        server.queryVersion().getLogResetStatement(),
        "SET sql_log_bin = 0",
        "SET GLOBAL gtid_purged = '" + dumped + "'",
        statement);
  }

  static long queryStatus(LocalMysql server, String name) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      return Long.parseLong(session.queryRows("SHOW GLOBAL STATUS LIKE ?", name).getFirst().get(1));
    }
  }
}
