package io.schemalog.mysqlquery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
import java.util.HexFormat;
import java.util.function.Consumer;

/** The SQL with which MySQL itself binds {@link StatementPayload#argumentVariables}. */
final class NamedExecution {
  private NamedExecution() {}

  /** After a success, the caller must call {@link #sendDeallocation}. */
  static void prepare(MysqlChannel channel, StatementPayload statement, Consumer<Reply> onReply) {
    channel.sendRequiredQuery(
        ("SET @schemalog = _binary X'" + HexFormat.of().formatHex(statement.sql()) + "'")
            .getBytes(US_ASCII),
        "Sending the text of PREPARE");
    channel.sendQuery("PREPARE schemalog FROM @schemalog", onReply);
    channel.sendRequiredQuery("SET @schemalog = NULL");
    channel.flush();
  }

  static byte[] formatExecution(StatementPayload statement) {
    return statement.argumentVariables().stream()
        .map(VariableSql::quote)
        .collect(joining(", ", "EXECUTE schemalog USING ", ""))
        .getBytes(US_ASCII);
  }

  static void sendDeallocation(MysqlChannel channel) {
    channel.sendRequiredQuery("DEALLOCATE PREPARE schemalog");
  }
}
