package io.schemalog.mysql.server;

import java.time.Duration;

/**
 * Bounds on what clients can make a server hold.
 *
 * @param maxConnections open connections, authenticated or not
 * @param maxPacketLength bytes of one command, and of one connection's pending long data
 * @param maxPreparedStatements open prepared statements of one connection, at most 65,536
 * @param maxBufferedBytes memory for the large commands and unread results of all connections
 * @param maxPreparedBytes memory for the prepared statements of all connections
 * @param handshakeTimeout time from accepting a connection to authenticating it
 */
public record ServerLimits(
    int maxConnections,
    int maxPacketLength,
    int maxPreparedStatements,
    long maxBufferedBytes,
    long maxPreparedBytes,
    Duration handshakeTimeout) {
  public static final ServerLimits DEFAULT =
      new ServerLimits(
          10_000,
          16 * 1024 * 1024,
          HandleTable.MAX_SIZE,
          Runtime.getRuntime().maxMemory() / 2,
          Runtime.getRuntime().maxMemory() / 4,
          Duration.ofSeconds(10));
}
