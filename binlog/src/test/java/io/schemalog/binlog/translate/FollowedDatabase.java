package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.BinlogOffset;
import io.schemalog.binlog.event.BinlogScanner;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.follow.DumpScanner;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.schema.FirstDefinitions;
import io.schemalog.binlog.snapshot.Chunk;
import io.schemalog.binlog.snapshot.ReadView;
import io.schemalog.binlog.snapshot.SnapshotLimits;
import io.schemalog.binlog.snapshot.TableScan;
import io.schemalog.binlog.source.Attempts;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.change.SourceRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The database {@code orders} of a real server, with the history and the mirror of its rows that a
 * translator gives for the server's binary log file.
 */
final class FollowedDatabase implements AutoCloseable {
  private static final int MAGIC_LENGTH = 4;
  private static final int CHECKSUM_LENGTH = 4;
  private static final String FILE_NAME = "binlog.000001";

  final LocalMysql mysql;

  final List<SourceRecord> records = new ArrayList<>();
  final Map<String, List<byte[]>> mirror = new HashMap<>();
  final List<String> unloggedCauses = new ArrayList<>();
  SchemaHistory history;
  SourceState state;
  MysqlSession session;

  /** Runs between each query of the translator and its scan of the later events. */
  String statementBeforeLookahead;

  /**
   * Lets statements follow an unlogged change before {@link #follow}. The refused table is then
   * read at the end of the log, and must have the rows that were streamed since its last DDL.
   */
  boolean defersSnapshots;

  /** Otherwise a wrongly resolved statement could pass for one that MySQL has not logged. */
  boolean expectsUnloggedDdl;

  /** The translator's, from the next {@link #resume} on. */
  MysqlConnector connector;

  private final Path directory;
  private BinlogTranslator translator;
  private GtidSet resumeSet;
  private long fileOffset;
  private boolean isSkipping;

  /** The tables whose reader was refused, and which get a snapshot at the end of the log. */
  private final Set<String> refusedTables = new HashSet<>();

  FollowedDatabase(LocalMysql mysql, Path directory) {
    this.mysql = mysql;
    this.connector = mysql;
    this.directory = directory;
    try {
      reset();
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Empties the server and its binary log, and attaches to the empty database. */
  void reset() throws Exception {
    close();
    session = new MysqlSession(mysql);
    for (String sql :
        List.of(
            "SET foreign_key_checks = 0",
            "DROP DATABASE IF EXISTS orders",
            "DROP DATABASE IF EXISTS other",
            "CREATE DATABASE orders CHARSET utf8mb4",
            "CREATE DATABASE other",
            session.getVersion().getLogResetStatement(),
            "USE orders",
            "SET sql_mode = DEFAULT, foreign_key_checks = 1")) {
      session.execute(sql);
    }
    history = SchemaHistory.empty(0);
    records.clear();
    attach();
  }

  /** Starts from the current definitions and a snapshot. */
  void attach() throws Exception {
    FirstDefinitions first = FirstDefinitions.read(mysql, "orders", history);
    history = history.apply(first.change(), getNextPosition());
    state = first.state();
    mirror.clear();
    refusedTables.clear();
    mirror.putAll(readSnapshot());
    resume();
  }

  /** Replaces the translator, as a new leader does with the state from a checkpoint. */
  void resume() throws Exception {
    if (translator != null) {
      translator.close();
    }
    ByteWriter writer = new ByteWriter();
    state.encode(writer);
    state = SourceState.decode(new ByteReader(writer.toByteArray()));
    Queue<SourceRecord> logged = new ArrayDeque<>(records);
    logged.removeIf(record -> !record.gtid().equals(state.lastGtid()));
    translator =
        new BinlogTranslator(
            "orders",
            /* shardCount= */ 1,
            new ServerFacts(connector),
            this::scanEvents,
            () -> history,
            () -> Attempts.EMPTY,
            state,
            logged::poll,
            directory.resolve("spool"),
            RowLimit.LARGEST);
    translator.inspectServer();
    resumeSet = state.getResumeSet();
    fileOffset = MAGIC_LENGTH;
  }

  void execute(String... statements) throws SQLException {
    for (String sql : statements) {
      session.execute(sql);
    }
  }

  /** Executes {@code statements}, and checks the history and the mirror after each. */
  void executeAndCheck(String... statements) throws Exception {
    for (String sql : statements) {
      session.execute(sql);
      check();
    }
  }

  void check() throws Exception {
    follow(Integer.MAX_VALUE);
    SchemaOracle.checkHistory(mysql, history);
    checkMirror();
  }

  void checkMirror() throws Exception {
    follow(Integer.MAX_VALUE);
    Map<String, List<byte[]>> tables = readSnapshot();
    assertThat(mirror.keySet()).isEqualTo(tables.keySet());
    tables.forEach((table, rows) ->
        assertThat(formatRows(table, mirror.get(table)))
            .as(table)
            .isEqualTo(formatRows(table, rows)));
  }

  /** Applies the unread events, or their first {@code maxRecordCount} records. */
  void follow(int maxRecordCount) throws Exception {
    int remainingCount = maxRecordCount;
    try (RandomAccessFile file =
        new RandomAccessFile(directory.resolve("data").resolve(FILE_NAME).toFile(), "r")) {
      while (fileOffset < file.length()) {
        file.seek(fileOffset + EventTypes.LENGTH_OFFSET);
        byte[] event = new byte[Integer.reverseBytes(file.readInt()) - CHECKSUM_LENGTH];
        file.seek(fileOffset);
        file.readFully(event);
        fileOffset += event.length + CHECKSUM_LENGTH;
        BinlogEvent parsed = new BinlogEvent(event, 0, event.length);
        parsed.setFileName(FILE_NAME);
        try (SourceTransaction transaction =
            isSkipped(event) ? null : translator.acceptEvent(parsed)) {
          for (SourceRecord record;
              transaction != null && (record = transaction.readRecord()) != null; ) {
            applyRecord(record);
            if (--remainingCount == 0) {
              return;
            }
          }
        }
      }
    }
    if (!refusedTables.isEmpty()) {
      Map<String, List<byte[]>> tables = readSnapshot();
      for (String table : refusedTables) {
        assertThat(formatRows(table, tables.get(table)).containsAll(formatRows(table)))
            .as("table %s has the streamed rows %s", table, formatRows(table))
            .isTrue();
        mirror.put(table, tables.get(table));
      }
      refusedTables.clear();
    }
  }

  /** Returns the mirror's rows of {@code table} as sorted text. */
  List<String> formatRows(String table) {
    return formatRows(table, mirror.get(table));
  }

  Map<String, List<byte[]>> readSnapshot() throws SQLException {
    Map<String, List<byte[]>> tables = new HashMap<>();
    Map<String, TableDefinition> definitions = history.catalog().toSortedMap();
    try (ReadView view = new ReadView(mysql, "orders")) {
      view.start(GtidSet.EMPTY);
      for (String table : definitions.keySet()) {
        tables.put(table, new ArrayList<>());
        try (var allocation = new SnapshotLimits(RowLimit.LARGEST).allocate()) {
          TableScan scan = view.scanTable(table, definitions.get(table), allocation);
          Chunk chunk;
          do {
            chunk = scan.readChunk();
            tables.get(table).addAll(chunk.rows());
          } while (!chunk.isLast());
        }
      }
    }
    return tables;
  }

  @Override
  public void close() throws IOException, SQLException {
    if (session != null) {
      session.close();
      translator.close();
    }
  }

  List<String> formatRows(String table, List<byte[]> rows) {
    TableDefinition definition = history.catalog().find(table);
    return rows.stream()
        .map(row -> Arrays.deepToString(RowCodec.decode(definition.columnTypes(), row)))
        .sorted()
        .toList();
  }

  /** Omits what the server would not send. */
  private boolean isSkipped(byte[] event) {
    EventReader body =
        new EventReader(event, EventTypes.HEADER_LENGTH, event.length - EventTypes.HEADER_LENGTH);
    switch (event[EventTypes.TYPE_OFFSET]) {
      case EventTypes.GTID -> isSkipping = resumeSet.contains(GtidEvent.parse(body).gtid());
      case EventTypes.TAGGED_GTID ->
          isSkipping = resumeSet.contains(GtidEvent.parseTagged(body).gtid());
      default -> {}
    }
    return isSkipping;
  }

  private void applyRecord(SourceRecord original) throws SQLException {
    ByteWriter writer = new ByteWriter();
    original.encode(writer);
    SourceRecord record = SourceRecord.decode(new ByteReader(writer.toByteArray()));
    records.add(record);
    state = state.advance(record);
    if (record.change() != null) {
      applyChange(record.change());
    }
    for (RowBatch batch : record.batches()) {
      assertThat(batch.versionIndex()).isEqualTo(history.findCurrent(batch.table()).index());
      List<byte[]> rows = mirror.get(batch.table());
      for (RowImages images : batch.decodeRows()) {
        if (images.before() != null
            && (!refusedTables.contains(batch.table())
                || rows.stream().anyMatch(row -> Arrays.equals(row, images.before())))) {
          rows.remove(
              IntStream.range(0, rows.size())
                  .filter(index -> Arrays.equals(rows.get(index), images.before()))
                  .findFirst()
                  .orElseThrow(() ->
                      new AssertionError(
                          formatRows(batch.table())
                              + " lacks "
                              + formatRows(batch.table(), List.of(images.before())))));
        }
        if (images.after() != null) {
          rows.add(images.after());
        }
      }
    }
  }

  private void applyChange(SchemaChange change) throws SQLException {
    Map<String, List<byte[]>> oldRows = new HashMap<>(mirror);
    Set<String> oldRefused = Set.copyOf(refusedTables);
    SchemaHistory before = history;
    if (!expectsUnloggedDdl && change.ddl().equals(UnloggedWrites.INVALIDATION_TEXT)) {
      assertThat(change.tables())
          .allMatch(table ->
              table instanceof TableChange.Alter alter
                  && alter.definition().equals(before.catalog().find(alter.name())));
    }
    history = history.apply(change, getNextPosition());
    for (TableChange table : change.tables()) {
      refusedTables.remove(table.name());
      switch (table) {
        case TableChange.Create _ -> mirror.put(table.name(), new ArrayList<>());
        case TableChange.Drop _ -> mirror.remove(table.name());
        case TableChange.Alter alter -> {
          String cause = FillValue.findUnloggedCause(alter.fillValues());
          if (cause != null) {
            unloggedCauses.add(table.name() + ": " + cause);
          }
          if (cause != null && !defersSnapshots) {
            mirror.put(table.name(), readSnapshot().get(table.name()));
          } else if (cause != null || oldRefused.contains(alter.sourceName())) {
            refusedTables.add(table.name());
            mirror.put(table.name(), new ArrayList<>());
          } else {
            RowConverter converter =
                RowConverter.between(
                    before.catalog().find(alter.sourceName()),
                    alter.definition(),
                    alter.fillValues());
            mirror.put(
                table.name(),
                new ArrayList<>(
                    oldRows.get(alter.sourceName()).stream().map(converter::convert).toList()));
          }
        }
      }
    }
  }

  private LogPosition getNextPosition() {
    return new LogPosition(0, 1, history.knownIndex() + 1);
  }

  private boolean scanEvents(BinlogOffset start, BinlogScanner.Visitor visitor) throws IOException {
    if (statementBeforeLookahead != null) {
      try {
        session.execute(statementBeforeLookahead);
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }
    return new DumpScanner(mysql).scanEvents(start, visitor);
  }
}
