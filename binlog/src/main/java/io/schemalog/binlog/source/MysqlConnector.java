package io.schemalog.binlog.source;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens connections to a MySQL server of one shard. Thread-safe. */
@FunctionalInterface
public interface MysqlConnector {
  /** Returns a new connection in autocommit mode, which the caller closes. Blocks. */
  Connection connect() throws SQLException;
}
