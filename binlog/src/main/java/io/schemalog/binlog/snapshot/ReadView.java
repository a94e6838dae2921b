package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MultiStatementOption;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.TableDefinition;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An InnoDB read view, which takes no lock. Every method but {@link #close} blocks, and is confined
 * to one thread at a time.
 */
public final class ReadView implements AutoCloseable {
  /** Releases the metadata lock of the preceding statements, and keeps the view. */
  static final String RELEASE_LOCK_SQL = "ROLLBACK TO SAVEPOINT unlocked";

  private static final int EXECUTION_TIMEOUT_SECONDS = 5;

  /** The view has every transaction of {@code lower}, and none outside {@code upper}. */
  public record Bounds(GtidSet lower, GtidSet upper) {}

  private final MysqlConnector connector;
  private final String database;
  private final MysqlSession session;
  private volatile @Nullable DdlProbe probe;
  private volatile boolean isClosed;

  /** Connects. No view is open before {@link #start}. */
  public ReadView(MysqlConnector connector, String database) throws SQLException {
    this.connector = connector;
    this.database = database;
    session = new MysqlSession(connector);
    try {
      MultiStatementOption.enableOption(session);
      // A reader that stops reading must not make MySQL end the transaction.
      session.execute("SET wait_timeout = 3600, lock_wait_timeout = 10");
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
  }

  /** Opens a view that includes {@code required}, in place of any earlier one. */
  public Bounds start(GtidSet required) throws SQLException {
    session.execute("ROLLBACK");
    // A semi-synchronous transaction can be saved before the primary has committed it.
    if (!session
        .queryValue(
            "SELECT WAIT_FOR_EXECUTED_GTID_SET(?, " + EXECUTION_TIMEOUT_SECONDS + ")",
            required.toString())
        .equals("0")) {
      throw new SQLException("the primary has not committed all saved transactions");
    }
    GtidSet lower = session.queryExecutedSet();
    session.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY; SAVEPOINT unlocked");
    // InnoDB commits a transaction while its GTID is owned, before it is in gtid_executed.
    return new Bounds(lower, session.queryExecutedAndOwnedSet());
  }

  /** The previous scan must be complete. */
  public TableScan scanTable(
      String table, TableDefinition definition, SnapshotLimits.Allocation allocation) {
    return new TableScan(this, table, definition, allocation);
  }

  /** Does not wait for the rest of a result. */
  @Override
  public void close() {
    isClosed = true;
    session.abort();
    DdlProbe current = probe;
    if (current != null) {
      current.close();
    }
  }

  String quoteTable(String table) {
    return quoteIdentifier(database) + "." + quoteIdentifier(table);
  }

  /** Sends {@code statements} in one packet. Their rows are fetched one at a time, on demand. */
  Statement executeStatements(List<String> statements) throws SQLException {
    Statement statement = session.getConnection().createStatement();
    statement.setEscapeProcessing(false);
    statement.setFetchSize(1);
    statement.execute(String.join("; ", statements));
    return statement;
  }

  /**
   * Throws if a partition that {@code table} has in the view has been rebuilt or replaced. A scan
   * of an index over several partitions omits the rows of the new partition without an error.
   */
  void checkPartitions(String table) throws SQLException {
    List<List<String>> partitions =
        session.queryRows(
            "SELECT IFNULL(subpartition_name, partition_name) FROM information_schema.partitions WHERE table_schema = ? AND table_name = ? AND partition_name IS NOT NULL; "
                + RELEASE_LOCK_SQL,
            database,
            table);
    for (List<String> partition : partitions) {
      session.execute(
          "SELECT 1 FROM %s PARTITION (%s) USE INDEX () LIMIT 1; %s"
              .formatted(
                  quoteTable(table), quoteIdentifier(partition.getFirst()), RELEASE_LOCK_SQL));
    }
  }

  /** Starts the probe on first use, since it takes two more connections. */
  DdlProbe getProbe() throws SQLException {
    DdlProbe current = probe;
    if (current == null) {
      current = new DdlProbe(session, connector, this::close);
      probe = current;
      if (isClosed) {
        current.close();
      }
    }
    return current;
  }
}
