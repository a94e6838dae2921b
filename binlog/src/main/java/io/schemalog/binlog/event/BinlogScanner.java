package io.schemalog.binlog.event;

import java.io.IOException;

/** Reads a server's binary log on a connection of its own. */
@FunctionalInterface
public interface BinlogScanner {
  /** Receives events, each of which is valid only during the call. */
  @FunctionalInterface
  interface Visitor {
    /** Returns whether the scan continues. */
    boolean visitEvent(BinlogEvent event) throws IOException;
  }

  /**
   * Passes {@code visitor} the events from {@code start} to the current end of the log, and returns
   * whether that was reached.
   */
  boolean scanEvents(BinlogOffset start, Visitor visitor) throws IOException;
}
