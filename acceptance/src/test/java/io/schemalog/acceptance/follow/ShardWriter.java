package io.schemalog.acceptance.follow;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.mysql.ReplicaSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * An application and its migrations on one MySQL shard. Every value starts with its column's name,
 * so a mislabelled one is evident, and every DDL statement names the columns that result from it.
 */
final class ShardWriter implements AutoCloseable {
  static final String TABLE = ClusterDirectory.DATABASE + ".item";
  static final String COLUMNS_MARKER = " -- columns ";

  private static final int THREAD_COUNT = 3;
  private static final int KEY_COUNT = 1_000;
  private static final int MAX_COLUMN_COUNT = 8;

  /** One transaction in this many changes every row, and needs several log entries. */
  private static final int LARGE_TRANSACTION_INTERVAL = 3_000;

  private static final Duration PAUSE = Duration.ofMillis(10);

  private final ReplicaSet mysql;
  private final AtomicLong sequence = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private volatile List<String> columns = List.of("id", "note");
  private volatile boolean closed;

  /** Creates the table. */
  ShardWriter(ReplicaSet mysql) throws SQLException {
    this.mysql = mysql;
    mysql
        .getPrimary()
        .execute(
            "CREATE TABLE "
                + TABLE
                + " (id BIGINT PRIMARY KEY, note TEXT)"
                + COLUMNS_MARKER
                + "id,note");
  }

  void start(SplittableRandom random) {
    for (int index = 0; index < THREAD_COUNT; index++) {
      SplittableRandom own = random.split();
      threads.add(Thread.ofPlatform().daemon().start(() -> writeUntilClosed(own)));
    }
  }

  /** Adds, moves or drops a column, anywhere in the row. */
  synchronized void changeSchema(SplittableRandom random) throws SQLException {
    try (MysqlSession session = new MysqlSession(mysql.getPrimary())) {
      List<String> next = readColumns(session);
      List<String> changeable = next.stream().filter(name -> name.startsWith("c")).toList();
      String name = "c" + sequence.incrementAndGet();
      String action = "ADD ";
      if (random.nextInt(MAX_COLUMN_COUNT) < changeable.size()) {
        name = changeable.get(random.nextInt(changeable.size()));
        action = random.nextBoolean() ? "DROP " : "MODIFY ";
        next.remove(name);
      }
      String clause = action + name;
      if (!action.equals("DROP ")) {
        // The current index would make a change without an effect.
        int currentIndex = readColumns(session).indexOf(name);
        int index = random.nextInt(next.size() + 1);
        index = index == currentIndex ? (index + 1) % (next.size() + 1) : index;
        clause += " VARCHAR(40)" + (index == 0 ? " FIRST" : " AFTER " + next.get(index - 1));
        next.add(index, name);
      }
      session.execute(
          "ALTER TABLE " + TABLE + " " + clause + COLUMNS_MARKER + String.join(",", next));
      columns = next;
    }
  }

  /** Returns each row's values other than NULL, by key. */
  Map<String, Map<String, String>> readRows() throws SQLException {
    Map<String, Map<String, String>> rows = new HashMap<>();
    try (MysqlSession session = new MysqlSession(mysql.getPrimary())) {
      List<String> names = readColumns(session);
      for (List<String> values : session.queryRows("SELECT * FROM " + TABLE)) {
        Map<String, String> row = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
          row.put(names.get(index), values.get(index));
        }
        row.values().removeIf(String::isEmpty);
        rows.put(values.get(names.indexOf("id")), row);
      }
    }
    return rows;
  }

  @Override
  public void close() {
    closed = true;
    while (threads.stream().anyMatch(Thread::isAlive)) {
      Futures.sleep(PAUSE);
    }
  }

  private void writeUntilClosed(SplittableRandom random) {
    while (!closed) {
      try (MysqlSession session = new MysqlSession(mysql.getPrimary())) {
        columns = readColumns(session);
        while (!closed) {
          writeTransaction(session, random);
          Futures.sleep(PAUSE);
        }
      } catch (SQLException _) {
        // The primary has failed, a column is gone, or the transaction was a deadlock's victim.
        Futures.sleep(PAUSE);
      }
    }
  }

  private void writeTransaction(MysqlSession session, SplittableRandom random) throws SQLException {
    long number = sequence.incrementAndGet();
    if (number % LARGE_TRANSACTION_INTERVAL == 0) {
      session.execute(
          "UPDATE " + TABLE + " SET note = CONCAT('note:" + number + "', REPEAT('x', 4000))");
      return;
    }
    session.execute("BEGIN");
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int key = random.nextInt(KEY_COUNT);
      if (random.nextInt(10) == 0) {
        session.execute("DELETE FROM " + TABLE + " WHERE id = " + key);
      } else {
        String assignments =
            columns.stream()
                .map(name ->
                    name + " = " + (name.equals("id") ? key : "'" + name + ":" + number + "'"))
                .collect(Collectors.joining(", "));
        session.execute(
            "INSERT INTO "
                + TABLE
                + " SET "
                + assignments
                + " ON DUPLICATE KEY UPDATE "
                + assignments);
      }
    }
    session.execute(random.nextInt(20) == 0 ? "ROLLBACK" : "COMMIT");
  }

  private static List<String> readColumns(MysqlSession session) throws SQLException {
    return session.queryRows("SHOW COLUMNS FROM " + TABLE).stream()
        .map(List::getFirst)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
