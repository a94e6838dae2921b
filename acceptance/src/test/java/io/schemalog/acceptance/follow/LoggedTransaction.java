package io.schemalog.acceptance.follow;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction on the table of a {@link ShardWriter}.
 *
 * @param columns the table's column names in and after it, separated by commas
 */
record LoggedTransaction(String gtid, boolean isDdl, String columns) {
  /** Lists a server's binary log as MySQL itself prints it, so that no code of ours decodes it. */
  static List<LoggedTransaction> readBinaryLog(MysqlConnector server) throws SQLException {
    List<LoggedTransaction> transactions = new ArrayList<>();
    String gtid = "";
    String columns = "";
    try (MysqlSession session = new MysqlSession(server)) {
      for (List<String> file : session.queryRows("SHOW BINARY LOGS")) {
        for (List<String> event :
            session.queryRows("SHOW BINLOG EVENTS IN '" + file.getFirst() + "'")) {
          String type = event.get(2);
          String text = event.get(5);
          if (type.equals("Gtid")) {
            gtid = text.substring(text.indexOf('\'') + 1, text.lastIndexOf('\''));
          } else if (type.equals("Query") && text.contains(ShardWriter.COLUMNS_MARKER)) {
            columns = text.replaceFirst(".*" + ShardWriter.COLUMNS_MARKER + "([\\w,]+).*", "$1");
            transactions.add(new LoggedTransaction(gtid, true, columns));
          } else if (type.endsWith("_rows") && !transactions.getLast().gtid().equals(gtid)) {
            transactions.add(new LoggedTransaction(gtid, false, columns));
          }
        }
      }
    }
    return transactions;
  }
}
