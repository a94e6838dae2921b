package io.schemalog.binlog.snapshot;

import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import java.util.Iterator;
import java.util.concurrent.Executor;

/** A snapshot for the stream service. It waits for MySQL on threads of its own. */
record StreamSnapshot(LogPosition position, MysqlSnapshot rows)
    implements StreamSource.RowSnapshot {
  static final Executor THREADS = task -> Thread.ofVirtual().name("mysql-snapshot").start(task);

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
