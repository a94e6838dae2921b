package io.schemalog.mysqlquery.connection;

import io.netty.buffer.ByteBuf;
import io.schemalog.mysql.query.ProgramState.Setting;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.StatusFlag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** MySQL's reply to one command: its packets as they arrived, and what the last one reports. */
public final class Reply {
  static final int HEADER_LENGTH = 4;
  static final int MAX_FRAME_PAYLOAD = 0xFFFFFF;
  private static final int SESSION_STATE_CHANGED = 1 << 14;
  private static final int SESSION_TRACK_SYSTEM_VARIABLES = 0;
  private static final int SESSION_TRACK_STATE_CHANGE = 2;
  private static final int SESSION_TRACK_GTIDS = 3;

  private final boolean isForPrepare;
  private final Consumer<Reply> onComplete;
  private Runnable onProgress = () -> {};
  private byte[] content = ResultPackets.NO_BYTES;
  private int size;
  private int packetCount;

  /** For {@code COM_STMT_PREPARE}, whose reply has no final packet. */
  private int expectedPacketCount = Integer.MAX_VALUE;

  private @Nullable IOException failure;
  private int statusFlags;
  private boolean hasChangedState;
  private List<Setting> settings = List.of();
  private int warningCount;
  private long insertId;
  private byte[] report = ResultPackets.NO_BYTES;
  private int statementId;
  private int parameterCount;
  private @Nullable String gtid;

  private final @Nullable DatabaseAlias alias;

  /** Counted only if there is an {@link #alias}. */
  private long unreadDefinitionCount;

  private boolean translatesRows;

  Reply(boolean isForPrepare, @Nullable DatabaseAlias alias, Consumer<Reply> onComplete) {
    this.alias = alias;
    this.isForPrepare = isForPrepare;
    this.onComplete = onComplete;
  }

  /** Calls {@code listener} whenever the incomplete reply has grown. */
  public void setProgressListener(Runnable listener) {
    onProgress = listener;
  }

  /** Makes the rows of a small text result, which is MySQL's own text, use the database's alias. */
  public Reply translateRows() {
    translatesRows = alias != null;
    return this;
  }

  /** Returns MySQL's error, the cause of the connection's end, or null after a success. */
  public @Nullable IOException findFailure() {
    return failure;
  }

  public boolean hasError(int number) {
    return failure instanceof MysqlException error && error.getNumber() == number;
  }

  public boolean isInTransaction() {
    return (statusFlags & StatusFlag.IN_TRANSACTION) != 0;
  }

  /** Returns whether a variable or a temporary table has changed since the previous success. */
  public boolean hasChangedState() {
    return hasChangedState;
  }

  /** Returns the tracked system variables that were assigned since the previous success. */
  public List<Setting> getSettings() {
    return settings;
  }

  public int getWarningCount() {
    return warningCount;
  }

  public long getInsertId() {
    return insertId;
  }

  /** Returns the encoded {@link io.schemalog.mysql.query.SessionReport}, which is mostly empty. */
  public byte[] getReport() {
    return report;
  }

  public void setReport(byte[] encoded) {
    report = encoded;
  }

  public int getParameterCount() {
    return parameterCount;
  }

  public int getStatementId() {
    return statementId;
  }

  /** Returns the GTID that the command has committed, if it has changed anything. */
  public @Nullable String findGtid() {
    return gtid;
  }

  public int getBufferedLength() {
    return size;
  }

  /** Removes and returns the bytes that have arrived, which may end inside a row. */
  public byte[] takeContent() {
    byte[] taken = Arrays.copyOf(content, size);
    size = 0;
    return taken;
  }

  /** Returns whether a result of one column, in either protocol, has a row. */
  public boolean hasRows() {
    int rowOffset = ResultPackets.skipPacket(content, ResultPackets.skipPacket(content, 0));
    return ResultPackets.skipPacket(content, rowOffset) < size;
  }

  /** Returns the rows of a small text result by column name. A NULL has no entry. */
  public List<Map<String, String>> decodeRows() {
    return decodeRows(decodeColumnNames(), /* keepsEmptyValues= */ true);
  }

  /**
   * Returns the rows of a small text result by {@code names}, which has null for an unused column.
   * A NULL or an empty value has no entry. The result may lack its column definitions.
   */
  public List<Map<String, String>> decodeRows(List<? extends @Nullable String> names) {
    return decodeRows(names, /* keepsEmptyValues= */ false);
  }

  public List<String> decodeColumnNames() {
    PacketReader packet = readPacketAt(0);
    long columnCount = packet.readLengthEncodedInteger();
    List<String> names = new ArrayList<>();
    for (int offset = ResultPackets.skipPacket(content, 0);
        names.size() < columnCount;
        offset = ResultPackets.skipPacket(content, offset)) {
      PacketReader definition = readPacketAt(offset);
      for (int field = 0; field < 4; field++) {
        definition.skip(definition.readLength());
      }
      names.add(definition.readLengthEncodedString());
    }
    return names;
  }

  private List<Map<String, String>> decodeRows(
      List<? extends @Nullable String> names, boolean keepsEmptyValues) {
    PacketReader header = readPacketAt(0);
    header.readLengthEncodedInteger();
    boolean hasDefinitions = header.remaining() == 0 || header.readInt1() != 0;
    int offset = 0;
    for (int count = 0; count <= (hasDefinitions ? names.size() : 0); count++) {
      offset = ResultPackets.skipPacket(content, offset);
    }
    List<Map<String, String>> rows = new ArrayList<>();
    for (;
        ResultPackets.skipPacket(content, offset) < size;
        offset = ResultPackets.skipPacket(content, offset)) {
      PacketReader packet = readPacketAt(offset);
      Map<String, String> row = new HashMap<>();
      for (String name : names) {
        if (packet.peekInt1() == Marker.NULL) {
          packet.skip(1);
        } else if (name == null || (packet.peekInt1() == 0 && !keepsEmptyValues)) {
          packet.skip(packet.readLength());
        } else {
          row.put(name, packet.readLengthEncodedString());
        }
      }
      rows.add(row);
    }
    return rows;
  }

  private PacketReader readPacketAt(int offset) {
    PacketReader packet = new PacketReader(content, ResultPackets.skipPacket(content, offset));
    packet.skip(offset + HEADER_LENGTH);
    return packet;
  }

  /** Returns whether a packet that starts so must be read whole, by {@link #readControlPacket}. */
  boolean isControlPacket(int marker, int length) {
    return isForPrepare
        || packetCount == 0
        || unreadDefinitionCount > 0
        || translatesRows
        || marker == Marker.ERROR
        || (marker == Marker.EOF && length < MAX_FRAME_PAYLOAD);
  }

  void appendBytes(ByteBuf input, int length) {
    if (length > content.length - size) {
      // What has arrived is mostly this reply's, so a small one is never copied again.
      content = Arrays.copyOf(content, Math.max(size + input.readableBytes(), content.length * 2));
    }
    input.readBytes(content, size, length);
    size += length;
  }

  /** Consumes one packet with its header, and returns whether it ends the reply. */
  boolean readControlPacket(ByteBuf input, int length) {
    appendBytes(input, HEADER_LENGTH + length);
    int offset = size - length;
    PacketReader packet = readPacketAt(offset - HEADER_LENGTH);
    int marker = packet.readInt1();
    packetCount++;
    if (marker == Marker.ERROR) {
      if (alias != null) {
        replaceLastPayload(offset, alias::translateError);
      }
      failure = MysqlException.decode(Arrays.copyOfRange(content, offset, size));
      return true;
    }
    if (alias != null && packetCount > 1 && marker != Marker.EOF) {
      boolean isDefinition = isForPrepare || unreadDefinitionCount-- > 0;
      replaceLastPayload(
          offset, isDefinition ? alias::translateDefinition : alias::translateTextRow);
      return packetCount == expectedPacketCount;
    }
    if (isForPrepare) {
      if (packetCount == 1) {
        statementId = packet.readInt4();
        int columnCount = packet.readInt2();
        parameterCount = packet.readInt2();
        expectedPacketCount = 1 + columnCount + parameterCount;
      }
      return packetCount == expectedPacketCount;
    }
    boolean isColumnCount = packetCount == 1 && marker != Marker.OK;
    if (isColumnCount && alias != null) {
      unreadDefinitionCount = readPacketAt(offset - HEADER_LENGTH).readLengthEncodedInteger();
    } else if (!isColumnCount) {
      readStatus(packet);
      if ((statusFlags & StatusFlag.MORE_RESULTS) != 0) {
        // The results of one CALL are one reply.
        packetCount = 0;
        return false;
      }
    }
    return !isColumnCount;
  }

  private void replaceLastPayload(int offset, UnaryOperator<byte[]> translator) {
    byte[] payload = translator.apply(Arrays.copyOfRange(content, offset, size));
    size = offset + payload.length;
    content = size <= content.length ? content : Arrays.copyOf(content, size * 2);
    System.arraycopy(payload, 0, content, offset, payload.length);
    for (int index = 0; index < HEADER_LENGTH - 1; index++) {
      content[offset - HEADER_LENGTH + index] = (byte) (payload.length >> (Byte.SIZE * index));
    }
  }

  private void readStatus(PacketReader packet) {
    packet.readLengthEncodedInteger();
    insertId = packet.readLengthEncodedInteger();
    statusFlags = packet.readInt2();
    warningCount = packet.readInt2();
    if ((statusFlags & SESSION_STATE_CHANGED) == 0) {
      return;
    }
    packet.skip(packet.readLength());
    packet.readLength();
    while (packet.remaining() > 0) {
      int type = packet.readInt1();
      int length = packet.readLength();
      if (type == SESSION_TRACK_GTIDS) {
        packet.skip(1);
        gtid = packet.readLengthEncodedString();
      } else if (type == SESSION_TRACK_SYSTEM_VARIABLES) {
        Setting setting =
            new Setting(packet.readLengthEncodedString(), packet.readLengthEncodedString());
        // MySQL reports this one after every statement.
        if (!setting.name().equals("statement_id")) {
          settings = Stream.concat(settings.stream(), Stream.of(setting)).toList();
        }
      } else {
        hasChangedState |= type == SESSION_TRACK_STATE_CHANGE;
        packet.skip(length);
      }
    }
  }

  void reportProgress() {
    onProgress.run();
  }

  void complete() {
    onComplete.accept(this);
  }

  void fail(IOException cause) {
    failure = cause;
    complete();
  }
}
