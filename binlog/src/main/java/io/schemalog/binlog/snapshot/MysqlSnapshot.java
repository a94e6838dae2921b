package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that some tables of one MySQL server had at a known GTID set. Every method but {@link
 * #close} blocks, and is confined to one thread at a time.
 */
public final class MysqlSnapshot implements AutoCloseable {
  private static final int LOCK_TIMEOUT_SECONDS = 2;
  private static final int FETCH_ROW_COUNT = 64;

  /** Tables without transactions are copied to memory under the lock, up to this much in all. */
  private static final long MAX_COPIED_BYTES = 32 << 20;

  /** Tables are locked against DDL in groups of this many, while their rows are read. */
  private static final int GROUP_SIZE = 50;

  /** Checks that tables which are locked against DDL still have the expected definitions. */
  @FunctionalInterface
  public interface DefinitionCheck {
    /** {@code executed} includes all DDL that the server has executed on {@code tables}. */
    void checkTables(List<String> tables, GtidSet executed) throws SQLException;
  }

  private final MysqlSession session;
  private final DefinitionCheck check;
  private List<String> lockedTables = List.of();
  private final String database;
  private final NavigableMap<String, TableDefinition> tables;
  private final Map<String, List<byte[]>> copiedRows = new HashMap<>();
  private GtidSet executed = GtidSet.EMPTY;

  private MysqlSnapshot(
      MysqlSession session,
      String database,
      Map<String, TableDefinition> tables,
      DefinitionCheck check) {
    this.session = session;
    this.check = check;
    this.database = database;
    this.tables = new TreeMap<>(tables);
  }

  /**
   * Opens a read view while a second connection has a read lock on {@code tables}, so that no
   * transaction on them is between its commit and {@code gtid_executed}. A disconnect releases it.
   *
   * @param tables the expected definitions, which the caller compares with those at {@link
   *     #executed}
   */
  public static MysqlSnapshot open(
      MysqlConnector connector,
      String database,
      Map<String, TableDefinition> tables,
      DefinitionCheck check)
      throws SQLException {
    MysqlSnapshot snapshot =
        new MysqlSnapshot(new MysqlSession(connector), database, tables, check);
    try (MysqlSession lockSession = new MysqlSession(connector)) {
      snapshot.startTransaction(lockSession);
      return snapshot;
    } catch (SQLException | RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  /** Returns a set that has exactly those transactions on the tables that the rows include. */
  public GtidSet executed() {
    return executed;
  }

  /**
   * Returns the rows of one of the tables, in the row codec. Tables are read whole, in name order.
   * Failures are {@link UncheckedIOException}s; MySQL refuses a table that DDL has rebuilt.
   */
  public Iterator<byte[]> scanRows(String table) {
    if (!lockedTables.contains(table)) {
      try {
        lockTables(tables.tailMap(table).keySet().stream().limit(GROUP_SIZE).toList());
      } catch (SQLException failure) {
        throw wrapFailure(table, failure);
      }
    }
    List<byte[]> copied = copiedRows.remove(table);
    return copied != null ? copied.iterator() : new RowIterator(session, table);
  }

  /** Thread-safe, and does not wait for the rest of a result. */
  @Override
  public void close() {
    session.abort();
  }

  private void startTransaction(MysqlSession lockSession) throws SQLException {
    // A reader that stops reading must not make MySQL end the transaction.
    session.execute("SET net_write_timeout = 3600, wait_timeout = 3600, lock_wait_timeout = 60");
    List<String> untransactional = new ArrayList<>();
    for (List<String> row :
        lockSession.queryRows(
            "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND engine <> 'InnoDB'",
            database)) {
      if (tables.containsKey(row.getFirst())) {
        untransactional.add(row.getFirst());
      }
    }
    if (!tables.isEmpty()) {
      lockSession.execute(
          "SET lock_wait_timeout = "
              + LOCK_TIMEOUT_SECONDS
              + ", wait_timeout = 5, net_write_timeout = 5");
      lockSession.execute(
          tables.keySet().stream()
              .map(table -> qualify(table) + " READ")
              .collect(joining(",", "LOCK TABLES ", "")));
    }
    session.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
    session.execute("SAVEPOINT unlocked");
    executed = lockSession.queryExecutedSet();
    long copiedBytes = 0;
    for (String table : untransactional) {
      List<byte[]> rows = new ArrayList<>();
      for (Iterator<byte[]> scan = new RowIterator(lockSession, table); scan.hasNext(); ) {
        rows.add(scan.next());
        copiedBytes += rows.getLast().length + 32;
        if (copiedBytes > MAX_COPIED_BYTES) {
          lockSession.abort();
          throw new SQLException(
              "table `%s` is not in InnoDB, and a snapshot can have only %d bytes of such tables"
                  .formatted(table, MAX_COPIED_BYTES));
        }
      }
      copiedRows.put(table, rows);
    }
    lockSession.execute("UNLOCK TABLES");
  }

  /** Releases the metadata locks of the tables that have been read, and takes those of others. */
  private void lockTables(List<String> group) throws SQLException {
    session.execute("ROLLBACK TO SAVEPOINT unlocked");
    session.execute(
        group.stream()
            .map(table -> "(SELECT 1 FROM " + qualify(table) + " LIMIT 0)")
            .collect(joining(" UNION ALL ")));
    check.checkTables(group, session.queryExecutedSet());
    lockedTables = group;
  }

  private static UncheckedIOException wrapFailure(String table, SQLException failure) {
    return new UncheckedIOException(
        new IOException("cannot read table `" + table + "`: " + failure.getMessage(), failure));
  }

  private String qualify(String table) {
    return quoteIdentifier(database) + "." + quoteIdentifier(table);
  }

  private final class RowIterator implements Iterator<byte[]> {
    private final String table;
    private final SelectedRowEncoder encoder;
    private final ResultSet result;
    private byte @Nullable [] next;

    private RowIterator(MysqlSession source, String table) {
      this.table = table;
      this.encoder = new SelectedRowEncoder(requireNonNull(tables.get(table)));
      try {
        Statement statement = source.getConnection().createStatement();
        statement.setEscapeProcessing(false);
        statement.setFetchSize(FETCH_ROW_COUNT);
        statement.closeOnCompletion();
        result =
            statement.executeQuery(
                "SELECT " + encoder.formatSelectList() + " FROM " + qualify(table));
      } catch (SQLException failure) {
        throw wrapFailure(table, failure);
      }
      advance();
    }

    @Override
    public boolean hasNext() {
      return next != null;
    }

    @Override
    public byte[] next() {
      byte[] row = next;
      if (row == null) {
        throw new NoSuchElementException();
      }
      advance();
      return row;
    }

    private void advance() {
      try {
        next = result.next() ? encoder.encodeRow(result) : null;
        if (next == null) {
          result.close();
        }
      } catch (SQLException failure) {
        throw wrapFailure(table, failure);
      }
    }
  }
}
