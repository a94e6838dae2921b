package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.stream.TableFilter;

/**
 * A named stream reader's position on one shard, as a server last saw it. It is stored as a system
 * record.
 *
 * @param index the last log entry that its consumer had taken
 * @param lagMillis its lag at {@code seenMillis}
 */
public record ReaderRecord(
    String name,
    TableFilter filter,
    long index,
    long seenMillis,
    long lagMillis,
    boolean isConnected) {
  /** The name of a {@code stream} command that gives none. It is not stored. */
  public static final String DEFAULT_NAME = "stream";

  public static final String KEY_PREFIX = "reader/";

  /** Its version orders the writes, so that a delayed one cannot replace newer records. */
  public static final String GUARD_KEY = "reader-writes";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_STORED_BYTES = 1024;

  /** Returns the key of the record of reader {@code name}. */
  public static String getKey(String name) {
    return KEY_PREFIX + name;
  }

  public ReaderRecord withConnected(boolean connected) {
    return new ReaderRecord(name, filter, index, seenMillis, lagMillis, connected);
  }

  /** Returns the stored form. A long filter is stored as all tables, which keeps the log small. */
  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    encode(writer);
    if (writer.size() <= MAX_STORED_BYTES) {
      return writer.toByteArray();
    }
    TableFilter allTables =
        (filter.selectsAll() ? TableFilter.ALL : TableFilter.ABBREVIATED)
            .withNewNames(filter.takesNewNames());
    return new ReaderRecord(name, allTables, index, seenMillis, lagMillis, isConnected).toBytes();
  }

  public static ReaderRecord fromRecord(SystemRecord record) {
    ByteReader reader = new ByteReader(record.value());
    int version = reader.readVarInt();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(record.key() + " has unsupported format " + version);
    }
    return decode(reader);
  }

  void encode(ByteWriter writer) {
    writer.writeString(name);
    filter.encode(writer);
    writer.writeVarLong(index);
    writer.writeVarLong(seenMillis);
    writer.writeVarLong(lagMillis);
    writer.writeBoolean(isConnected);
  }

  static ReaderRecord decode(ByteReader reader) {
    return new ReaderRecord(
        reader.readString(),
        TableFilter.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }
}
