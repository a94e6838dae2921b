package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.mysqlquery.topology.ReplicationGraph;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one MySQL server reports.
 *
 * @param clockMillis its wall clock
 * @param isReceiving whether its replication receiver runs, connected or not
 * @param isApplying whether its replication applier runs
 * @param sources the servers to which its receivers are connected
 * @param replicationError the last error of its receiver or applier, or null if it has none
 * @param isRefusedBySource whether its source has refused its GTID set, so that the two may use one
 *     GTID for different transactions
 * @param lagSeconds the larger of its lag and its delay, or -1 if it does not replicate
 * @param replicaProblems the settings and filters with which it may lack an executed transaction
 */
public record ServerState(
    String uuid,
    long clockMillis,
    GtidSet executed,
    GtidSet purged,
    boolean isWritable,
    boolean isReceiving,
    boolean isApplying,
    List<Peer> sources,
    @Nullable String replicationError,
    boolean isRefusedBySource,
    long lagSeconds,
    List<String> replicaProblems) {
  /** A source or a replica, as a server spells it. {@code host} can be empty or invalid. */
  public record Peer(String uuid, String host, int port) {}

  /** {@code ER_SERVER_SOURCE_FATAL_ERROR_READING_BINLOG}. */
  private static final int SOURCE_FATAL_ERROR = 13114;

  private static final List<String> VARIABLES =
      Stream.concat(
              Stream.of("server_uuid", "gtid_executed", "gtid_purged", "read_only"),
              ServerRequirements.REPLICA_SETTING_NAMES.stream())
          .toList();

  /** Reads the executed set first, so that nothing else is older than its transactions. */
  public static ServerState query(MysqlSession session) throws SQLException {
    List<String> row =
        session
            .queryRows(
                "SELECT @@GLOBAL."
                    + String.join(", @@GLOBAL.", VARIABLES)
                    + ", UNIX_TIMESTAMP(NOW(3)) * 1000 DIV 1")
            .getFirst();
    Map<String, String> values = new HashMap<>();
    VARIABLES.forEach(name -> values.put(name, row.get(VARIABLES.indexOf(name))));
    List<String> problems = new ArrayList<>();
    ServerRequirements.addReplicaSettings(values, problems);
    boolean isApplying = false;
    boolean isReceiving = false;
    boolean isRefused = false;
    List<Peer> sources = new ArrayList<>();
    String error = null;
    long lagSeconds = -1;
    try (Statement statement = session.getConnection().createStatement()) {
      ResultSet channel = statement.executeQuery("SHOW REPLICA STATUS");
      while (channel.next()) {
        String receiver = channel.getString("Replica_IO_Running");
        isReceiving |= !"No".equals(receiver);
        isApplying |= "Yes".equals(channel.getString("Replica_SQL_Running"));
        ServerRequirements.addChannelFilters(channel, problems);
        isRefused |= channel.getInt("Last_IO_Errno") == SOURCE_FATAL_ERROR;
        if ("Yes".equals(receiver)) {
          sources.add(
              new Peer(
                  channel.getString("Source_UUID"),
                  channel.getString("Source_Host"),
                  channel.getInt("Source_Port")));
        }
        if (channel.getString("Seconds_Behind_Source") != null) {
          lagSeconds =
              Math.max(channel.getLong("Seconds_Behind_Source"), channel.getLong("SQL_Delay"));
        }
        for (String column : List.of("Last_IO_Error", "Last_SQL_Error")) {
          error = channel.getString(column).isEmpty() ? error : channel.getString(column);
        }
      }
    }
    return new ServerState(
        row.get(0),
        Long.parseLong(row.getLast()),
        GtidSet.parse(row.get(1)),
        GtidSet.parse(row.get(2)),
        row.get(3).equals("0"),
        isReceiving,
        isApplying,
        List.copyOf(sources),
        error,
        isRefused,
        lagSeconds,
        problems);
  }

  public List<String> listSourceUuids() {
    return sources.stream().map(Peer::uuid).toList();
  }

  public boolean receivesFrom(String sourceUuid) {
    return sources.stream().anyMatch(source -> source.uuid.equals(sourceUuid));
  }

  public ReplicationGraph.Node toNode(boolean isListed) {
    return new ReplicationGraph.Node(uuid, isListed, isWritable, listSourceUuids());
  }

  /** Returns whether this server, as a replica, applies whole transactions and syncs them. */
  public boolean isUsableReplica() {
    return !isRefusedBySource && replicaProblems.isEmpty();
  }

  /**
   * Returns the transactions whose changes a usable replica has. While no applier runs, it may be
   * loading a dump, which sets {@code gtid_purged} before its first table.
   */
  GtidSet getDurableSet() {
    return isApplying ? executed : executed.subtract(purged);
  }

  /** Returns whether applications can write to the server, and it replicates from no other. */
  public boolean actsAsPrimary() {
    return isWritable && !isReceiving;
  }

  /** Returns the executed transactions that originated on this server. */
  public GtidSet getOwnTransactions() {
    return executed.selectOrigin(uuid);
  }
}
