package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.CompressedEvents;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads which tables each transaction of a binary log changes. Used by one thread. */
final class SummaryReader implements AutoCloseable {
  /**
   * One transaction.
   *
   * @param tables those of the tracked database in which it changes rows
   * @param statement null unless it has one besides those that delimit it
   */
  record Summary(GtidEvent header, Set<String> tables, @Nullable QueryEvent statement) {}

  private static final int TABLE_ID_LENGTH = 6;

  private final MysqlSession session;
  private final BinlogDump dump;
  private final String database;
  private final GtidSet selected;
  private final BooleanSupplier isCancelled;
  private final Map<Long, String> tablesById = new HashMap<>();
  private final Set<String> tables = new HashSet<>();
  private @Nullable QueryEvent statement;
  private boolean hasBegun;

  /** Takes {@code session} over, to read the transactions in {@code selected}. */
  SummaryReader(
      MysqlSession session, String database, GtidSet selected, BooleanSupplier isCancelled)
      throws SQLException {
    this.session = session;
    this.database = database;
    this.selected = selected;
    this.isCancelled = isCancelled;
    try {
      dump = new BinlogDump(session, session.queryExecutedSet().subtract(selected));
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
  }

  /** Returns the next selected transaction, which must exist. */
  Summary readSummary() throws IOException, UnfollowableException {
    GtidEvent header = null;
    tablesById.clear();
    tables.clear();
    statement = null;
    hasBegun = false;
    while (!isCancelled.getAsBoolean()) {
      if (!dump.readEvent()) {
        continue;
      }
      if (header == null) {
        GtidEvent event = dump.findGtidEvent();
        header = event != null && selected.contains(event.gtid()) ? event : null;
      } else if (acceptEvent(dump.getEvent())) {
        return new Summary(header, Set.copyOf(tables), statement);
      }
    }
    throw new IOException("the primary is no longer followed");
  }

  @Override
  public void close() {
    session.abort();
  }

  /** Returns whether {@code event} ends its transaction. */
  private boolean acceptEvent(BinlogEvent event) throws IOException {
    EventReader body = event.getHead();
    switch (event.getType()) {
      case EventTypes.TABLE_MAP -> {
        long tableId = body.readLittleEndian(TABLE_ID_LENGTH);
        body.skip(2);
        if (body.readString(body.readPackedSize()).equalsIgnoreCase(database)) {
          body.skip(1);
          tablesById.put(tableId, body.readString(body.readPackedSize()));
        }
      }
      case EventTypes.WRITE_ROWS,
          EventTypes.UPDATE_ROWS,
          EventTypes.DELETE_ROWS,
          EventTypes.PARTIAL_UPDATE_ROWS -> {
        String table = tablesById.get(body.readLittleEndian(TABLE_ID_LENGTH));
        if (table != null) {
          tables.add(table);
        }
      }
      case EventTypes.QUERY -> {
        return acceptQuery(QueryEvent.parse(event, body));
      }
      case EventTypes.TRANSACTION_PAYLOAD -> {
        try (CompressedEvents events = new CompressedEvents(event)) {
          for (BinlogEvent inner; (inner = events.readEvent()) != null; ) {
            acceptEvent(inner);
          }
        }
        return true;
      }
      default -> {}
    }
    return event.getType() == EventTypes.XID || event.getType() == EventTypes.XA_PREPARE;
  }

  private boolean acceptQuery(QueryEvent query) {
    String text = new String(query.text(), ISO_8859_1);
    if (text.equals("COMMIT") || text.equals("ROLLBACK")) {
      return true;
    } else if (text.equals("BEGIN") || text.startsWith("XA START ")) {
      hasBegun = true;
    } else if (!text.startsWith("XA ") && !text.startsWith("SAVEPOINT ")) {
      statement = query;
    }
    return !hasBegun;
  }
}
