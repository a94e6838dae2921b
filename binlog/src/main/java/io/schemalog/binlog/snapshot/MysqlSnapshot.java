package io.schemalog.binlog.snapshot;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.stream.TableFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the selected tables of MySQL's primary had at one saved position. Every method but
 * {@link #close} blocks, and is confined to one thread at a time.
 *
 * <p>A read view does not cover definitions: after a rename it would return another table's or
 * column's values. So a chunk is returned only once the log has all DDL that preceded its read, and
 * none of that has changed the table's columns or rows. Later chunks are read in the meantime.
 */
final class MysqlSnapshot implements AutoCloseable {
  /** Connects on first use. */
  @FunctionalInterface
  interface ViewSupplier {
    ReadView getView() throws SQLException;
  }

  private final MysqlConnector connector;
  private final String database;
  private final AppliedLog log;
  private final SnapshotLimits.Allocation allocation;
  private final List<ReadView> views = new CopyOnWriteArrayList<>();
  private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();

  /** The chunks that have been read and not returned, which can be of several tables. */
  private final Queue<Chunk> chunks = new ArrayDeque<>();

  private @Nullable SnapshotCut cut;
  private Iterator<String> unreadTables = Collections.emptyIterator();
  private @Nullable TableReader reader;

  /** Takes ownership of {@code allocation}. */
  MysqlSnapshot(
      MysqlConnector connector,
      String database,
      AppliedLog log,
      SnapshotLimits.Allocation allocation) {
    this.connector = connector;
    this.database = database;
    this.log = log;
    this.allocation = allocation;
  }

  /** Called once, first. Returns the position of the rows. */
  LogPosition open(TableFilter filter) throws SQLException {
    cut = SnapshotCut.openView(connectView(), this::connectView, log, filter, allocation);
    unreadTables = cut.tables().keySet().iterator();
    return cut.position();
  }

  /**
   * Returns the rows of one of the tables, in the row codec. All tables are read whole, in name
   * order. Failures are {@link UncheckedIOException}s, or a {@link SnapshotRefusedException} if
   * they would recur in any other snapshot.
   */
  Iterator<byte[]> scanRows(String table) {
    return new Iterator<>() {
      private Chunk chunk = new Chunk(List.of(), GtidSet.EMPTY, 0, false);
      private Iterator<byte[]> rows = Collections.emptyIterator();
      private boolean isComplete;

      @Override
      public boolean hasNext() {
        try {
          while (!rows.hasNext() && !isComplete) {
            advanceRows();
          }
          return rows.hasNext();
        } catch (SQLException failure) {
          close();
          throw new UncheckedIOException(
              new IOException("the snapshot has failed: " + failure.getMessage(), failure));
        } catch (RuntimeException failure) {
          close();
          throw failure;
        }
      }

      @Override
      public byte[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return rows.next();
      }

      private void advanceRows() throws SQLException {
        allocation.removeBytes(chunk.chargedBytes());
        isComplete = chunk.isLast();
        // Releases the returned rows before further ones are read.
        chunk = new Chunk(List.of(), GtidSet.EMPTY, 0, false);
        rows = Collections.emptyIterator();
        if (isComplete) {
          allocation.trimReservation();
          RowOverlay overlay = requireNonNull(cut).overlays().get(table);
          rows = overlay == null ? rows : overlay.iterateRows();
        } else {
          chunk = takeChunk(table);
          rows = chunk.rows().iterator();
        }
      }
    };
  }

  /** Thread-safe, and does not wait for the rest of a result. */
  @Override
  public void close() {
    closed.complete(null);
    views.forEach(ReadView::close);
    allocation.close();
  }

  /** Thread-safe. */
  void runAfterClose(Runnable listener) {
    var _ = closed.thenRun(listener);
  }

  private ReadView connectView() throws SQLException {
    ReadView view = new ReadView(connector, database);
    views.add(view);
    if (closed.isDone()) {
      view.close();
    }
    return view;
  }

  private Chunk takeChunk(String table) throws SQLException {
    while (chunks.isEmpty()
        || (!log.isSaved(chunks.element().executed())
            && (reader != null || unreadTables.hasNext())
            && allocation.mayReadAhead())) {
      TableReader current = reader != null ? reader : new TableReader(unreadTables.next());
      Chunk chunk = current.readChunk();
      chunks.add(chunk);
      reader = chunk.isLast() ? null : current;
    }
    Chunk chunk = chunks.remove();
    checkUnchanged(table, log.waitUntilSaved(chunk.executed()).history());
    return chunk;
  }

  /** A change of indexes or defaults does not matter. After a rebuild, the scan itself fails. */
  private void checkUnchanged(String table, SchemaHistory history) throws SQLException {
    long index = requireNonNull(cut).position().index();
    TableDefinition expected = requireNonNull(cut.tables().get(table));
    if (history.oldestIndex() > index
        || !history
            .getChangeIndexes(table)
            .takeWhile(changeIndex -> changeIndex > index)
            .map(changeIndex -> requireNonNull(history.findChange(changeIndex)).findTable(table))
            .allMatch(transition -> keepsColumns(requireNonNull(transition), expected))) {
      throw new SQLException("table `" + table + "` has changed since the snapshot began");
    }
  }

  private static boolean keepsColumns(TableTransition transition, TableDefinition expected) {
    TableVersion after = transition.after();
    return after != null
        && !transition.isReplacement()
        && FillValue.findUnloggedCause(transition.fillValues()) == null
        && expected.columns().stream()
            .allMatch(column -> {
              Column current = after.definition().findColumnById(column.id());
              return current != null
                  && current.name().equals(column.name())
                  && current.type().equals(column.type())
                  && Objects.equals(current.generation(), column.generation());
            });
  }

  /** Reads a table without the rows of its overlay, and then counts those if necessary. */
  private final class TableReader {
    private final String table;
    private final @Nullable RowOverlay overlay;
    private TableScan scan;
    private boolean isCounting;

    private TableReader(String table) {
      this.table = table;
      overlay = requireNonNull(cut).overlays().get(table);
      scan = startScan(views.getFirst());
    }

    private Chunk readChunk() throws SQLException {
      if (UnknownDefinitions.isPlaceholder(requireNonNull(cut).tables().get(table))) {
        // No rows of such a table are streamed, so only a reader that accepts that gets here.
        return new Chunk(List.of(), GtidSet.EMPTY, 0, true);
      }
      Chunk chunk;
      try {
        chunk = scan.readChunk();
      } catch (SQLException failure) {
        throw new SQLException(
            "cannot read table `" + table + "`: " + failure.getMessage(), failure);
      }
      if (overlay == null) {
        return chunk;
      } else if (isCounting) {
        overlay.countRows(chunk.rows());
        allocation.removeBytes(chunk.chargedBytes());
        return new Chunk(List.of(), chunk.executed(), 0, chunk.isLast());
      } else if (chunk.isLast() && overlay.needsCounts()) {
        isCounting = true;
        scan = startScan(views.getLast());
      }
      return new Chunk(
          overlay.selectUnchangedRows(chunk.rows()),
          chunk.executed(),
          chunk.chargedBytes(),
          chunk.isLast() && !isCounting);
    }

    private TableScan startScan(ReadView view) {
      return view.scanTable(
          table, requireNonNull(requireNonNull(cut).tables().get(table)), allocation);
    }
  }
}
