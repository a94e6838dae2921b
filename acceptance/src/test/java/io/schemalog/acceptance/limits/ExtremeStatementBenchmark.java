package io.schemalog.acceptance.limits;

import static io.schemalog.acceptance.limits.ExtremeStatements.repeatTerm;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;

/** Valid statements that could stop a shard. Run it with benchmarks/extreme-statements.sh. */
final class ExtremeStatementBenchmark {
  private enum Scenario {
    REKEY_AFTER_LARGE_DEFAULT("1GB"),
    CHECKPOINT_AFTER_LARGE_DEFAULT("1GB"),
    GROWING_UPDATES("128MB"),
    INDEXES_ON_FULL_HEAP("128MB"),
    CONCURRENT_LARGE_RESULTS("1GB"),
    REPEATED_LARGE_VALUE("1GB"),
    IDLE_SNAPSHOTS("256MB"),
    WORST_CASE_LIKE("1GB"),
    MANY_VERSIONS("1GB"),
    MANY_TYPE_CHANGES("1GB"),
    LARGE_REQUESTS("1GB"),
    LARGE_TRANSACTIONS("1GB");

    private final String serverHeap;

    Scenario(String serverHeap) {
      this.serverHeap = serverHeap;
    }
  }

  private final ScenarioRun run;

  private ExtremeStatementBenchmark(ScenarioRun run) {
    this.run = run;
  }

  /** Runs the named scenarios, or all, and exits with status 1 if a step fails. */
  public static void main(String[] arguments) throws Exception {
    boolean failed = false;
    for (Scenario scenario : Scenario.values()) {
      String name = scenario.name().toLowerCase(Locale.ROOT);
      if (arguments.length == 0 || List.of(arguments).contains(name)) {
        System.out.println(name + ", server_heap=" + scenario.serverHeap);
        try (ScenarioRun run = new ScenarioRun(scenario.serverHeap)) {
          new ExtremeStatementBenchmark(run).runScenario(scenario);
          failed |= !run.getFailures().isEmpty();
        } catch (SQLException | AssertionError e) {
          System.out.println("FAIL  " + e);
          failed = true;
        }
      }
    }
    System.exit(failed ? 1 : 0);
  }

  private void runScenario(Scenario scenario) throws Exception {
    switch (scenario) {
      case REKEY_AFTER_LARGE_DEFAULT -> {
        run.createItems(300_000, 10);
        addLargeDefault(4000);
        run.measureStatement(
            "change the primary key", "ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)");
        run.measureRestart(300_000);
      }
      case CHECKPOINT_AFTER_LARGE_DEFAULT -> {
        run.createItems(1_000_000, 10);
        addLargeDefault(1100);
        run.measureStep(
            "write 400 MB of log",
            () ->
                repeatStatement(
                    2000,
                    n -> "UPDATE item SET body = '" + n + "b".repeat(100_000) + "' WHERE id = 1"));
        run.measureRestart(1_000_000);
      }
      case GROWING_UPDATES -> {
        run.createItems(100_000, 10);
        run.measureStep(
            "grow every row to 4 KB",
            () -> updateAllRows(100_000, "body = '" + "b".repeat(4000) + "'"));
        run.measureStep("shrink every row", () -> updateAllRows(100_000, "body = NULL"));
        addLargeDefault(4000);
        run.measureStep("rewrite every row", () -> updateAllRows(100_000, "n = 1"));
        run.measureRestart(100_000);
      }
      case INDEXES_ON_FULL_HEAP -> {
        run.createItems(160_000, 250);
        run.measureStep(
            "roll out two indexes",
            () -> {
              run.getCluster()
                  .execute(
                      "orders", "ALTER TABLE item ADD INDEX (body(250)), ADD INDEX (n, body(250))");
              return "ok";
            });
      }
      case CONCURRENT_LARGE_RESULTS -> {
        run.createItems(30_000, 1000);
        run.measureStep("64 clients read 30 MB each", this::readConcurrently);
      }
      case REPEATED_LARGE_VALUE -> {
        run.createItems(1, 15_000_000);
        run.measureStatement(
            "MAX of a 15 MB value, 100 times",
            "SELECT " + repeatTerm(100, ",", _ -> "MAX(body)") + " FROM item");
        run.measureStatement(
            "200 sort keys of 15 MB",
            "SELECT id FROM item ORDER BY "
                + repeatTerm(200, ",", n -> "CONCAT(body, '" + n + "')"));
      }
      case IDLE_SNAPSHOTS -> {
        run.createItems(70_000, 1000);
        run.measureStep(
            "updates beside 3 open read transactions",
            () -> updateBeside(this::openReadTransaction));
        run.measureStep(
            "updates beside 3 stalled snapshot readers",
            () -> updateBeside(this::openSnapshotReader));
      }
      case WORST_CASE_LIKE -> {
        run.createItems(256, 60_000);
        run.measureStatement(
            "1,000-character pattern, 256 rows of 60 KB",
            "SELECT COUNT(*) FROM item WHERE body LIKE '%" + "a".repeat(998) + "b'");
      }
      case MANY_VERSIONS ->
          writeVersions(
              10_000, 1000, 10_000, n -> n % 2 == 0 ? "ADD added INT DEFAULT 1" : "DROP added");
      case MANY_TYPE_CHANGES ->
          // A change of type validates every row, so their number is kept constant.
          writeVersions(1000, 250, 250, n -> "MODIFY n " + (n % 2 == 0 ? "VARCHAR(20)" : "INT"));
      case LARGE_REQUESTS -> {
        run.createItems(100_000, 10);
        run.measureStatement(
            "insert a 16 MB value",
            "INSERT INTO item VALUES (-1, 0, '" + "a".repeat(16_000_000) + "')");
        run.measureStatement("read it", "SELECT body FROM item WHERE id = -1");
        run.measureStatement(
            "IN with 99,000 keys",
            "SELECT n FROM item WHERE id IN (" + repeatTerm(99_000, ",", Integer::toString) + ")");
      }
      case LARGE_TRANSACTIONS -> {
        run.execute("CREATE TABLE item (id INT PRIMARY KEY, n INT, UNIQUE (n))");
        run.measureStatement(
            "insert 200,000 rows",
            "INSERT INTO item VALUES " + repeatTerm(200_000, ",", n -> "(" + n + "," + n + ")"));
        run.execute("BEGIN");
        run.measureStatement("update them in a transaction", "UPDATE item SET n = -1 - n");
        run.measureStatement("commit", "COMMIT");
        run.measureStatement("delete them", "DELETE FROM item");
      }
    }
  }

  private void addLargeDefault(int length) throws Exception {
    run.measureStatement(
        "add a default of " + length + " characters",
        "ALTER TABLE item ADD added VARCHAR(" + length + ") DEFAULT '" + "d".repeat(length) + "'");
  }

  private String repeatStatement(int count, IntFunction<String> statement) throws SQLException {
    for (int index = 0; index < count; index++) {
      run.execute(statement.apply(index));
    }
    return "ok";
  }

  private String updateAllRows(int rowCount, String assignment) throws SQLException {
    return repeatStatement(
        rowCount / 100,
        n ->
            "UPDATE item SET "
                + assignment
                + " WHERE id BETWEEN "
                + 100 * n
                + " AND "
                + (100 * n + 99));
  }

  private String readConcurrently() throws InterruptedException {
    Callable<String> read =
        () -> {
          try {
            run.getCluster().execute("orders", "SELECT * FROM item");
            return "ok";
          } catch (SQLException error) {
            return Integer.toString(error.getErrorCode());
          }
        };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      return executor.invokeAll(Collections.nCopies(64, read)).stream()
          .collect(groupingBy(Future::resultNow, TreeMap::new, counting()))
          .toString();
    }
  }

  /** Rewrites the table after opening each reader, so that each pins other rows. */
  private String updateBeside(Callable<AutoCloseable> readerFactory) throws Exception {
    List<AutoCloseable> readers = new ArrayList<>();
    try {
      for (int index = 0; index < 3; index++) {
        readers.add(readerFactory.call());
        updateAllRows(70_000, "n = n + 1");
      }
      return "ok";
    } finally {
      for (AutoCloseable reader : readers) {
        reader.close();
      }
    }
  }

  private AutoCloseable openReadTransaction() throws SQLException {
    Connection connection = run.getCluster().connect("orders");
    connection.setAutoCommit(false);
    var _ = TestCluster.queryRows(connection, "SELECT n FROM item WHERE id = 1");
    return connection;
  }

  private AutoCloseable openSnapshotReader() throws Exception {
    ChangeStreamReader reader =
        ChangeStreamReader.open(
            run.getCluster().getDirectory().path(),
            new ReaderOptions("stalled").from(StartPoint.SNAPSHOT).bufferBytes(1 << 20));
    var _ = reader.poll(Duration.ofSeconds(1));
    return reader;
  }

  /** Writes one row under each version, and restarts after the first step and after the last. */
  private void writeVersions(
      int versionCount, int stepSize, int maxRowCount, IntFunction<String> clause)
      throws Exception {
    run.createItems(0, 1);
    for (int done = 0; done < versionCount; done += stepSize) {
      int first = done;
      run.measureStep(
          "versions " + (first + 1) + " to " + (first + stepSize),
          () -> {
            for (int version = first; version < first + stepSize; version++) {
              run.execute(
                  "ALTER TABLE item " + clause.apply(version),
                  "INSERT INTO item (id, n) VALUES (" + version + ", " + version + ")",
                  "DELETE FROM item WHERE id = " + (version - maxRowCount));
            }
            return "ok";
          });
      if (first == 0 || first + stepSize == versionCount) {
        run.measureRestart(Math.min(first + stepSize, maxRowCount));
      }
    }
  }
}
