package io.schemalog.binlog.follow;

import io.schemalog.binlog.event.BinlogOffset;
import io.schemalog.binlog.event.BinlogScanner;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import java.io.IOException;
import java.sql.SQLException;

/** Scans a binary log from a byte offset, which unlike a GTID set needs no search of a file. */
public record DumpScanner(MysqlConnector connector) implements BinlogScanner {
  /** Passes {@code visitor} the events of {@code dump} until it returns false. */
  public static void visitEvents(EventStream dump, Visitor visitor)
      throws IOException, UnfollowableException {
    while (!dump.readEvent() || visitor.visitEvent(dump.getEvent())) {
      // A heartbeat is no event.
    }
  }

  @Override
  public boolean scanEvents(BinlogOffset start, Visitor visitor) throws IOException {
    try {
      MysqlSession session = new MysqlSession(connector);
      try {
        visitEvents(new BinlogDump(session, start), visitor);
        return false;
      } finally {
        session.abort();
      }
    } catch (BinlogDump.EndOfLogException _) {
      return true;
    } catch (UnfollowableException _) {
      // The file is purged or damaged, or the offset is beyond the protocol's 4 GiB.
      return false;
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
