package io.schemalog.mysql.server;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.PacketReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One connection's prepared statements and their commands. Owned by the channel's event loop. */
final class PreparedStatements {
  /** The protocol counts parameters in 16 bits. */
  private static final int MAX_PARAMETER_COUNT = 0xFFFF;

  /** The cursor flags and the iteration count. A server may always decline to open a cursor. */
  private static final int EXECUTE_OPTIONS_LENGTH = 5;

  /** Estimates the memory of a statement besides its text. */
  private static final int STATEMENT_OVERHEAD_BYTES = 256;

  private static final class Entry {
    final SessionHandler.Statement statement;
    final long reservedBytes;
    final boolean transcoded;

    /** Clients send the types only when they change. */
    final int[] parameterTypes;

    boolean hasTypes;

    @Nullable CachedColumnNames cachedNames;
    @Nullable IntObjectMap<ByteWriter> longData;

    /** Sending long data has no reply, so its failure is reported by the next execution. */
    @Nullable SqlException longDataError;

    Entry(SessionHandler.Statement statement, long reservedBytes, boolean transcoded) {
      this.statement = statement;
      this.reservedBytes = reservedBytes;
      this.transcoded = transcoded;
      this.parameterTypes = new int[statement.getParameterCount()];
    }

    /** Not for a NULL: Connector/J sends no types until some parameter has a value. */
    int getParameterType(int index) {
      if (!hasTypes) {
        throw new MalformedDataException("parameter " + index + " has a value but no type");
      }
      return parameterTypes[index];
    }
  }

  private final ClientConnection connection;
  private final ServerLimits limits;
  private final MemoryBudget statementBudget;
  private final MemoryBudget bufferBudget;
  private final HandleTable<Entry> entries = new HandleTable<>();

  private long totalLongDataLength;

  PreparedStatements(ClientConnection connection, MysqlServer server) {
    this.connection = connection;
    this.limits = server.getLimits();
    this.statementBudget = server.getPreparedBudget();
    this.bufferBudget = server.getBufferBudget();
  }

  /**
   * Registers {@code statement} and sends its id. The reply declares result columns only to clients
   * that keep their names, and whose users decide from the declaration whether there is a result to
   * read. The others get none: Connector/J would apply the declared flags to later columns by
   * position.
   */
  void add(SessionHandler.Statement statement, int sqlLength) {
    ResultLayout columns = connection.cachesColumnNames() ? statement.predictColumns() : null;
    if (statement.getParameterCount() > MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlError.TOO_MANY_PLACEHOLDERS,
          "Prepared statement contains more than " + MAX_PARAMETER_COUNT + " placeholders");
    }
    if (connection.usesDeclaredSigns()) {
      DeclaredSigns.checkPrepare(statement);
    }
    long reservedBytes =
        STATEMENT_OVERHEAD_BYTES
            + sqlLength
            + Integer.BYTES * (long) statement.getParameterCount()
            + statement.estimateParsedBytes();
    if (entries.size() >= limits.maxPreparedStatements()
        || !statementBudget.tryReserve(reservedBytes)) {
      throw new SqlException(
          SqlError.TOO_MANY_PREPARED_STATEMENTS,
          "A connection can hold %d prepared statements, and all connections %d bytes of them"
              .formatted(limits.maxPreparedStatements(), limits.maxPreparedBytes()));
    }

    Entry entry = new Entry(statement, reservedBytes, connection.isStatementTranscoded());
    entry.cachedNames = connection.cachesColumnNames() ? new CachedColumnNames(columns) : null;
    connection.sendPrepared(entries.add(entry), statement.getParameterCount(), columns);
  }

  void execute(PacketReader packet) {
    Entry entry = getEntry(packet.readInt4());

    if (entry.transcoded) {
      connection.markStatementTranscoded();
    }
    @Nullable Object[] arguments;
    try {
      arguments = readArguments(entry, packet);
    } finally {
      discardLongData(entry);
    }
    if (connection.usesDeclaredSigns()) {
      DeclaredSigns.checkArguments(entry.statement, entry.parameterTypes, arguments);
    }
    connection.setCachedNames(entry.cachedNames);
    entry.statement.execute(arguments);
  }

  void appendLongData(PacketReader packet) {
    Entry entry = entries.get(packet.readInt4());
    int parameterIndex = packet.readInt2();
    int length = packet.remaining();
    if (entry == null || entry.longDataError != null) {
      return;
    }
    if (parameterIndex >= entry.statement.getParameterCount()) {
      entry.longDataError =
          new SqlException(
              SqlError.WRONG_ARGUMENTS, "Long data for unknown parameter " + parameterIndex);
    } else if (totalLongDataLength + length > limits.maxPacketLength()) {
      entry.longDataError =
          new SqlException(
              SqlError.LIMIT_EXCEEDED,
              "Long data exceeds max_allowed_packet (" + limits.maxPacketLength() + " bytes)");
    } else if (!bufferBudget.tryReserve(length)) {
      entry.longDataError = bufferBudget.createOverloadError("long data");
    } else {
      if (entry.longData == null) {
        entry.longData = new IntObjectHashMap<>();
      }
      ByteWriter data = entry.longData.computeIfAbsent(parameterIndex, _ -> new ByteWriter(0));
      data.writeRaw(packet.array(), packet.skip(length), length);
      totalLongDataLength += length;
    }
  }

  void failNextExecution(int id, SqlException error) {
    Entry entry = entries.get(id);
    if (entry != null) {
      entry.longDataError = error;
    }
  }

  /** Takes only the types from an execution that is shed, since its retry will not repeat them. */
  void abandonExecution(PacketReader packet) {
    Entry entry = getEntry(packet.readInt4());
    discardLongData(entry);
    readHeader(entry, packet);
  }

  void reset(int id) {
    discardLongData(getEntry(id));
  }

  void remove(int id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      discardLongData(entry);
      statementBudget.release(entry.reservedBytes);
    }
  }

  void clear() {
    Arrays.stream(entries.listHandles()).forEach(this::remove);
  }

  /** Reads up to the values, and returns the offset of the NULL bitmap. */
  private static int readHeader(Entry entry, PacketReader packet) {
    int count = entry.statement.getParameterCount();
    packet.skip(EXECUTE_OPTIONS_LENGTH);
    int nullBitmapOffset = packet.skip((count + 7) / 8);
    if (count > 0 && packet.readInt1() != 0) {
      // If the new types are cut short, the old ones must not be applied to later values.
      entry.hasTypes = false;
      for (int index = 0; index < count; index++) {
        entry.parameterTypes[index] = packet.readInt2();
      }
      entry.hasTypes = true;
    }
    return nullBitmapOffset;
  }

  private @Nullable Object[] readArguments(Entry entry, PacketReader packet) {
    int count = entry.statement.getParameterCount();
    int nullBitmapOffset = readHeader(entry, packet);
    if (entry.longDataError != null) {
      throw entry.longDataError;
    }
    @Nullable Object[] arguments = new Object[count];
    for (int index = 0; index < count; index++) {
      ByteWriter data = entry.longData == null ? null : entry.longData.get(index);
      if (data != null) {
        arguments[index] =
            ParameterDecoder.decodeString(
                entry.getParameterType(index), data.array(), 0, data.size(), connection);
      } else if ((packet.array()[nullBitmapOffset + index / 8] & (1 << (index % 8))) == 0) {
        arguments[index] =
            ParameterDecoder.readValue(entry.getParameterType(index), packet, connection);
      }
    }
    return arguments;
  }

  /** Stores nothing in the usual case: each store into an old entry lengthens the next young GC. */
  private void discardLongData(Entry entry) {
    if (entry.longData == null && entry.longDataError == null) {
      return;
    }
    if (entry.longData != null) {
      for (ByteWriter data : entry.longData.values()) {
        totalLongDataLength -= data.size();
        bufferBudget.release(data.size());
      }
    }
    entry.longData = null;
    entry.longDataError = null;
  }

  private Entry getEntry(int id) {
    Entry entry = entries.get(id);
    if (entry == null) {
      throw new SqlException(
          SqlError.UNKNOWN_STATEMENT_HANDLER, "Unknown prepared statement handler (" + id + ")");
    }
    return entry;
  }
}
