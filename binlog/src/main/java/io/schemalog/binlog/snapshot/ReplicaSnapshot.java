package io.schemalog.binlog.snapshot;

import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.stream.TableFilter;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A snapshot for the stream service. It waits for MySQL on threads of its own. */
public record ReplicaSnapshot(LogPosition position, MysqlSnapshot rows)
    implements StreamSource.RowSnapshot {
  static final Executor THREADS = task -> Thread.ofVirtual().name("mysql-snapshot").start(task);

  /** Returns at once, and later calls one of the callbacks on {@code loop}. */
  public static void open(
      SnapshotOpener opener,
      TableFilter filter,
      Executor loop,
      Consumer<StreamSource.RowSnapshot> onOpened,
      Consumer<String> onFailed) {
    THREADS.execute(() -> {
      try {
        ReplicaSnapshot snapshot = opener.openSnapshot(filter);
        loop.execute(() -> onOpened.accept(snapshot));
      } catch (SQLException | InterruptedException | RuntimeException failure) {
        loop.execute(() -> onFailed.accept(String.valueOf(failure.getMessage())));
      }
    });
  }

  @Override
  public LogPosition getPosition(LogPosition applied) {
    return position;
  }

  @Override
  public Executor findExecutor() {
    return THREADS;
  }

  @Override
  public Iterator<byte[]> scanRows(String table, TableVersion version) {
    return rows.scanRows(table);
  }

  @Override
  public void close() {
    THREADS.execute(rows::close);
  }
}
