package io.schemalog.protocol.stream;

import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.change.RowBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of one log entry. A record names the fingerprint of each definition in effect at
 * its position, so its bytes are the same for every reader and neither side keeps per-table state.
 */
public sealed interface StreamRecord {
  int ROWS_TAG = 1;

  Codec<StreamRecord> CODEC =
      TaggedCodec.builder(StreamRecord.class)
          .add(ROWS_TAG, Rows.class, Rows::encode, Rows::decode)
          .add(2, Ddl.class, Ddl::encode, Ddl::decode)
          .add(3, MysqlRows.class, MysqlRows::encode, MysqlRows::decode)
          .add(80, Committed.class, Committed::encode, Committed::decode)
          .build();

  LogPosition position();

  long timestampMillis();

  /** Returns when {@code record} took effect, which on MySQL precedes its timestamp. */
  static long getCommitMillis(StreamRecord record) {
    return record instanceof Committed committed
        ? committed.commitMillis()
        : record.timestampMillis();
  }

  /** Returns the content of a {@link Committed}, or else {@code record}. */
  static StreamRecord unwrapRecord(StreamRecord record) {
    return record instanceof Committed committed ? committed.content() : record;
  }

  /** Returns the fingerprints that this record names, in the order of its encoding. */
  Stream<Fingerprint> streamFingerprints();

  /** Returns the part of this record that {@code filter} selects, or null if there is none. */
  @Nullable StreamRecord select(TableFilter filter);

  /** Appends the part of {@code record} that {@code filter} selects, if any. */
  static void encodeSelected(StreamRecord record, TableFilter filter, ByteWriter writer) {
    StreamRecord selected = record.select(filter);
    if (selected != null) {
      CODEC.encode(selected, writer);
    }
  }

  /** Decodes the concatenated records of a {@link StreamMessage.Batch}. */
  static List<StreamRecord> decodeAll(byte[] bytes) {
    List<StreamRecord> records = new ArrayList<>();
    ByteReader reader = new ByteReader(bytes);
    while (reader.remaining() > 0) {
      records.add(CODEC.decode(reader));
    }
    return records;
  }

  /** Returns those of the concatenated records in {@code bytes} that match {@code predicate}. */
  static byte[] filterAll(byte[] bytes, Predicate<StreamRecord> predicate) {
    ByteWriter writer = new ByteWriter(bytes.length);
    decodeAll(bytes).stream().filter(predicate).forEach(record -> CODEC.encode(record, writer));
    return writer.finish();
  }

  /** Visits the fingerprints of the concatenated records in order, without decoding their rows. */
  static void forEachFingerprint(
      byte[] bytes, Consumer<Fingerprint> visitor, Consumer<Ddl> ddlVisitor) {
    for (ByteReader reader = new ByteReader(bytes); reader.remaining() > 0; ) {
      if (bytes[reader.position()] == ROWS_TAG) {
        reader.skip(1);
        var _ = LogPosition.decode(reader);
        reader.readVarLong();
        for (int tableCount = reader.readLength(); tableCount > 0; tableCount--) {
          visitor.accept(Fingerprint.decode(reader));
          reader.readVarLong();
          RowBatch.skip(reader);
        }
      } else {
        StreamRecord record = CODEC.decode(reader);
        record.streamFingerprints().forEach(visitor);
        if (unwrapRecord(record) instanceof Ddl ddl) {
          ddlVisitor.accept(ddl);
        }
      }
    }
  }

  /** Returns the timestamp of the first of the concatenated records, without decoding its rows. */
  static long readFirstTimestampMillis(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 1, bytes.length - 1);
    var _ = LogPosition.decode(reader);
    return reader.readVarLong();
  }

  private static <T> List<T> retainMatching(List<T> elements, Predicate<T> predicate) {
    List<T> retained = new ArrayList<>(elements);
    retained.removeIf(predicate.negate());
    return retained;
  }

  /** One whole transaction, or a part of a snapshot. */
  record Rows(LogPosition position, long timestampMillis, List<TableRows> tables)
      implements StreamRecord {
    /** Writes what precedes {@code tableCount} encoded {@link TableRows} in {@link #CODEC}. */
    public static void encodePrefix(
        LogPosition position, long timestampMillis, int tableCount, ByteWriter writer) {
      writer.writeByte(ROWS_TAG);
      position.encode(writer);
      writer.writeVarLong(timestampMillis);
      writer.writeVarInt(tableCount);
    }

    @Override
    public Stream<Fingerprint> streamFingerprints() {
      return tables.stream().map(TableRows::fingerprint);
    }

    @Override
    public @Nullable Rows select(TableFilter filter) {
      List<TableRows> selected = retainMatching(tables, rows -> filter.matches(rows.rows.table()));
      return selected.isEmpty() ? null : new Rows(position, timestampMillis, selected);
    }

    private void encode(ByteWriter writer) {
      position.encode(writer);
      writer.writeVarLong(timestampMillis);
      writer.writeList(tables, TableRows::encode);
    }

    private static Rows decode(ByteReader reader) {
      return new Rows(
          LogPosition.decode(reader), reader.readVarLong(), reader.readList(TableRows::decode));
    }
  }

  /**
   * A transaction of MySQL, or one of the consecutive parts of a large one.
   *
   * @param laterTables the tables that have rows in later parts
   */
  record MysqlRows(Rows rows, String gtid, List<String> laterTables) implements StreamRecord {
    @Override
    public LogPosition position() {
      return rows.position;
    }

    @Override
    public long timestampMillis() {
      return rows.timestampMillis;
    }

    @Override
    public Stream<Fingerprint> streamFingerprints() {
      return rows.streamFingerprints();
    }

    @Override
    public @Nullable MysqlRows select(TableFilter filter) {
      Rows selected = rows.select(filter);
      return selected == null
          ? null
          : new MysqlRows(selected, gtid, retainMatching(laterTables, filter::matches));
    }

    private void encode(ByteWriter writer) {
      rows.encode(writer);
      writer.writeString(gtid);
      writer.writeStrings(laterTables);
    }

    private static MysqlRows decode(ByteReader reader) {
      return new MysqlRows(Rows.decode(reader), reader.readString(), reader.readStrings());
    }
  }

  /** A record of MySQL with its commit time. */
  record Committed(StreamRecord content, long commitMillis) implements StreamRecord {
    @Override
    public LogPosition position() {
      return content.position();
    }

    @Override
    public long timestampMillis() {
      return content.timestampMillis();
    }

    @Override
    public Stream<Fingerprint> streamFingerprints() {
      return content.streamFingerprints();
    }

    @Override
    public @Nullable Committed select(TableFilter filter) {
      StreamRecord selected = content.select(filter);
      return selected == null ? null : new Committed(selected, commitMillis);
    }

    /** Starts as every record does, for {@link #readFirstTimestampMillis}. */
    private void encode(ByteWriter writer) {
      position().encode(writer);
      writer.writeVarLong(timestampMillis());
      writer.writeVarLong(commitMillis);
      CODEC.encode(content, writer);
    }

    private static Committed decode(ByteReader reader) {
      var _ = LogPosition.decode(reader);
      reader.readVarLong();
      long commitMillis = reader.readVarLong();
      return new Committed(CODEC.decode(reader), commitMillis);
    }
  }

  /**
   * Consecutive rows of one table.
   *
   * @param firstRowNumber assigned before filtering, so that all readers number a row alike
   */
  record TableRows(Fingerprint fingerprint, long firstRowNumber, RowBatch rows) {
    /** Writes what precedes the encoded {@link RowBatch}. */
    public static void encodePrefix(
        Fingerprint fingerprint, long firstRowNumber, ByteWriter writer) {
      fingerprint.encode(writer);
      writer.writeVarLong(firstRowNumber);
    }

    private void encode(ByteWriter writer) {
      encodePrefix(fingerprint, firstRowNumber, writer);
      rows.encode(writer);
    }

    private static TableRows decode(ByteReader reader) {
      return new TableRows(
          Fingerprint.decode(reader), reader.readVarLong(), RowBatch.decode(reader));
    }
  }

  /** One saved schema change, or the definition of one table of a snapshot. */
  record Ddl(
      LogPosition position,
      long timestampMillis,
      String changeId,
      String sql,
      @Nullable String rolloutId,
      List<TableEffect> tables)
      implements StreamRecord {
    /** Returns the record that precedes the rows of {@code table} in a snapshot. */
    public static Ddl createSnapshotDefinition(
        LogPosition position, long timestampMillis, String table, Fingerprint fingerprint) {
      TableEffect effect = new TableEffect(table, null, fingerprint, null, List.of());
      return new Ddl(position, timestampMillis, "", "", null, List.of(effect));
    }

    @Override
    public Stream<Fingerprint> streamFingerprints() {
      return tables.stream()
          .flatMap(table ->
              Stream.concat(Stream.ofNullable(table.before), Stream.ofNullable(table.after)));
    }

    /** Also keeps the other name of each rename, which has the definition on that side. */
    @Override
    public @Nullable Ddl select(TableFilter filter) {
      Set<String> names = new HashSet<>();
      for (TableEffect table : tables) {
        String source = table.rowSource == null ? table.name : table.rowSource;
        if (filter.matches(table.name) || filter.matches(source)) {
          names.add(table.name);
          names.add(source);
        }
      }
      List<TableEffect> selected = retainMatching(tables, table -> names.contains(table.name));
      return selected.isEmpty()
          ? null
          : new Ddl(position, timestampMillis, changeId, sql, rolloutId, selected);
    }

    private void encode(ByteWriter writer) {
      position.encode(writer);
      writer.writeVarLong(timestampMillis);
      writer.writeString(changeId);
      writer.writeString(sql);
      writer.writeNullableString(rolloutId);
      writer.writeList(tables, TableEffect::encode);
    }

    private static Ddl decode(ByteReader reader) {
      return new Ddl(
          LogPosition.decode(reader),
          reader.readVarLong(),
          reader.readString(),
          reader.readString(),
          reader.readNullableString(),
          reader.readList(TableEffect::decode));
    }
  }

  /**
   * The effect of a schema change on one table name.
   *
   * @param rowSource the name under which the table's rows were stored before the change; null if
   *     the table is now empty or dropped
   * @param fillValues the values that existing rows get in added columns
   */
  record TableEffect(
      String name,
      @Nullable Fingerprint before,
      @Nullable Fingerprint after,
      @Nullable String rowSource,
      List<FillValue> fillValues) {
    private void encode(ByteWriter writer) {
      writer.writeString(name);
      writer.writeNullable(before, Fingerprint::encode);
      writer.writeNullable(after, Fingerprint::encode);
      writer.writeNullableString(rowSource);
      writer.writeList(fillValues, FillValue::encode);
    }

    private static TableEffect decode(ByteReader reader) {
      return new TableEffect(
          reader.readString(),
          reader.readNullable(Fingerprint::decode),
          reader.readNullable(Fingerprint::decode),
          reader.readNullableString(),
          reader.readList(FillValue::decode));
    }
  }
}
