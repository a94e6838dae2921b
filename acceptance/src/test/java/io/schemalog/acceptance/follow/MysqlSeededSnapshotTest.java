package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.TableOperation;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Snapshots that start under writes, DDL and a failover, followed by their streams, give the
 * primary's tables. {@code -Dbinlog.seed=N} and {@code -Dbinlog.snapshots=N} vary the run.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlSeededSnapshotTest extends FollowedShardFixture {
  private static final long SEED = Long.getLong("binlog.seed", 1);
  private static final int SNAPSHOTS_PER_PHASE = Integer.getInteger("binlog.snapshots", 6);
  private static final int WRITER_COUNT = 6;
  private static final int HOT_KEY_COUNT = 20;
  private static final List<String> TABLES = List.of("account", "tag", "visit", "item");

  private final List<Mirror> mirrors = new ArrayList<>();
  private final AtomicLong nextNumber = new AtomicLong();
  private volatile boolean isDone;

  @Test
  void snapshotAndStreamEqualThePrimary() throws Exception {
    String numbers =
        " WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 999) ";
    shard.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, a INT, b INT)",
        "INSERT account" + numbers + "SELECT n, n, -n FROM s",
        "CREATE TABLE tag (name VARCHAR(9), id INT, a INT, PRIMARY KEY (name, id))",
        "INSERT tag" + numbers + "SELECT 'x', n, 0 FROM s",
        "CREATE TABLE visit (id INT, a INT, KEY (id))",
        "INSERT visit" + numbers + "SELECT n % 100, 0 FROM s");
    shard.startCluster();
    Random random = new Random(SEED);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> writers = new ArrayList<>();
      try {
        for (int count = 0; count < WRITER_COUNT; count++) {
          Random writerRandom = new Random(random.nextLong());
          writers.add(threads.submit(() -> writeUntilDone(writerRandom)));
        }
        takeSnapshots(random);
        mirrors.add(new Mirror());
        shard.mysql.failOver();
        takeSnapshots(random);
      } finally {
        isDone = true;
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      shard.execute("INSERT item VALUES (1, 'end')");
      Map<String, List<String>> expected = queryTables();
      for (Mirror mirror : mirrors) {
        mirror.pollUntil(() -> !mirror.tables.getOrDefault("item", Map.of()).isEmpty());
        assertThat(mirror.formatTables()).as("seed %d", SEED).isEqualTo(expected);
      }
    } finally {
      mirrors.forEach(mirror -> mirror.reader.close());
    }
  }

  /** Every second snapshot has DDL while it starts. */
  private void takeSnapshots(Random random) throws Exception {
    for (int count = 0; count < SNAPSHOTS_PER_PHASE; count++) {
      Mirror mirror = new Mirror();
      mirrors.add(mirror);
      if (count % 2 == 1) {
        if (random.nextBoolean()) {
          mirror.pollUntil(() -> mirror.hasStarted);
        }
        shard.execute(createDdl(random));
      }
      mirror.pollUntil(() -> mirror.isComplete);
    }
  }

  private String createDdl(Random random) {
    String table = TABLES.get(random.nextInt(3));
    return switch (random.nextInt(5)) {
      case 0 -> "ALTER TABLE account RENAME COLUMN a TO b, RENAME COLUMN b TO a";
      case 1 ->
          "ALTER TABLE %s ADD c%d INT DEFAULT 7".formatted(table, nextNumber.incrementAndGet());
      case 2 -> "ALTER TABLE " + table + " ADD KEY (a)";
      case 3 -> "ALTER TABLE " + table + " FORCE";
      default -> "RENAME TABLE %1$s TO moved, moved TO %1$s".formatted(table);
    };
  }

  private void writeUntilDone(Random random) {
    while (!isDone) {
      try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
        session.execute("USE shop");
        for (int count = 1; !isDone; count++) {
          if (count % 100 == 0) {
            waitForReplica(session.queryExecutedSet());
          }
          boolean isTransaction = random.nextBoolean();
          session.execute(isTransaction ? "BEGIN" : createWrite(random));
          session.execute(createWrite(random));
          session.execute(random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT");
        }
      } catch (SQLException _) {
        // A deadlock or the failover; the next session uses the current primary.
        Futures.sleep(Duration.ofMillis(10));
      }
    }
  }

  /** Otherwise the writers outrun the replicas, and the lag grows without a bound. */
  private void waitForReplica(GtidSet executed) throws SQLException {
    LocalMysql survivor = shard.mysql.getPrimary().equals(replica) ? otherReplica : replica;
    survivor.execute("DO WAIT_FOR_EXECUTED_GTID_SET('" + executed + "', 5)");
  }

  /** A few keys get most writes. */
  private String createWrite(Random random) {
    int id = random.nextInt(random.nextInt(4) == 0 ? 1_100 : HOT_KEY_COUNT);
    long number = nextNumber.incrementAndGet();
    return switch (random.nextInt(9)) {
      case 0 -> "UPDATE account SET a = a + 1 WHERE id = " + id;
      case 1 -> "DELETE FROM account WHERE id = " + id;
      case 2 -> "REPLACE account (id, a, b) VALUES (%d, %d, 0)".formatted(id, number);
      case 3 -> "UPDATE IGNORE account SET id = id + 1 WHERE id = " + id;
      case 4 ->
          "UPDATE tag SET name = IF(name = BINARY 'x', 'X', 'x'), a = a + 1 WHERE name = 'x' AND id = "
              + id;
      case 5, 6 -> "INSERT visit (id, a) VALUES (%d, 0)".formatted(id);
      case 7 -> "DELETE FROM visit WHERE id = %d LIMIT 1".formatted(id);
      default -> "UPDATE visit SET a = %d WHERE id = %d LIMIT 1".formatted(number, id);
    };
  }

  private Map<String, List<String>> queryTables() throws SQLException {
    Map<String, List<String>> tables = new TreeMap<>();
    try (MysqlSession session = new MysqlSession(shard.mysql.getPrimary())) {
      for (String table : TABLES) {
        tables.put(
            table,
            session.queryRows("SELECT * FROM shop." + table).stream()
                .map(List::toString)
                .sorted()
                .toList());
      }
    }
    return tables;
  }

  /** One reader's tables, as the number of copies of each row. Every old image must be there. */
  private final class Mirror {
    private final ChangeStreamReader reader;
    private final Map<String, Map<Row, Integer>> tables = new HashMap<>();
    private boolean hasStarted;
    private boolean isComplete;

    private Mirror() throws StreamRefusedException {
      reader =
          ChangeStreamReader.open(
              shard.cluster,
              new ReaderOptions("mirror" + mirrors.size()).from(StartPoint.SNAPSHOT));
    }

    private void pollUntil(BooleanSupplier condition) throws Exception {
      while (!condition.getAsBoolean()) {
        reader.poll(Duration.ofSeconds(1)).forEach(this::applyEvent);
      }
    }

    private void applyEvent(ChangeEvent event) {
      switch (event) {
        case ChangeEvent.SnapshotStarted _ -> {
          tables.clear();
          hasStarted = true;
        }
        case ChangeEvent.SnapshotCompleted _ -> isComplete = true;
        case ChangeEvent.RowChanged row -> applyRow(row);
        case ChangeEvent.SchemaChanged change -> change.operations().forEach(this::convertTable);
        default -> {}
      }
    }

    private void applyRow(ChangeEvent.RowChanged row) {
      Map<Row, Integer> counts = tables.computeIfAbsent(row.table(), _ -> new HashMap<>());
      if (row.before() != null) {
        assertThat(counts.get(row.before()))
            .as("seed %d: copies before %s", SEED, row)
            .isPositive();
        counts.compute(row.before(), (_, count) -> count == 1 ? null : count - 1);
      }
      if (row.after() != null) {
        counts.merge(row.after(), 1, Integer::sum);
      }
    }

    private void convertTable(TableOperation operation) {
      UnaryOperator<Row> converter = operation.createRowConverter();
      Map<Row, Integer> converted = new HashMap<>();
      tables
          .get(operation.previousName())
          .forEach((row, count) -> converted.put(converter.apply(row), count));
      tables.put(operation.previousName(), converted);
    }

    private Map<String, List<String>> formatTables() {
      Map<String, List<String>> formatted = new TreeMap<>();
      tables.forEach((table, counts) ->
          formatted.put(
              table,
              counts.entrySet().stream()
                  .flatMap(entry -> Collections.nCopies(entry.getValue(), entry.getKey()).stream())
                  .map(row -> row.toMap().values().toString())
                  .sorted()
                  .toList()));
      return formatted;
    }
  }
}
