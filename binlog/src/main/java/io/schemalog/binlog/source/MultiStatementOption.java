package io.schemalog.binlog.source;

import java.io.IOException;
import java.sql.SQLException;
import org.mariadb.jdbc.Connection;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;

/**
 * {@code COM_SET_OPTION}, which allows several statements in one packet. It applies to one
 * connection, so those that carry users' SQL stay without it.
 */
public final class MultiStatementOption extends RawCommand {
  private static final int COM_SET_OPTION = 0x1b;
  private static final short MULTI_STATEMENTS_ON = 0;
  private static final int ERROR_HEADER = 0xff;

  private MultiStatementOption() {}

  public static void enableOption(MysqlSession session) throws SQLException {
    Connection connection = session.getConnection().unwrap(Connection.class);
    connection.getClient().execute(new MultiStatementOption(), false);
  }

  @Override
  public int encode(Writer writer, Context context) throws IOException {
    writer.initPacket();
    writer.writeByte(COM_SET_OPTION);
    writer.writeShort(MULTI_STATEMENTS_ON);
    writer.flush();
    return 1;
  }

  @Override
  protected void readReply(Reader reader) throws IOException, SQLException {
    if (reader.readReusablePacket().getUnsignedByte() == ERROR_HEADER) {
      throw new SQLException("the server refuses several statements in one packet");
    }
  }
}
