package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.binlog.copy.ShadowTable;
import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.CompressedEvents;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.EventWindow;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.follow.TransactionSummary.TableRows;
import io.schemalog.binlog.row.RowCounter;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.MalformedDataException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Summarizes each transaction of a binary log, in bounded memory. Used by one thread. */
final class SummaryReader implements AutoCloseable {
  private record MappedTable(String name, ByteBuffer tableMap) {}

  private static final int MAX_CACHED_COUNTERS = 200;
  private static final int TABLE_ID_LENGTH = 6;

  private final EventStream dump;
  private final GtidSet purged;
  private final String database;
  private final ServerFacts facts;
  private final boolean readsRows;
  private final BooleanSupplier isCancelled;
  private final Map<ByteBuffer, Optional<RowCounter>> counters = new HashMap<>();
  private final Map<Long, MappedTable> tablesById = new HashMap<>();
  private Map<String, TableRows> tables = new HashMap<>();
  private @Nullable QueryEvent statement;
  private @Nullable String xaOutcome;
  private boolean hasBegun;

  /** Takes {@code session} over. Of {@code skipped}, only later commits of the server are read. */
  SummaryReader(
      MysqlSession session,
      EventStream.Opener opener,
      ServerFacts facts,
      String database,
      GtidSet skipped,
      boolean readsRows,
      BooleanSupplier isCancelled)
      throws SQLException {
    this.facts = facts;
    this.database = database;
    this.readsRows = readsRows;
    this.isCancelled = isCancelled;
    try {
      purged = session.queryPurgedSet();
      dump = opener.open(session, skipped.intersect(session.queryExecutedSet()).addAll(purged));
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
  }

  /**
   * Passes {@code visitor} each of {@code selected}, which the server has executed, until it
   * returns false. Returns whether it never did.
   */
  static boolean visitTransactions(
      MysqlConnector connector,
      String database,
      GtidSet selected,
      BooleanSupplier isCancelled,
      Predicate<TransactionSummary> visitor)
      throws IOException, SQLException, UnfollowableException {
    ServerFacts facts = new ServerFacts(connector);
    GtidSet skipped = facts.query(MysqlSession::queryExecutedSet).subtract(selected);
    try (SummaryReader log =
        new SummaryReader(
            new MysqlSession(connector),
            BinlogDump::new,
            facts,
            database,
            skipped,
            /* readsRows= */ false,
            isCancelled)) {
      if (!log.purged.intersect(selected).isEmpty()) {
        throw new UnfollowableException(
            "MySQL has purged the binary log of " + log.purged.intersect(selected));
      }
      for (GtidSet unread = selected; !unread.isEmpty(); ) {
        TransactionSummary summary = log.readSummary();
        if (summary != null && unread.contains(summary.getGtid())) {
          unread = unread.remove(summary.getGtid());
          if (!visitor.test(summary)) {
            return false;
          }
        }
      }
      return true;
    }
  }

  /** Returns the next transaction, or null if a heartbeat or another event precedes it. */
  @Nullable TransactionSummary readSummary() throws IOException, UnfollowableException {
    GtidEvent header = readEvent() ? dump.findGtidEvent() : null;
    if (header == null) {
      return null;
    }
    tablesById.clear();
    tables = new HashMap<>();
    statement = null;
    xaOutcome = null;
    hasBegun = false;
    while (true) {
      if (readEvent() && acceptEvent(dump.getEvent())) {
        dump.finishEvent();
        return new TransactionSummary(header, tables, statement, xaOutcome);
      }
    }
  }

  @Override
  public void close() {
    dump.close();
  }

  private boolean readEvent() throws IOException, UnfollowableException {
    if (isCancelled.getAsBoolean()) {
      throw new InterruptedIOException("the read of the binary log was cancelled");
    }
    return dump.readEvent();
  }

  /** Returns whether {@code event} ends its transaction. */
  private boolean acceptEvent(BinlogEvent event) throws IOException {
    switch (event.getType()) {
      case EventTypes.TABLE_MAP -> readTableMap(event.readBody());
      case EventTypes.WRITE_ROWS,
          EventTypes.UPDATE_ROWS,
          EventTypes.DELETE_ROWS,
          EventTypes.PARTIAL_UPDATE_ROWS ->
          readRows(event);
      case EventTypes.QUERY, EventTypes.EXECUTE_LOAD_QUERY -> {
        return acceptQuery(QueryEvent.parse(event, event.getHead()));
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

  private void readTableMap(EventReader body) {
    long tableId = body.readLittleEndian(TABLE_ID_LENGTH);
    body.skip(2);
    String tableDatabase = body.readName();
    // A server that lacks a row of a shadow table lacks it in the table after the cut-over.
    boolean isShadow = facts.isSameName(tableDatabase, ShadowTable.getShadowDatabase(database));
    if (isShadow || facts.isSameName(tableDatabase, database)) {
      String name = (isShadow ? tableDatabase + "." : "") + body.readName();
      tablesById.put(
          tableId, new MappedTable(name, ByteBuffer.wrap(body.readRaw(body.remaining()))));
    }
  }

  private void readRows(BinlogEvent event) throws IOException {
    EventReader head = event.getHead();
    MappedTable table = tablesById.get(head.readLittleEndian(TABLE_ID_LENGTH));
    if (table == null) {
      return;
    }
    TableRows rows = tables.computeIfAbsent(table.name(), _ -> new TableRows(table.tableMap()));
    rows.imageBytes += RowCounter.countImageBytes(event, head);
    RowCounter counter = readsRows ? findCounter(table.tableMap()) : null;
    if (counter != null) {
      EventWindow body = new EventWindow(event);
      body.getReader().skip(TABLE_ID_LENGTH);
      rows.layout = counter.getLayout();
      rows.rowCount += counter.countRows(event.getType(), body, rows.checksums);
    }
  }

  /** Returns null if {@code tableMap} is unreadable, as without the full metadata. */
  private @Nullable RowCounter findCounter(ByteBuffer tableMap) {
    if (counters.size() > MAX_CACHED_COUNTERS) {
      counters.clear();
    }
    return counters
        .computeIfAbsent(
            tableMap,
            _ -> {
              try {
                return Optional.of(
                    new RowCounter(
                        new EventReader(tableMap.array(), tableMap.arrayOffset(), tableMap.limit()),
                        facts));
              } catch (UnfollowableException | MalformedDataException _) {
                return Optional.empty();
              }
            })
        .orElse(null);
  }

  private boolean acceptQuery(QueryEvent query) {
    String text = new String(query.text(), ISO_8859_1);
    if (text.equals("COMMIT") || text.equals("ROLLBACK")) {
      return true;
    } else if (text.equals("BEGIN") || text.startsWith("XA START ")) {
      hasBegun = true;
    } else if (text.startsWith("XA COMMIT ") || text.startsWith("XA ROLLBACK ")) {
      xaOutcome = text;
    } else if (!text.startsWith("XA ")
        && !text.startsWith("SAVEPOINT ")
        && !text.startsWith("ROLLBACK TO ")) {
      statement = query;
      // This creation is followed by its rows.
      hasBegun |= text.startsWith("CREATE TABLE ") && text.endsWith(" START TRANSACTION");
    }
    return !hasBegun;
  }
}
