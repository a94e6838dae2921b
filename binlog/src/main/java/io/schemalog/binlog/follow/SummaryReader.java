package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.CompressedEvents;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.row.RowCounter;
import io.schemalog.binlog.row.RowLayout;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads which tables each transaction of a binary log changes. Used by one thread. */
final class SummaryReader implements AutoCloseable {
  /**
   * One transaction.
   *
   * @param rowCounts for each table of the tracked database in which it changes rows, their count
   *     or {@link #UNKNOWN_ROW_COUNT}
   * @param statement null unless it has one besides those that delimit it
   */
  record Summary(
      GtidEvent header,
      Map<String, Long> rowCounts,
      Map<String, WrittenValues> values,
      @Nullable QueryEvent statement) {
    /** Returns the tables in which this is known to change fewer rows than {@code expected}. */
    List<String> listIncompleteTables(Summary expected) {
      List<String> tables = new ArrayList<>();
      expected.rowCounts.forEach((table, expectedCount) -> {
        Long rowCount = rowCounts.get(table);
        if (rowCount == null || (rowCount != UNKNOWN_ROW_COUNT && rowCount < expectedCount)) {
          tables.add(table);
        }
      });
      return tables;
    }

    /**
     * Returns the columns of {@code table} in which another layout has given this other values than
     * {@code expected}.
     */
    List<String> listMisappliedColumns(Summary expected, String table) {
      WrittenValues logged = expected.values.get(table);
      WrittenValues applied = values.get(table);
      if (logged == null || applied == null || logged.layout().equals(applied.layout())) {
        return List.of();
      }
      boolean isComplete =
          Stream.of(this, expected)
              .noneMatch(summary -> summary.rowCounts.getOrDefault(table, 0L) == UNKNOWN_ROW_COUNT);
      return logged.layout().listMisappliedColumns(applied.layout()).stream()
          .filter(column ->
              !isComplete
                  || !Objects.equals(
                      logged.checksums().get(column), applied.checksums().get(column)))
          .toList();
    }
  }

  /** What one transaction has written to one table; see {@link RowCounter#countRows}. */
  record WrittenValues(RowLayout layout, Map<String, Long> checksums) {}

  /** {@code counter} is null if the table map is unreadable. */
  private record MappedTable(String name, @Nullable RowCounter counter) {}

  private static final long UNKNOWN_ROW_COUNT = -1;
  private static final int MAX_COUNTED_EVENT_BYTES = 1 << 20;
  private static final int MAX_CACHED_MAPS = 200;

  private static final int TABLE_ID_LENGTH = 6;

  private final MysqlSession session;
  private final BinlogDump dump;
  private final String database;
  private final GtidSet selected;
  private final BooleanSupplier isCancelled;
  private final ServerFacts facts;
  private final Map<ByteBuffer, MappedTable> tablesByMap = new HashMap<>();
  private final Map<Long, MappedTable> tablesById = new HashMap<>();
  private final Map<String, Long> rowCounts = new HashMap<>();
  private final Map<String, WrittenValues> values = new HashMap<>();
  private @Nullable QueryEvent statement;
  private boolean hasBegun;
  private boolean readsValues;

  /** Takes {@code session} over, to read the transactions in {@code selected}. */
  SummaryReader(
      MysqlSession session,
      ServerFacts facts,
      String database,
      GtidSet selected,
      BooleanSupplier isCancelled)
      throws SQLException {
    this.session = session;
    this.facts = facts;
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

  /** Without this, {@link Summary#values} is empty. */
  void setReadsValues(boolean isEnabled) {
    readsValues = isEnabled;
  }

  /** Returns the next selected transaction, which must exist. */
  Summary readSummary() throws IOException, UnfollowableException {
    GtidEvent header = null;
    tablesById.clear();
    rowCounts.clear();
    values.clear();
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
        return new Summary(header, Map.copyOf(rowCounts), Map.copyOf(values), statement);
      }
    }
    throw new IOException("the read of the binary log was cancelled");
  }

  @Override
  public void close() {
    session.abort();
  }

  /** Returns whether {@code event} ends its transaction. */
  private boolean acceptEvent(BinlogEvent event) throws IOException {
    EventReader body = event.getHead();
    switch (event.getType()) {
      case EventTypes.TABLE_MAP -> readTableMap(event.readBody());
      case EventTypes.WRITE_ROWS,
          EventTypes.UPDATE_ROWS,
          EventTypes.DELETE_ROWS,
          EventTypes.PARTIAL_UPDATE_ROWS -> {
        MappedTable table = tablesById.get(body.readLittleEndian(TABLE_ID_LENGTH));
        if (table != null) {
          rowCounts.merge(
              table.name(),
              countRows(table, event),
              (first, second) ->
                  Math.min(first, second) == UNKNOWN_ROW_COUNT
                      ? UNKNOWN_ROW_COUNT
                      : first + second);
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

  private void readTableMap(EventReader body) {
    long tableId = body.readLittleEndian(TABLE_ID_LENGTH);
    body.skip(2);
    if (body.readName().equalsIgnoreCase(database)) {
      if (tablesByMap.size() > MAX_CACHED_MAPS) {
        tablesByMap.clear();
      }
      byte[] bytes = body.readRaw(body.remaining());
      tablesById.put(
          tableId,
          tablesByMap.computeIfAbsent(
              ByteBuffer.wrap(bytes), _ -> parseTable(new EventReader(bytes, 0, bytes.length))));
    }
  }

  private MappedTable parseTable(EventReader body) {
    String name = body.readName();
    try {
      return new MappedTable(name, new RowCounter(body, facts));
    } catch (UnfollowableException | MalformedDataException _) {
      return new MappedTable(name, null);
    }
  }

  private long countRows(MappedTable table, BinlogEvent event) throws IOException {
    RowCounter counter = table.counter();
    Map<String, Long> checksums =
        readsValues && counter != null
            ? values
                .computeIfAbsent(
                    table.name(),
                    _ ->
                        new WrittenValues(
                            counter.getLayout(), new TreeMap<>(String.CASE_INSENSITIVE_ORDER)))
                .checksums()
            : null;
    if (counter == null || event.getBodyLength() > MAX_COUNTED_EVENT_BYTES) {
      return UNKNOWN_ROW_COUNT;
    }
    EventReader body = event.readBody();
    body.skip(TABLE_ID_LENGTH);
    try {
      return counter.countRows(event.getType(), body, checksums);
    } catch (MalformedDataException | ArrayIndexOutOfBoundsException _) {
      // A replica logs the number of a label that it lacks.
      return UNKNOWN_ROW_COUNT;
    }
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
