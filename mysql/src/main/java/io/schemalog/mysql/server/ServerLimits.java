package io.schemalog.mysql.server;

import java.time.Duration;

/**
 * Bounds on what clients can make a server hold.
 *
 * @param maxConnections open connections, authenticated or not
 * @param maxPacketLength bytes of one command, and of one connection's pending long data
 * @param maxPreparedStatements open prepared statements of one connection, at most 65,536
 * @param maxBufferedBytes memory for the large commands and results of all connections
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
  /** What an idle router keeps, and the pages that its collector needs for relocation. */
  private static final long PROCESS_BYTES = 24 << 20;

  /** About twice what an idle TLS connection takes. */
  private static final int BYTES_PER_CONNECTION = 16 << 10;

  /** The limits leave a quarter of this to connections, caches and the worker thread's copies. */
  private static final long DIVISIBLE_BYTES = Runtime.getRuntime().maxMemory() - PROCESS_BYTES;

  public static final ServerLimits DEFAULT =
      new ServerLimits(
          Math.clamp(DIVISIBLE_BYTES / BYTES_PER_CONNECTION, 1, 10_000),
          16 * 1024 * 1024,
          HandleTable.MAX_SIZE,
          DIVISIBLE_BYTES / 2,
          DIVISIBLE_BYTES / 4,
          Duration.ofSeconds(10));
}
