package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.BinlogOffset;
import io.schemalog.binlog.event.BinlogScanner;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DDL that the server has logged after the followed transaction. MySQL answers a query with its
 * current state, and these say what that answer means for the transaction. Events are read on
 * demand, and once. Any method may block, and throw {@link UncheckedIOException}. Confined to one
 * thread.
 */
public final class LogLookahead {
  /** A parsed statement retains many times its text. */
  private static final long MAX_TEXT_BYTES = 2 << 20;

  private static final int MAX_QUERY_COUNT = 100;

  /** Below MySQL's {@code net_write_timeout}, after which the rest of a transaction is not sent. */
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(30);

  private final String database;
  private final ServerFacts server;
  private final BinlogScanner scanner;

  /** The statements that alter, rename or drop tables, by the offset after their GTID event. */
  private final NavigableMap<BinlogOffset, LoggedStatement> statements = new TreeMap<>();

  private BinlogOffset scannedOffset = new BinlogOffset("", 0);
  private BinlogOffset transactionOffset = scannedOffset;

  /** Null unless the next event is the first of a later transaction. */
  private @Nullable GtidEvent scannedGtid;

  private long textBytes;
  private boolean isInsideTransaction;
  private boolean isComplete;

  public LogLookahead(String database, ServerFacts server, BinlogScanner scanner) {
    this.database = database;
    this.server = server;
    this.scanner = scanner;
  }

  /** Advances to the transaction whose GTID event ends at {@code offset}. */
  public void startTransaction(BinlogOffset offset) {
    isInsideTransaction = false;
    while (!statements.isEmpty() && statements.firstKey().compareTo(offset) <= 0) {
      textBytes -= requireNonNull(statements.pollFirstEntry()).getValue().getTextLength();
    }
    if (scannedOffset.compareTo(offset) <= 0) {
      scannedOffset = offset;
      scannedGtid = null;
    }
  }

  /** Records that more events of the followed transaction wait on its connection. */
  public void markInsideTransaction() {
    isInsideTransaction = true;
  }

  /**
   * Returns the result of {@code query} for a trace of {@code table} that was complete while it
   * ran, or null if the table has no {@link TableTrace#name}.
   *
   * @param inputMapper gives what the query depends on besides the name; other DDL does not repeat
   *     it
   */
  <I, T> @Nullable T queryTable(
      String table, Function<TableTrace, I> inputMapper, BiFunction<String, I, @Nullable T> query) {
    TableTrace trace = TableTrace.create(table, statements.values());
    for (int count = 0; count < MAX_QUERY_COUNT; count++) {
      String name = trace.name();
      T result = name == null ? null : query.apply(name, inputMapper.apply(trace));
      // DDL is logged before it releases the table, so this reads each that the query has seen.
      TableTrace previous = trace;
      trace = traceTable(table);
      if (!isComplete) {
        return null;
      } else if (Objects.equals(name, trace.name())
          && trace.names().equals(previous.names())
          && inputMapper.apply(trace).equals(inputMapper.apply(previous))) {
        return result;
      }
    }
    isComplete = false;
    return null;
  }

  /** Returns whether the last result covers the whole log. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns {@code table} as the server has it now, or null. */
  @Nullable ShownTable readTable(String table) {
    return queryTable(
        table, trace -> trace, (name, trace) -> ShownTable.read(server, database, name, trace));
  }

  /** Returns the definition that the server shows {@code table} to have had here, or null. */
  public @Nullable TableDefinition readDefinition(String table) {
    ShownTable shown = readTableWithParents(table);
    TableDefinition definition = shown == null || shown.isView() ? null : shown.undoAlterations();
    return definition == null ? null : EarlierParents.undoRenames(definition, listRenames());
  }

  /**
   * Like {@link #readTable}, and the result reflects exactly the renames in {@link #listRenames}.
   */
  @Nullable ShownTable readTableWithParents(String table) {
    ShownTable shown = readTable(table);
    return shown == null
            || shown.definition().constraints().stream()
                .noneMatch(key -> key.kind() == Constraint.Kind.FOREIGN_KEY)
        ? shown
        : queryTable(
            table,
            trace -> Map.entry(trace, listRenames()),
            (name, input) -> ShownTable.read(server, database, name, input.getKey()));
  }

  /** Returns the later statements read so far that may rename or drop a table or column. */
  List<LoggedStatement> listRenames() {
    return statements.values().stream()
        .filter(statement ->
            statement
                .streamTokens()
                .anyMatch(token -> Stream.of("RENAME", "CHANGE", "DROP").anyMatch(token::matches)))
        .toList();
  }

  TableTrace traceTable(String table) {
    return scanLog() ? TableTrace.create(table, statements.values()) : TableTrace.UNKNOWN;
  }

  /**
   * Returns whether a later statement drops or renames something, and names the database or table
   * {@code name}.
   */
  boolean mayHaveRemovedObject(String name) {
    return !scanLog()
        || statements.values().stream().anyMatch(statement -> statement.mayRemoveObject(name));
  }

  /** Returns whether {@code name} is a view now, or a later statement may have removed one. */
  boolean mayHaveBeenView(String name) {
    return server.query(session -> ViewNames.queryNames(session, database)).contains(name)
        || !scanLog()
        || statements.values().stream()
            .anyMatch(statement ->
                statement.dropsTrackedDatabase()
                    || (statement.mayRemoveObject(name)
                        && !statement.createCursor().isAt("DROP", "TABLE")));
  }

  /** Returns the later statements read so far that alter, rename or drop something. */
  List<LoggedStatement> listStatements() {
    return List.copyOf(statements.values());
  }

  /** Reads the new events, and returns {@link #isComplete}. */
  private boolean scanLog() {
    long startNanos = System.nanoTime();
    try {
      isComplete =
          scanner.scanEvents(
              scannedOffset,
              event -> {
                if (Thread.currentThread().isInterrupted()) {
                  throw new InterruptedIOException(
                      "the lookahead in the binary log was interrupted");
                }
                if ((isInsideTransaction
                        && System.nanoTime() - startNanos > TRANSACTION_TIMEOUT.toNanos())
                    || !readEvent(event)) {
                  return false;
                }
                scannedOffset = event.getEndOffset();
                return true;
              });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return isComplete;
  }

  /** Returns false if {@code event} cannot be retained. */
  private boolean readEvent(BinlogEvent event) throws IOException {
    if (event.getType() == EventTypes.QUERY
        && scannedGtid != null
        && !readStatement(scannedGtid, event)) {
      return false;
    }
    scannedGtid = GtidEvent.find(event);
    if (scannedGtid != null) {
      transactionOffset = event.getEndOffset();
    }
    return true;
  }

  private boolean readStatement(GtidEvent header, BinlogEvent event) throws IOException {
    if (textBytes + event.getBodyLength() > MAX_TEXT_BYTES) {
      return false;
    }
    LoggedStatement statement =
        new LoggedStatement(database, header, QueryEvent.parse(event, event.readBody()), server);
    if (statement.changesExistingTables()) {
      statements.put(transactionOffset, statement);
      textBytes += statement.getTextLength();
    }
    return true;
  }
}
