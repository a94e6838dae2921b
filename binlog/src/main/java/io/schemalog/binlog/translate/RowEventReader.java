package io.schemalog.binlog.translate;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.row.TableDecoder;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowBatch;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads table maps and row events. Every transaction repeats its table maps, so one is checked only
 * when its bytes or the history have changed. Confined to one thread.
 */
final class RowEventReader {
  private static final String ROW_SUBJECT = "a changed row with its images";

  private static final int MAX_CACHED_MAPS = 20_000;
  private static final int TABLE_ID_LENGTH = 6;

  /** {@code decoder} is null for a table in another database. */
  private record MappedTable(byte[] body, @Nullable TableDecoder decoder) {}

  private final String database;
  private final ServerFacts server;
  private final RowLimit limit;
  private final Function<String, @Nullable TableDefinition> definitions;
  private final Map<Long, MappedTable> tablesById = new HashMap<>();
  private TableDecoder.Buffers buffers;
  private ByteWriter images = new ByteWriter();

  RowEventReader(
      String database,
      ServerFacts server,
      RowLimit limit,
      Function<String, @Nullable TableDefinition> definitions) {
    this.database = database;
    this.server = server;
    this.limit = limit;
    this.buffers = new TableDecoder.Buffers(limit.maxBytes());
    this.definitions = definitions;
  }

  /** Call between transactions. */
  void limitCache() {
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

  void readRows(BinlogEvent event, RowSpool spool) throws UnfollowableException, IOException {
    long tableId = event.getHead().readLittleEndian(TABLE_ID_LENGTH);
    MappedTable table = tablesById.get(tableId);
    if (table == null) {
      throw new MalformedDataException("a row event has no table map for id " + tableId);
    }
    TableDecoder decoder = table.decoder;
    if (decoder == null) {
      return;
    }
    try {
      limit.checkSize(ROW_SUBJECT, event.getBodyLength() - TABLE_ID_LENGTH);
      EventReader body = event.readBody();
      body.skip(TABLE_ID_LENGTH);
      images.clear();
      int rowCount = decoder.writeRows(event.getType(), body, images, buffers);
      limit.checkSize(ROW_SUBJECT, images.size());
      if (rowCount > 0) {
        spool.addBatch(new RowBatch(decoder.getTable(), 0, rowCount, images.toByteArray()));
      }
    } catch (UnfollowableException failure) {
      throw addTable(decoder.getTable(), failure);
    } catch (BufferOverflowException _) {
      String message = ROW_SUBJECT + " has too many bytes, and " + limit.describeLimit();
      throw addTable(decoder.getTable(), new UnfollowableException(message));
    }
    if (images.size() > RowSpool.BLOCK_BYTES) {
      images = new ByteWriter();
      buffers = new TableDecoder.Buffers(limit.maxBytes());
    }
  }

  private @Nullable TableDecoder createDecoder(EventReader body) throws UnfollowableException {
    String tableDatabase = readName(body);
    String table = readName(body);
    if (!(server.foldsNames()
        ? tableDatabase.equalsIgnoreCase(database)
        : tableDatabase.equals(database))) {
      return null;
    }
    try {
      TableDefinition definition = definitions.apply(table);
      if (definition == null) {
        throw new UnfollowableException("the history lacks it, as after DDL with sql_log_bin=0");
      }
      return new TableDecoder(table, definition, body, server);
    } catch (UnfollowableException failure) {
      throw addTable(table, failure);
    }
  }

  private static String readName(EventReader body) {
    String name = body.readString(body.readPackedSize());
    body.skip(1);
    return name;
  }

  private static UnfollowableException addTable(String table, UnfollowableException failure) {
    return new UnfollowableException("table `" + table + "`: " + failure.getMessage());
  }
}
