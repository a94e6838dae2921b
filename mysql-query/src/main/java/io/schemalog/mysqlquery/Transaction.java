package io.schemalog.mysqlquery;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.mysqlquery.pool.Pin;
import io.schemalog.mysqlquery.pool.PooledConnection;
import java.util.HashMap;
import java.util.Map;

/** A client's open transaction, which owns its connection between statements. */
final class Transaction {
  final PooledConnection connection;
  final boolean needsConfirmation;

  /** The tables whose metadata lock it certainly holds, so that they cannot change. */
  final Map<Pin.Key, Fingerprint> lockedTables = new HashMap<>();

  long idleSinceNanos;

  Transaction(PooledConnection connection, boolean needsConfirmation) {
    this.connection = connection;
    this.needsConfirmation = needsConfirmation;
  }

  /** The next statement on the connection is sent behind the rollback, so nobody waits for it. */
  void rollBackAndRelease() {
    connection.getChannel().sendRequiredQuery("ROLLBACK");
    connection.release();
  }
}
