package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.List;

/**
 * The files of one server's binary log.
 *
 * @param names oldest first
 */
record BinlogFiles(List<String> names) {
  static BinlogFiles queryFiles(MysqlSession session) throws SQLException {
    return new BinlogFiles(
        session.queryRows("SHOW BINARY LOGS").stream().map(List::getFirst).toList());
  }

  /** Returns whether no file was purged, so that {@code gtid_purged} is from a dump or a clone. */
  boolean hasFirstFile() {
    return parseNumber(names.getFirst()) == 1;
  }

  /** Returns whether the oldest file is the successor of the file {@code name}. */
  boolean startsAfter(String name) {
    return parseNumber(names.getFirst()) == parseNumber(name) + 1;
  }

  private static long parseNumber(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('.') + 1));
  }
}
