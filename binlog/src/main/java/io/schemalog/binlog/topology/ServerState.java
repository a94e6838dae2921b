package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one MySQL server reports.
 *
 * @param isReceiving whether its replication receiver runs, connected or not
 * @param sourceUuid the server to which the receiver is connected, or null if it is not
 * @param replicationError the last error of its receiver or applier, or null if it has none
 * @param isRefusedBySource whether its source has refused its GTID set, so that the two may use one
 *     GTID for different transactions
 * @param lagSeconds the larger of its lag and its delay, or -1 if it does not replicate
 */
public record ServerState(
    String uuid,
    GtidSet executed,
    boolean isWritable,
    boolean isReceiving,
    @Nullable String sourceUuid,
    @Nullable String replicationError,
    boolean isRefusedBySource,
    long lagSeconds) {
  /** {@code ER_SERVER_SOURCE_FATAL_ERROR_READING_BINLOG}. */
  private static final int SOURCE_FATAL_ERROR = 13114;

  public static ServerState query(MysqlSession session) throws SQLException {
    boolean isReceiving = false;
    boolean isRefused = false;
    String sourceUuid = null;
    String error = null;
    long lagSeconds = -1;
    try (Statement statement = session.getConnection().createStatement()) {
      ResultSet channel = statement.executeQuery("SHOW REPLICA STATUS");
      while (channel.next()) {
        String receiver = channel.getString("Replica_IO_Running");
        isReceiving |= !"No".equals(receiver);
        isRefused |= channel.getInt("Last_IO_Errno") == SOURCE_FATAL_ERROR;
        sourceUuid = "Yes".equals(receiver) ? channel.getString("Source_UUID") : sourceUuid;
        if (channel.getString("Seconds_Behind_Source") != null) {
          lagSeconds =
              Math.max(channel.getLong("Seconds_Behind_Source"), channel.getLong("SQL_Delay"));
        }
        for (String column : List.of("Last_IO_Error", "Last_SQL_Error")) {
          error = channel.getString(column).isEmpty() ? error : channel.getString(column);
        }
      }
    }
    List<String> values =
        session.queryRows("SELECT @@server_uuid, @@GLOBAL.gtid_executed, @@read_only").getFirst();
    return new ServerState(
        values.get(0),
        GtidSet.parse(values.get(1)),
        values.get(2).equals("0"),
        isReceiving,
        sourceUuid,
        error,
        isRefused,
        lagSeconds);
  }

  /** Returns whether applications can write to the server, and it replicates from no other. */
  public boolean actsAsPrimary() {
    return isWritable && !isReceiving;
  }

  /** Returns the executed transactions that originated on this server. */
  GtidSet getOwnTransactions() {
    // The keys with this prefix are the UUID and its tagged variants.
    return new GtidSet(executed.intervals().subMap(uuid, uuid + Character.MAX_VALUE));
  }

  ServerState withExecuted(GtidSet newExecuted) {
    return new ServerState(
        uuid,
        newExecuted,
        isWritable,
        isReceiving,
        sourceUuid,
        replicationError,
        isRefusedBySource,
        lagSeconds);
  }
}
