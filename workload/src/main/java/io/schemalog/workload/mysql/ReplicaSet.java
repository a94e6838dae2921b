package io.schemalog.workload.mysql;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The three {@code mysqld} processes of one shard, with the failover procedure that docs/mysql.md
 * requires of a user's tooling. One thread at a time changes its topology.
 */
public final class ReplicaSet implements AutoCloseable {
  public static final String USER = "schemalog";
  public static final String PASSWORD = "temporary";

  static final int SERVER_COUNT = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(3);

  private static final List<String> SEMI_SYNCHRONOUS_OPTIONS =
      List.of(
          "--plugin-load-add=semisync_source.so;semisync_replica.so",
          "--rpl-semi-sync-replica-enabled=ON",
          // Otherwise STOP REPLICA waits this long for a paused primary.
          "--replica-net-timeout=4",
          // After this timeout, a primary would commit without any replica.
          "--rpl-semi-sync-source-timeout=4000000000");

  private final Path directory;
  private final boolean isSemiSynchronous;
  private final List<String> serverOptions;
  private final List<LocalMysql> servers = new CopyOnWriteArrayList<>();
  private final List<LocalMysql> unlistedServers = new CopyOnWriteArrayList<>();
  private volatile int primaryIndex;
  private int startCount;
  private String program = LocalMysql.DEFAULT_PROGRAM;

  /** Starts nothing. */
  public ReplicaSet(Path directory, String... serverOptions) {
    this(directory, /* isSemiSynchronous= */ false, List.of(serverOptions));
  }

  /** A semi-synchronous primary commits once a replica has the transaction. */
  ReplicaSet(Path directory, boolean isSemiSynchronous, List<String> serverOptions) {
    this.serverOptions = serverOptions;
    this.isSemiSynchronous = isSemiSynchronous;
    this.directory = directory;
  }

  /** Makes the servers that are created from now on run the {@code mysqld} at {@code path}. */
  public void setProgram(String path) {
    program = path;
  }

  /** Starts a primary and two replicas, with an empty database and an account for tracking. */
  public void start(String database) throws IOException, InterruptedException, SQLException {
    start(database, FreePorts.reservePorts(SERVER_COUNT));
  }

  void start(String database, int firstPort)
      throws IOException, InterruptedException, SQLException {
    for (int index = 0; index < SERVER_COUNT; index++) {
      servers.add(startServer(firstPort + index));
    }
    getPrimary()
        .execute(
            "CREATE DATABASE IF NOT EXISTS `" + database + "`",
            "CREATE USER " + USER + " IDENTIFIED BY '" + PASSWORD + "'",
            "GRANT "
                + String.join(", ", ServerRequirements.GLOBAL_PRIVILEGES)
                + " ON *.* TO "
                + USER,
            "GRANT PROCESS, %s ON *.* TO %s"
                .formatted(String.join(", ", ServerRequirements.OBJECT_PRIVILEGES), USER),
            "GRANT %s ON `%s`.* TO %s"
                .formatted(
                    String.join(", ", ServerRequirements.DATABASE_PRIVILEGES), database, USER));
    for (LocalMysql replica : getReplicas()) {
      replica.replicateFrom(getPrimary());
    }
    waitForReplicas();
    if (isSemiSynchronous) {
      configurePrimary(getPrimary());
    }
  }

  /** Starts a further replica, which only {@link #close} covers, and waits until it is current. */
  public LocalMysql startUnlistedReplica() throws IOException, InterruptedException, SQLException {
    LocalMysql server = startServer(FreePorts.reservePorts(1));
    unlistedServers.add(server);
    server.replicateFrom(getPrimary());
    waitUntilExecuted(server, queryExecutedSet(getPrimary()));
    return server;
  }

  public LocalMysql getPrimary() {
    return servers.get(primaryIndex);
  }

  public List<LocalMysql> getReplicas() {
    return List.of(servers.get((primaryIndex + 1) % 3), servers.get((primaryIndex + 2) % 3));
  }

  /** Returns the servers in the order of {@link #getAddresses}. */
  public List<LocalMysql> getServers() {
    return List.copyOf(servers);
  }

  public List<Address> getAddresses() {
    return servers.stream().map(server -> new Address("127.0.0.1", server.getPort())).toList();
  }

  public void waitForReplicas() throws SQLException {
    GtidSet executed = queryExecutedSet(getPrimary());
    for (LocalMysql replica : getReplicas()) {
      waitUntilExecuted(replica, executed);
    }
  }

  /**
   * Waits until each replica has received, but not yet applied, all that the primary has by now.
   */
  public void waitUntilReceiving() throws InterruptedException, SQLException {
    GtidSet executed = queryExecutedSet(getPrimary());
    Deadline deadline = Deadline.after(CATCH_UP_TIMEOUT);
    for (LocalMysql replica : getReplicas()) {
      while (!queryExecutedSet(replica)
          .containsAll(
              executed.subtract(
                  GtidSet.parse(queryReplicaStatus(replica, "Retrieved_Gtid_Set"))))) {
        if (deadline.hasPassed()) {
          throw new SQLException(
              "mysqld on port " + replica.getPort() + " has not received " + executed);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Makes {@code replica} apply each transaction {@code seconds} after its commit. */
  public static void setDelay(LocalMysql replica, int seconds) throws SQLException {
    replica.execute(
        "STOP REPLICA SQL_THREAD",
        "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = " + seconds,
        "START REPLICA SQL_THREAD");
  }

  /**
   * Kills the primary, stops both receivers, drains both relay logs and promotes the most advanced
   * replica. Returns the former primary, for {@link #rejoin}.
   */
  public LocalMysql failOver() throws SQLException {
    LocalMysql former = getPrimary();
    former.kill();
    promoteMostAdvancedReplica();
    return former;
  }

  /**
   * Makes the primary read-only, promotes a replica that has caught up, and repoints the others.
   */
  public void switchOver() throws SQLException {
    LocalMysql former = getPrimary();
    former.execute("SET GLOBAL super_read_only = ON");
    for (LocalMysql replica : getReplicas()) {
      removeDelay(replica);
    }
    waitForReplicas();
    promoteMostAdvancedReplica();
    if (isSemiSynchronous) {
      former.execute("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
    }
    former.replicateFrom(getPrimary());
  }

  /** Does what {@link #failOver} does after the kill, without any statement on the primary. */
  public void promoteMostAdvancedReplica() throws SQLException {
    List<LocalMysql> replicas = getReplicas();
    for (LocalMysql replica : replicas) {
      // CHANGE REPLICATION SOURCE deletes the relay log once both threads are stopped.
      removeDelay(replica);
      replica.execute("STOP REPLICA IO_THREAD", "START REPLICA SQL_THREAD");
    }
    for (LocalMysql replica : replicas) {
      waitUntilExecuted(replica, GtidSet.parse(queryReplicaStatus(replica, "Retrieved_Gtid_Set")));
    }
    int best =
        queryExecutedSet(replicas.get(0)).containsAll(queryExecutedSet(replicas.get(1))) ? 0 : 1;
    promote(replicas.get(best));
    replicas.get(1 - best).replicateFrom(getPrimary());
  }

  /** Makes {@code replica} writable and the primary, whatever it lacks. */
  public void promote(LocalMysql replica) throws SQLException {
    replica.execute("STOP REPLICA", "RESET REPLICA ALL");
    configurePrimary(replica);
    primaryIndex = servers.indexOf(replica);
  }

  /**
   * Restarts {@code server} as a replica, with an empty disk if it has transactions that the
   * primary lacks.
   *
   * @return those transactions
   */
  public GtidSet rejoin(LocalMysql server) throws IOException, InterruptedException, SQLException {
    int index = servers.indexOf(server);
    server.restart();
    GtidSet lost = queryExecutedSet(server).subtract(queryExecutedSet(getPrimary()));
    if (!lost.isEmpty()) {
      server.kill();
      FileTrees.delete(getServerDirectory(server.getPort()));
      servers.set(index, startServer(server.getPort()));
    }
    servers.get(index).replicateFrom(getPrimary());
    return lost;
  }

  public static GtidSet queryExecutedSet(LocalMysql server) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      return session.queryExecutedSet();
    }
  }

  public static void waitUntilExecuted(LocalMysql server, GtidSet set) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      String sql = "SELECT WAIT_FOR_EXECUTED_GTID_SET(?, " + CATCH_UP_TIMEOUT.toSeconds() + ")";
      if (!session.queryValue(sql, set.toString()).equals("0")) {
        throw new SQLException("mysqld on port " + server.getPort() + " has not executed " + set);
      }
    }
  }

  @Override
  public void close() {
    servers.forEach(LocalMysql::close);
    unlistedServers.forEach(LocalMysql::close);
  }

  private void configurePrimary(LocalMysql server) throws SQLException {
    if (isSemiSynchronous) {
      // A restart leaves it read-only, since it may have been replaced by then.
      server.execute(
          "SET GLOBAL rpl_semi_sync_source_enabled = ON",
          "SET PERSIST_ONLY super_read_only = ON",
          "SET GLOBAL read_only = OFF");
    } else {
      server.execute("SET PERSIST super_read_only = OFF", "SET PERSIST read_only = OFF");
    }
  }

  private static void removeDelay(LocalMysql replica) throws SQLException {
    if (!queryReplicaStatus(replica, "SQL_Delay").equals("0")) {
      setDelay(replica, 0);
    }
  }

  /** Returns the empty string if {@code replica} has no source. */
  private static String queryReplicaStatus(LocalMysql replica, String column) throws SQLException {
    try (Connection connection = replica.connect();
        Statement statement = connection.createStatement()) {
      ResultSet status = statement.executeQuery("SHOW REPLICA STATUS");
      return status.next() ? status.getString(column) : "";
    }
  }

  private LocalMysql startServer(int port) throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(List.of("--relay-log-recovery=ON"));
    options.addAll(isSemiSynchronous ? SEMI_SYNCHRONOUS_OPTIONS : List.of());
    options.addAll(serverOptions);
    // A replica skips the events of its own server id, so a rebuilt server needs a new one.
    options.add("--server-id=" + ++startCount);
    return LocalMysql.start(
        program, getServerDirectory(port), port, options.toArray(String[]::new));
  }

  private Path getServerDirectory(int port) {
    return directory.resolve("mysql-" + port);
  }
}
