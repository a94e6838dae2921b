package io.schemalog.mysqlquery;

import io.schemalog.mysqlquery.pool.PooledConnection;

/**
 * A connection that one session keeps, since it has state that cannot be copied, such as a
 * temporary table or a lock. It never returns to its pool. Owned by the event loop.
 */
final class Reservation {
  final PooledConnection connection;

  /** Whether a statement or a transaction uses the connection. */
  private boolean isBusy = true;

  private boolean isClosed;

  /** The caller uses {@code connection} until it releases that. */
  Reservation(PooledConnection connection) {
    this.connection = connection;
    connection.markReserved();
    connection.setHolder(this::onReleased);
  }

  boolean isOpen() {
    return !isClosed && connection.getChannel().isOpen();
  }

  /** Takes the connection until its release, unless a statement that was given up still has it. */
  boolean tryAcquire() {
    boolean wasIdle = !isBusy;
    isBusy = true;
    return wasIdle;
  }

  /** Closes the connection once it is released, which discards all its state. */
  void close() {
    isClosed = true;
    if (!isBusy) {
      onReleased();
    }
  }

  private void onReleased() {
    isBusy = false;
    if (isClosed) {
      connection.getChannel().quit();
    } else {
      connection.getChannel().flush();
    }
  }
}
