package io.schemalog.mysql.server;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.server.SharedStatement.State;
import io.schemalog.mysql.wire.PacketReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection's prepared statements and their commands. Owned by the channel's event loop. */
final class PreparedStatements {
  /** The protocol counts parameters in 16 bits. */
  private static final int MAX_PARAMETER_COUNT = 0xFFFF;

  /** The cursor flags and the iteration count. A server may always decline to open a cursor. */
  private static final int EXECUTE_OPTIONS_LENGTH = 5;

  /** The command, the statement's id, the options, and the flag that precedes the types. */
  private static final int EXECUTE_FIXED_LENGTH = 1 + Integer.BYTES + EXECUTE_OPTIONS_LENGTH + 1;

  /** Estimates the memory of a statement besides its text. */
  private static final int STATEMENT_OVERHEAD_BYTES = 256;

  /** Estimates the memory of a handle whose state no other connection shares, besides its types. */
  private static final int HANDLE_OVERHEAD_BYTES = 96;

  /** Estimates the memory of one parameter's long data besides its bytes. */
  private static final int LONG_DATA_OVERHEAD_BYTES = 256;

  /** What a client has sent for a statement's next execution. */
  private static final class LongData {
    final IntObjectMap<ByteWriter> values = new IntObjectHashMap<>();
    int length;
    long reservedBytes;

    /** Sending long data has no reply, so its failure is reported by the next execution. */
    @Nullable SqlException error;
  }

  private final ClientConnection connection;
  private final MysqlServer server;
  private final HandleTable<State> states = new HandleTable<>();
  private final Map<Integer, LongData> longData = new HashMap<>(0);
  private final Map<Integer, CachedColumnTypes> cachedTypes = new HashMap<>(0);
  private final Map<Integer, Fingerprint> typeDigests = new HashMap<>(0);
  private long totalLongDataLength;
  private int executingId;
  private int maxParameterCount;

  PreparedStatements(ClientConnection connection, MysqlServer server) {
    this.connection = connection;
    this.server = server;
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
    if (connection.getDriver() == Driver.CONNECTOR_J) {
      DeclaredSigns.checkPrepare(statement);
    }
    SharedStatement shared = server.getSharedStatements().get(statement);
    long addedBytes = 0;
    if (shared == null) {
      addedBytes = STATEMENT_OVERHEAD_BYTES + sqlLength + statement.estimateParsedBytes();
      shared = new SharedStatement(statement, addedBytes);
    }
    ServerLimits limits = server.getLimits();
    if (states.size() >= limits.maxPreparedStatements()
        || !server.getPreparedBudget().tryReserve(addedBytes + estimateHandleBytes(shared))) {
      throw new SqlException(
          SqlError.TOO_MANY_PREPARED_STATEMENTS,
          "A connection can hold %d prepared statements, and all connections %d bytes of them"
              .formatted(limits.maxPreparedStatements(), limits.maxPreparedBytes()));
    }
    if (shared.handleCount++ == 0) {
      server.getSharedStatements().put(statement, shared);
    }
    maxParameterCount = Math.max(maxParameterCount, shared.parameterCount);
    PreparedDescription description = connection.findDescription();
    Fingerprint namesDigest = columns == null ? null : columns.getNamesDigest();
    if (description != null && description.columnCount() > 0 && connection.cachesColumnNames()) {
      namesDigest = description.columns().digestNames();
    }
    int id = states.add(shared.getState(connection.isStatementTranscoded(), null, namesDigest));
    if (description == null) {
      connection.sendPrepared(id, statement, columns);
    } else {
      connection.sendDescription(id, /* declaresColumns= */ namesDigest != null);
    }
  }

  void execute(PacketReader packet, SessionHandler session) {
    int id = packet.readInt4();
    LongData sent = discardLongData(id);
    int nullBitmapOffset = readHeader(id, packet);
    if (sent != null && sent.error != null) {
      throw sent.error;
    } else if (sent != null) {
      connection.reserveLongData(sent.length);
    }
    State state = getState(id);
    SharedStatement shared = state.getShared();
    executingId = id;
    if (session.forwardsStatements()) {
      session.execute(shared.statement, copyArguments(state, packet, nullBitmapOffset, sent));
      return;
    }
    if (state.transcoded) {
      connection.markStatementTranscoded();
    }
    @Nullable Object[] arguments = new Object[shared.parameterCount];
    for (int index = 0; index < arguments.length; index++) {
      ByteWriter data = sent == null ? null : sent.values.get(index);
      if (data != null) {
        arguments[index] =
            ParameterDecoder.decodeString(
                state.getParameterType(index), data.array(), 0, data.size(), connection);
      } else if (!isNull(packet, nullBitmapOffset, index)) {
        arguments[index] =
            ParameterDecoder.readValue(state.getParameterType(index), packet, connection);
      }
    }
    if (connection.getDriver() == Driver.CONNECTOR_J && state.parameterTypes != null) {
      DeclaredSigns.checkArguments(shared.statement, state.parameterTypes, arguments);
    }
    session.execute(shared.statement, arguments);
  }

  private @Nullable Object[] copyArguments(
      State state, PacketReader packet, int nullBitmapOffset, @Nullable LongData sent) {
    int count = state.getShared().parameterCount;
    ForwardedArguments arguments =
        new ForwardedArguments(count, state.parameterTypes, packet.remaining());
    for (int index = 0; index < count; index++) {
      ByteWriter data = sent == null ? null : sent.values.get(index);
      if (data != null) {
        arguments.addLongData(
            index, state.getParameterType(index), data, connection.getStatementCharacterSet());
      } else if (isNull(packet, nullBitmapOffset, index)) {
        arguments.addNull(index);
      } else {
        arguments.addValue(index, state.getParameterType(index), packet, connection);
      }
    }
    connection.setEncodedArguments(arguments.getEncoding());
    return arguments.getValues();
  }

  private static boolean isNull(PacketReader packet, int nullBitmapOffset, int index) {
    return (packet.array()[nullBitmapOffset + index / 8] & (1 << (index % 8))) != 0;
  }

  /**
   * Returns a retryable error unless the client would label the current execution's result
   * correctly.
   */
  @Nullable SqlException checkColumnNames(Fingerprint namesDigest, Supplier<List<String>> names) {
    State state = states.get(executingId);
    if (state == null || namesDigest.equals(state.namesDigest)) {
      return null;
    }
    if (state.namesDigest == null) {
      states.set(
          executingId,
          state.getShared().getState(state.transcoded, state.parameterTypes, namesDigest));
      return null;
    }
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The result's columns changed to %s; prepare the statement again".formatted(names.get()));
  }

  /** See {@link CachedColumnTypes}. */
  @Nullable SqlException checkColumnTypes(ResultLayout result, byte[] rows) {
    return cachedTypes
        .computeIfAbsent(executingId, _ -> new CachedColumnTypes(result.getTypes()))
        .checkRows(result, rows);
  }

  /** Refuses other types than those of the first execution, since the rows are not decoded. */
  @Nullable SqlException checkColumnTypes(ColumnPackets columns) {
    Fingerprint digest = columns.digestTypes();
    return digest.equals(typeDigests.computeIfAbsent(executingId, _ -> digest))
        ? null
        : new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "The types of the result's columns changed; prepare the statement again");
  }

  void appendLongData(PacketReader packet) {
    int id = packet.readInt4();
    int parameterIndex = packet.readInt2();
    int length = packet.remaining();
    LongData sent = findOrAddLongData(id);
    if (sent == null || sent.error != null) {
      return;
    }
    ByteWriter earlier = sent.values.get(parameterIndex);
    long addedBytes =
        earlier == null
            ? LONG_DATA_OVERHEAD_BYTES + estimateBufferBytes(length)
            : estimateBufferBytes((long) earlier.size() + length)
                - estimateBufferBytes(earlier.size());
    int maxLength = server.getLimits().maxPacketLength();
    if (parameterIndex >= getState(id).getShared().parameterCount) {
      sent.error =
          new SqlException(
              SqlError.WRONG_ARGUMENTS, "Long data for unknown parameter " + parameterIndex);
    } else if (totalLongDataLength + length > maxLength) {
      sent.error =
          new SqlException(
              SqlError.LIMIT_EXCEEDED,
              "Long data exceeds max_allowed_packet (" + maxLength + " bytes)");
    } else if (!server.getBufferBudget().tryReserve(addedBytes)) {
      sent.error =
          server.getBufferBudget().createRefusal("long data", sent.reservedBytes + addedBytes);
    } else {
      ByteWriter data = sent.values.computeIfAbsent(parameterIndex, _ -> new ByteWriter(0));
      data.writeRaw(packet.array(), packet.skip(length), length);
      totalLongDataLength += length;
      sent.length += length;
      sent.reservedBytes += addedBytes;
    }
  }

  /** A buffer grows by doubling. */
  private static long estimateBufferBytes(long length) {
    return ConnectionBudget.estimateArrayBytes(2 * length);
  }

  /**
   * Fails the next execution, since a packet of its long data could not get {@code commandBytes}.
   */
  void failNextExecution(int id, long commandBytes) {
    LongData sent = findOrAddLongData(id);
    if (sent != null && sent.error == null) {
      sent.error =
          server.getBufferBudget().createRefusal("long data", commandBytes + sent.reservedBytes);
    }
  }

  /** Takes only the types from an execution that is shed, since its retry will not repeat them. */
  void abandonExecution(PacketReader packet) {
    int id = packet.readInt4();
    discardLongData(id);
    readHeader(id, packet);
  }

  /** Returns how much of a packet {@link #abandonExecution} may need: all before the values. */
  int getMaxHeaderLength() {
    return EXECUTE_FIXED_LENGTH + (maxParameterCount + 7) / 8 + Short.BYTES * maxParameterCount;
  }

  void reset(int id) {
    getState(id);
    discardLongData(id);
  }

  void remove(int id) {
    State state = states.remove(id);
    if (state != null) {
      discardLongData(id);
      cachedTypes.remove(id);
      typeDigests.remove(id);
      SharedStatement shared = state.getShared();
      server.getPreparedBudget().release(estimateHandleBytes(shared));
      if (--shared.handleCount == 0) {
        server.getSharedStatements().remove(shared.statement);
        server.getPreparedBudget().release(shared.reservedBytes);
      }
    }
  }

  void clear() {
    Arrays.stream(states.listHandles()).forEach(this::remove);
  }

  /** Reads up to the values, and returns the offset of the NULL bitmap. */
  private int readHeader(int id, PacketReader packet) {
    State state = getState(id);
    SharedStatement shared = state.getShared();
    int count = shared.parameterCount;
    packet.skip(EXECUTE_OPTIONS_LENGTH);
    int nullBitmapOffset = packet.skip((count + 7) / 8);
    if (count > 0 && packet.readInt1() != 0) {
      // If the new types are cut short, the old ones must not be applied to later values.
      int[] types = packet.remaining() < Short.BYTES * count ? null : new int[count];
      if (types != null) {
        Arrays.setAll(types, _ -> packet.readInt2());
      }
      states.set(id, shared.getState(state.transcoded, types, state.namesDigest));
      if (types == null) {
        throw new MalformedDataException("expected the types of " + count + " parameters");
      }
    }
    return nullBitmapOffset;
  }

  private @Nullable LongData findOrAddLongData(int id) {
    return states.get(id) == null ? null : longData.computeIfAbsent(id, _ -> new LongData());
  }

  /** Releases the long data of a statement, and returns it if there was any. */
  private @Nullable LongData discardLongData(int id) {
    LongData sent = longData.isEmpty() ? null : longData.remove(id);
    if (sent != null) {
      totalLongDataLength -= sent.length;
      server.getBufferBudget().release(sent.reservedBytes);
    }
    return sent;
  }

  private State getState(int id) {
    State state = states.get(id);
    if (state == null) {
      throw new SqlException(
          SqlError.UNKNOWN_STATEMENT_HANDLER, "Unknown prepared statement handler (" + id + ")");
    }
    return state;
  }

  private static long estimateHandleBytes(SharedStatement shared) {
    return HANDLE_OVERHEAD_BYTES + Integer.BYTES * (long) shared.parameterCount;
  }
}
