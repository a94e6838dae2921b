package io.schemalog.mysqlquery.connection;

import io.schemalog.mysql.wire.PacketReader;
import java.io.IOException;

/** An error packet from MySQL. */
public final class MysqlException extends IOException {
  public static final int TOO_MANY_CONNECTIONS = 1040;
  public static final int SERVER_SHUTDOWN = 1053;
  public static final int SYNTAX_ERROR = 1064;
  public static final int TABLE_ACCESS_DENIED = 1142;
  public static final int UNKNOWN_STATEMENT = 1243;
  public static final int NO_SUCH_TABLE = 1146;
  public static final int DEADLOCK = 1213;
  public static final int READ_ONLY_SERVER = 1290;
  public static final int TOO_MANY_PREPARED_STATEMENTS = 1461;
  public static final int IDLE_TIMEOUT = 4031;

  private static final long serialVersionUID = 1L;

  private final int number;
  private final byte[] payload;

  private MysqlException(int number, String message, byte[] payload) {
    super("MySQL error " + number + ": " + message);
    this.number = number;
    this.payload = payload;
  }

  static MysqlException decode(byte[] payload) {
    PacketReader packet = new PacketReader(payload, payload.length);
    packet.skip(1);
    int number = packet.readInt2();
    if (packet.remaining() > 0 && packet.peekInt1() == '#') {
      packet.skip(6);
    }
    return new MysqlException(number, packet.readString(packet.remaining()), payload);
  }

  public int getNumber() {
    return number;
  }

  /** Returns the packet's payload, for passing the error on. */
  public byte[] getPayload() {
    return payload;
  }

  /** An error is an expected outcome, so it records no stack trace. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
