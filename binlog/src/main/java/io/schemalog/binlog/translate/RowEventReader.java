package io.schemalog.binlog.translate;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.row.TableDecoder;
import io.schemalog.binlog.row.TableMap;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowBatch;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads table maps and row events. Every transaction repeats its table maps, so one is checked only
 * when its bytes or the history have changed. Confined to one thread.
 */
final class RowEventReader {
  private static final int MAX_CACHED_MAPS = 20_000;
  private static final int TABLE_ID_LENGTH = 6;

  /** {@code decoder} is null for a table in another database, or with an unknown definition. */
  private record MappedTable(byte[] body, @Nullable TableDecoder decoder) {}

  /** Gives the definitions of the current transaction. */
  interface Definitions {
    @Nullable TableDefinition findDefinition(String table);

    /**
     * Replaces the definition of {@code table}, which is absent, unknown or not that of its table
     * map.
     *
     * @param mismatch says so
     * @param fitsMap tests a candidate
     * @return null if the definition is unknown from this transaction on
     * @throws UnfollowableException if this transaction cannot have another change
     */
    @Nullable TableDefinition replaceDefinition(
        String table, String mismatch, Predicate<TableDefinition> fitsMap)
        throws UnfollowableException;
  }

  private final String database;
  private final ServerFacts server;
  private final RowLimit limit;
  private final Definitions definitions;
  private final Map<Long, MappedTable> tablesById = new HashMap<>();

  private TableDecoder.Buffers buffers;
  private ByteWriter images = new ByteWriter();

  RowEventReader(String database, ServerFacts server, RowLimit limit, Definitions definitions) {
    this.database = database;
    this.server = server;
    this.limit = limit;
    this.buffers = new TableDecoder.Buffers(limit.maxBytes());
    this.definitions = definitions;
  }

  void startTransaction() {

    if (tablesById.size() > MAX_CACHED_MAPS) {
      clearCache();
    }
  }

  /** Call when a definition changes. */
  void clearCache() {
    tablesById.clear();
  }

  void readTableMap(EventReader body) throws UnfollowableException {
    long tableId = body.readLittleEndian(TABLE_ID_LENGTH);
    body.skip(2);
    int start = body.position();
    int end = start + body.remaining();
    MappedTable cached = tablesById.get(tableId);
    if (cached == null
        || !Arrays.equals(cached.body, 0, cached.body.length, body.array(), start, end)) {
      tablesById.put(
          tableId,
          new MappedTable(Arrays.copyOfRange(body.array(), start, end), createDecoder(body)));
    }
  }

  /** {@code skipCauses} gets the cause if a table of the database has rows that cannot be read. */
  void readRows(BinlogEvent event, RowSpool spool, Map<String, String> skipCauses)
      throws UnfollowableException, IOException {
    long tableId = event.getHead().readLittleEndian(TABLE_ID_LENGTH);
    MappedTable table = tablesById.get(tableId);
    if (table == null) {
      throw new MalformedDataException("a row event has no table map for id " + tableId);
    }
    TableDecoder decoder = table.decoder;
    if (decoder == null) {
      return;
    }
    long eventBytes = event.getBodyLength() - TABLE_ID_LENGTH;
    if (eventBytes > limit.maxBytes()) {
      skipLargeRow(decoder.getTable(), eventBytes > RowLimit.LARGEST.maxBytes(), skipCauses);
      return;
    }
    EventReader body = event.readBody();
    body.skip(TABLE_ID_LENGTH);
    images.clear();
    try {
      int rowCount = decoder.writeRows(event.getType(), body, images, buffers);
      if (images.size() > limit.maxBytes()) {
        skipLargeRow(decoder.getTable(), limit.equals(RowLimit.LARGEST), skipCauses);
      } else if (rowCount > 0) {
        spool.addBatch(new RowBatch(decoder.getTable(), 0, rowCount, images.toByteArray()));
      }
    } catch (UnfollowableException failure) {
      skipCauses.put(decoder.getTable(), "an unreadable row event (" + failure.getMessage() + ")");
    } catch (BufferOverflowException _) {
      skipLargeRow(decoder.getTable(), limit.equals(RowLimit.LARGEST), skipCauses);
    }
    if (images.size() > RowSpool.BLOCK_BYTES) {
      images = new ByteWriter();
      buffers = new TableDecoder.Buffers(limit.maxBytes());
    }
  }

  /** Stops the shard if a larger heap may let it continue without losing the row. */
  private void skipLargeRow(
      String table, boolean exceedsLargestLimit, Map<String, String> skipCauses)
      throws UnfollowableException {
    if (!exceedsLargestLimit) {
      throw addTable(
          table,
          new UnfollowableException(
              "a changed row with its images has too many bytes, and " + limit.describeLimit()));
    }
    skipCauses.put(table, "a row event of over " + RowLimit.LARGEST.maxBytes() + " bytes");
  }

  private @Nullable TableDecoder createDecoder(EventReader body) throws UnfollowableException {
    String tableDatabase = body.readName();
    String table = body.readName();
    if (!server.isSameName(tableDatabase, database)) {
      return null;
    }
    try {
      TableMap map = new TableMap(body, server);
      TableDefinition definition = definitions.findDefinition(table);
      String mismatch =
          definition == null || UnknownDefinitions.isPlaceholder(definition)
              ? "the history lacks its definition"
              : map.findContradiction(definition);
      if (mismatch != null) {
        definition =
            definitions.replaceDefinition(
                table, mismatch, candidate -> map.findContradiction(candidate) == null);
      }
      return definition == null ? null : new TableDecoder(table, definition, map);
    } catch (UnfollowableException failure) {
      throw addTable(table, failure);
    }
  }

  private static UnfollowableException addTable(String table, UnfollowableException failure) {
    return new UnfollowableException("table `" + table + "`: " + failure.getMessage());
  }
}
