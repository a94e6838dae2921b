package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.acceptance.limits.RowModel.Write;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs random operations on a table that no other client writes, and checks their outcomes. */
final class ExtremeClient {
  private static final String METADATA_QUERY = "metadata query";
  private static final int TABLE_FULL = 1114;
  private static final int OUTCOME_UNKNOWN = 9005;
  private static final int MAX_IDLE_READER_COUNT = 3;
  private static final int MAX_ROW_COUNT = 400_000;
  private static final int PAGE_ROW_COUNT = 2000;

  private final TestCluster cluster;
  private final String table;
  private final Random random;
  private final Map<String, Integer> outcomeCounts;
  private final RowModel model = new RowModel();
  private final ExtremeStatements statements;
  private final ExtremeReads reads;
  private final Connection connection;

  /** Open read transactions and stalled snapshot readers, which pin old rows. */
  private final Queue<AutoCloseable> idleReaders = new ConcurrentLinkedQueue<>();

  private volatile String lastSql = "";

  ExtremeClient(TestCluster cluster, String table, long seed, Map<String, Integer> outcomeCounts)
      throws SQLException {
    this.cluster = cluster;
    this.table = table;
    this.random = new Random(seed);
    this.outcomeCounts = outcomeCounts;
    this.statements = new ExtremeStatements(random, table, model);
    this.reads = new ExtremeReads(cluster, table, random, statements);
    this.connection = connect();
    cluster.execute("orders", statements.generateCreateTable());
  }

  String getLastSql() {
    return lastSql;
  }

  void runOperation() throws Exception {
    int choice = random.nextInt(112);
    if (choice >= 108) {
      sendReads(METADATA_QUERY, reads::sendMetadataQuery);
    } else if (choice >= 105) {
      sendReads("prepared statements", reads::sendPreparedStatements);
    } else if (choice >= 100) {
      sendReads("lookups", reads::sendLookups);
    } else if (choice < 38) {
      runWrite(statements.generateWrite());
    } else if (choice < 46) {
      runTransaction();
    } else if (choice < 72) {
      execute(connection, statements.generateRead());
    } else if (choice < 76) {
      runConcurrentReads();
    } else if (choice < 88) {
      changeSchema();
    } else if (choice < 95) {
      addIdleReader(random.nextBoolean() ? openReadTransaction() : openSnapshotReader());
    } else {
      checkRows();
      if (choice > 97 || model.getRowCount() > MAX_ROW_COUNT) {
        runWrite(statements.generateTruncate());
      }
    }
  }

  /** Compares the table with the acknowledged writes. */
  void checkRows() {
    TreeMap<Long, Long> actual = new TreeMap<>();
    TestCluster.waitUntil("all rows of " + table + " are read", () -> readRemainingRows(actual));
    model.checkRows(table, actual);
    outcomeCounts.merge("rows checked", actual.size(), Integer::sum);
  }

  void closeIdleReaders() throws Exception {
    for (AutoCloseable reader; (reader = idleReaders.poll()) != null; ) {
      reader.close();
    }
  }

  private void sendReads(String description, ExtremeReads.Sender sender) {
    lastSql = description;
    try {
      sender.send();
      outcomeCounts.merge(description, 1, Integer::sum);
    } catch (SQLException error) {
      checkError(description, error);
    }
  }

  private boolean readRemainingRows(NavigableMap<Long, Long> rows) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      int previousCount;
      do {
        previousCount = rows.size();
        ResultSet page =
            statement.executeQuery(
                "SELECT id, revision FROM %s WHERE id > %d ORDER BY id LIMIT %d"
                    .formatted(table, rows.isEmpty() ? 0 : rows.lastKey(), PAGE_ROW_COUNT));
        while (page.next()) {
          rows.put(page.getLong(1), page.getLong(2));
        }
      } while (rows.size() > previousCount);
      return true;
    } catch (SQLException error) {
      if (!isRetryable(error)) {
        throw error;
      }
      return false;
    }
  }

  private void runWrite(Write write) {
    SQLException error = execute(connection, write.sql());
    if (error != null && write.kind() == RowModel.Kind.DELETE) {
      assertThat(error.getErrorCode()).as(lastSql + ": " + error).isNotEqualTo(TABLE_FULL);
    }
    recordOutcome(List.of(write), error);
  }

  private void runTransaction() {
    List<Write> writes = new ArrayList<>();
    execute(connection, "BEGIN");
    for (int remaining = statements.generateSize(12); remaining > 0; remaining--) {
      Write write = random.nextInt(4) == 0 ? null : statements.generateWrite();
      SQLException error =
          execute(connection, write == null ? statements.generateRead() : write.sql());
      if (error != null && isRetryable(error)) {
        execute(connection, "ROLLBACK");
        return;
      } else if (error == null && write != null) {
        writes.add(write);
      }
    }
    if (random.nextInt(5) == 0) {
      execute(connection, "ROLLBACK");
    } else {
      recordOutcome(writes, execute(connection, "COMMIT"));
    }
  }

  private void recordOutcome(List<Write> writes, @Nullable SQLException error) {
    if (error == null) {
      writes.forEach(model::applyWrite);
    } else if (error.getErrorCode() == OUTCOME_UNKNOWN) {
      writes.forEach(model::markUncertain);
    }
  }

  private void runConcurrentReads() throws Exception {
    String sql = statements.generateRead();
    Callable<@Nullable SQLException> read =
        () -> {
          try (Connection reader = connect()) {
            return execute(reader, sql);
          }
        };
    // The statements' text is copied for each connection, in this process too.
    int count = statements.generateSize(sql.length() < 100_000 ? 64 : 8);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<?> result : executor.invokeAll(Collections.nCopies(count, read))) {
        result.get();
      }
    }
  }

  private void changeSchema() throws SQLException {
    String definition;
    try {
      definition = TestCluster.queryRows(connection, "SHOW CREATE TABLE " + table).getFirst();
    } catch (SQLException error) {
      checkError("SHOW CREATE TABLE", error);
      return;
    }
    execute(connection, statements.generateSchemaChange(definition));
  }

  private AutoCloseable openReadTransaction() throws SQLException {
    Connection reader = connect();
    execute(reader, "BEGIN");
    execute(reader, "SELECT id FROM " + table + " LIMIT 1");
    return reader;
  }

  private AutoCloseable openSnapshotReader() throws StreamRefusedException, InterruptedException {
    ChangeStreamReader reader =
        ChangeStreamReader.open(
            cluster.getDirectory().path(),
            new ReaderOptions(table).from(StartPoint.SNAPSHOT).bufferBytes(1 << 20));
    try {
      var _ = reader.poll(Duration.ofMillis(100));
    } catch (StreamRefusedException _) {
      outcomeCounts.merge("stream refused", 1, Integer::sum);
    }
    return reader;
  }

  private void addIdleReader(AutoCloseable reader) throws Exception {
    idleReaders.add(reader);
    if (idleReaders.size() > MAX_IDLE_READER_COUNT) {
      idleReaders.remove().close();
    }
  }

  /** Returns the statement's error, which must be documented, or null if it succeeded. */
  private @Nullable SQLException execute(Connection target, String sql) {
    String summary = "%.150s (%d characters)".formatted(sql, sql.length());
    lastSql = summary;
    try (Statement statement = target.createStatement()) {
      statement.execute(sql);
      outcomeCounts.merge(sql.split(" ", 2)[0], 1, Integer::sum);
      return null;
    } catch (SQLException error) {
      checkError(summary, error);
      return error;
    }
  }

  private void checkError(String sql, SQLException error) {
    // docs/information-schema.md gives this error for a query beyond its limits.
    boolean exceedsMetadataLimit = error.getErrorCode() == 1235 && sql.equals(METADATA_QUERY);
    if (!DocumentedErrors.contains(error) && !exceedsMetadataLimit) {
      throw new AssertionError("undocumented error " + error.getErrorCode() + " for " + sql, error);
    }
    outcomeCounts.merge("error " + error.getErrorCode(), 1, Integer::sum);
  }

  private Connection connect() throws SQLException {
    return cluster.connect("orders", "socketTimeout=300000");
  }

  private static boolean isRetryable(SQLException error) {
    return "40001".equals(error.getSQLState());
  }
}
