package io.schemalog.binlog.translate;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.row.TableDecoder;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.MergeTables;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowBatch;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** {@code decoder} is null for a table in another database, or with an unknown definition. */
  private record MappedTable(
      byte[] body,
      String name,
      int columnCount,
      boolean isMyIsam,
      @Nullable TableDecoder decoder) {}

  private final String database;
  private final ServerFacts server;
  private final RowLimit limit;
  private final Function<String, @Nullable TableDefinition> definitions;
  private final Map<Long, MappedTable> tablesById = new HashMap<>();

  /** By the name of a table in another database, the tracked tables that may be its members. */
  private final Map<String, Set<String>> possibleMembers = new HashMap<>();

  /** The tables of other databases in the latest run of maps with one column count. */
  private final List<MappedTable> possibleMergeTables = new ArrayList<>();

  private final Map<String, String> mergeCauses = new HashMap<>();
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

  /**
   * Returns the cause for each table that the transaction may have written through another
   * database.
   */
  Map<String, String> getMergeCauses() {
    return mergeCauses;
  }

  void startTransaction() {
    possibleMembers.clear();
    possibleMergeTables.clear();
    mergeCauses.clear();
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
      cached = createMappedTable(Arrays.copyOfRange(body.array(), start, end), body);
      tablesById.put(tableId, cached);
    }
    recordMembership(cached);
  }

  /** MySQL maps the members of a MERGE table directly after it, and logs no rows for them. */
  private void recordMembership(MappedTable table) {
    if (!possibleMergeTables.isEmpty()
        && possibleMergeTables.getFirst().columnCount != table.columnCount) {
      possibleMergeTables.clear();
    }
    if (table.decoder == null) {
      possibleMergeTables.add(table);
    } else if (table.isMyIsam) {
      for (MappedTable merge : possibleMergeTables) {
        possibleMembers.computeIfAbsent(merge.name, _ -> new HashSet<>()).add(table.name);
      }
    } else {
      possibleMergeTables.clear();
    }
  }

  void readRows(BinlogEvent event, RowSpool spool) throws UnfollowableException, IOException {
    long tableId = event.getHead().readLittleEndian(TABLE_ID_LENGTH);
    MappedTable table = tablesById.get(tableId);
    if (table == null) {
      throw new MalformedDataException("a row event has no table map for id " + tableId);
    }
    TableDecoder decoder = table.decoder;
    possibleMergeTables.clear();
    if (decoder == null) {
      for (String member : possibleMembers.getOrDefault(table.name, Set.of())) {
        mergeCauses.put(member, "a write through possible MERGE table " + table.name);
      }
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

  private MappedTable createMappedTable(byte[] bytes, EventReader body)
      throws UnfollowableException {
    String tableDatabase = body.readName();
    String table = body.readName();
    int columnCount =
        new EventReader(body.array(), body.position(), body.remaining()).readPackedSize();
    if (!server.isSameName(tableDatabase, database)) {
      return new MappedTable(bytes, tableDatabase + "." + table, columnCount, false, null);
    }
    try {
      TableDefinition definition = definitions.apply(table);
      if (definition == null) {
        throw new UnfollowableException("the history lacks it, as after DDL with sql_log_bin=0");
      } else if (UnknownDefinitions.isPlaceholder(definition)) {
        return new MappedTable(bytes, table, columnCount, false, null);
      }
      return new MappedTable(
          bytes,
          table,
          columnCount,
          MergeTables.isMyIsamTable(definition),
          new TableDecoder(table, definition, body, server));
    } catch (UnfollowableException failure) {
      throw addTable(table, failure);
    }
  }

  private static UnfollowableException addTable(String table, UnfollowableException failure) {
    return new UnfollowableException("table `" + table + "`: " + failure.getMessage());
  }
}
