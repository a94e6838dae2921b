package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The files of one server's binary log.
 *
 * @param sizes in bytes by name, oldest first
 */
record BinlogFiles(SequencedMap<String, Long> sizes) {
  static BinlogFiles queryFiles(MysqlSession session) throws SQLException {
    SequencedMap<String, Long> sizes = new LinkedHashMap<>();
    for (List<String> row : session.queryRows("SHOW BINARY LOGS")) {
      sizes.put(row.get(0), Long.valueOf(row.get(1)));
    }
    return new BinlogFiles(sizes);
  }

  String getFirstName() {
    return sizes.sequencedKeySet().getFirst();
  }

  /** Returns whether no file was purged, so that {@code gtid_purged} is from a dump or a clone. */
  boolean hasFirstFile() {
    return parseNumber(getFirstName()) == 1;
  }

  /** Returns by how much the oldest file's number exceeds that of the file {@code name}. */
  long countFilesAfter(String name) {
    return parseNumber(getFirstName()) - parseNumber(name);
  }

  private static long parseNumber(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('.') + 1));
  }
}
