package io.schemalog.client;

import io.schemalog.catalog.SqlError;
import io.schemalog.mysql.wire.PacketReader;

/** The content of an ERR packet. */
public record ServerError(int number, String sqlState, String message) {
  static ServerError decode(PacketReader packet) {
    packet.skip(1);
    int number = packet.readInt2();
    String sqlState = packet.peekInt1() == '#' ? packet.readString(6).substring(1) : "HY000";
    return new ServerError(number, sqlState, packet.readString(packet.remaining()));
  }

  /** Returns whether the server promises that the statement had no effect and may succeed later. */
  public boolean isRetryable() {
    return sqlState.equals("40001");
  }

  /** Returns whether the router is stopping, and has neither run the statement nor will run any. */
  public boolean isShutdown() {
    return number == SqlError.SERVER_SHUTDOWN.number();
  }

  public boolean isOutcomeUnknown() {
    return number == SqlError.OUTCOME_UNKNOWN.number();
  }

  @Override
  public String toString() {
    return "error " + number + " (" + sqlState + "): " + message;
  }
}
