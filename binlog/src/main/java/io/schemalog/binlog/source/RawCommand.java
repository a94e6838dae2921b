package io.schemalog.binlog.source;

import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.mariadb.jdbc.Statement;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;

/** A protocol command that the JDBC driver lacks, and whose reply it must not parse. */
public abstract class RawCommand implements ClientMessage, Completion {
  /** Reads the reply, or keeps {@code reader} for the packets that follow. */
  protected abstract void readReply(Reader reader) throws IOException, SQLException;

  @Override
  public final Completion readPacket(
      Statement statement,
      int fetchSize,
      long maxRows,
      int resultSetConcurrency,
      int resultSetType,
      boolean closeOnCompletion,
      Reader reader,
      Writer writer,
      Context context,
      ExceptionFactory exceptionFactory,
      ClosableLock lock,
      boolean traceEnable,
      ClientMessage message,
      Consumer<String> redirectFunction)
      throws IOException, SQLException {
    readReply(reader);
    return this;
  }
}
