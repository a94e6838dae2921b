package io.schemalog.binlog.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.BinlogOffset;
import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.RawCommand;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;

/**
 * The events of a server's binary log, read with {@code COM_BINLOG_DUMP_GTID} on a connection of
 * the JDBC driver, which provides authentication, TLS and packets. Used by one thread.
 */
final class BinlogDump implements EventStream {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final int COM_BINLOG_DUMP = 0x12;
  private static final int COM_BINLOG_DUMP_GTID = 0x1e;
  private static final int FIRST_EVENT_POSITION = 4;
  private static final short NON_BLOCKING_FLAG = 1;
  private static final int OK_HEADER = 0;
  private static final int ERROR_HEADER = 0xff;
  private static final int CANNOT_READ_BINLOG = 1236;

  private static final int CHECKSUM_BYTES = 4;
  private static final int SQL_STATE_LENGTH = 6;

  /** Of a larger event, only the head is in memory. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** Marks an encoded GTID set whose sources have tags, in its first and eighth byte. */
  private static final long TAGGED_FORMAT = 1L << 56 | 1;

  /** The binary log's version and the server's, with which a format description starts. */
  private static final int VERSIONS_LENGTH = 52;

  /** When a file was created, and whether by the start of its server. */
  record FileHeader(long epochSecond, boolean isFirstAfterStart) {}

  /** The server has ended the dump in an orderly way. */
  static final class EndOfLogException extends IOException {
    private static final long serialVersionUID = 1;

    private EndOfLogException() {
      super("the server has ended the binary log");
    }
  }

  private final MysqlSession session;
  private final PacketInput packets;
  private final byte[] buffer = new byte[16 << 10];
  private final CRC32 checksum = new CRC32();
  private boolean hasChecksums;
  private String fileName = "";
  private @Nullable FileHeader fileHeader;
  private BinlogEvent event = new BinlogEvent(new byte[0], 0, 0);

  /** Whether {@link #event} is read from the connection on demand, and is not finished. */
  private boolean isStreaming;

  /** Requests all transactions but {@code excluded}. Only closing {@code session} ends the dump. */
  BinlogDump(MysqlSession session, GtidSet excluded) throws SQLException {
    this(
        session,
        new Request(
            session.getVersion().hasTaggedGtids() ? excluded : excluded.removeTagged(),
            new BinlogOffset("", FIRST_EVENT_POSITION)));
  }

  /** Requests the events from {@code start} to the current end of the log. */
  BinlogDump(MysqlSession session, BinlogOffset start) throws SQLException {
    this(session, new Request(GtidSet.EMPTY, start));
  }

  private BinlogDump(MysqlSession session, Request request) throws SQLException {
    this.session = session;
    // With a UUID of its own, this connection displaces no replica's.
    session.execute(
        "SET @source_binlog_checksum = 'NONE', @replica_uuid = UUID(), @source_heartbeat_period = "
            + HEARTBEAT_INTERVAL.toNanos());
    org.mariadb.jdbc.Connection connection =
        session.getConnection().unwrap(org.mariadb.jdbc.Connection.class);
    connection.getClient().execute(request, false);
    packets = new PacketInput(requireNonNull(request.responseReader));
  }

  /** Reads the header of the file {@code name}, and closes {@code session}. */
  static FileHeader readFileHeader(MysqlSession session, String name)
      throws IOException, SQLException, UnfollowableException {
    try {
      BinlogDump dump = new BinlogDump(session, new BinlogOffset(name, FIRST_EVENT_POSITION));
      while (dump.fileHeader == null) {
        dump.readEvent();
      }
      return dump.fileHeader;
    } finally {
      session.abort();
    }
  }

  @Override
  public boolean readEvent() throws IOException, UnfollowableException {
    finishEvent();
    int length = packets.startMessage() - 1;
    byte[] array =
        (length < buffer.length || length > MAX_BUFFERED_BYTES) ? buffer : new byte[length + 1];
    var _ = packets.readNBytes(array, 0, length > MAX_BUFFERED_BYTES ? 1 : length + 1);
    int offset = 1;
    int header = array[0] & 0xFF;
    if (header == ERROR_HEADER) {
      EventReader error = new EventReader(array, offset, length);
      int errorCode = error.readSize(2);
      error.skip(SQL_STATE_LENGTH);
      String message = error.readString(error.remaining());
      if (errorCode == CANNOT_READ_BINLOG) {
        throw new UnfollowableException("MySQL cannot send its binary log: " + message);
      }
      throw new IOException(message);
    } else if (header != OK_HEADER) {
      throw new EndOfLogException();
    }
    if (length > MAX_BUFFERED_BYTES) {
      isStreaming = true;
      checksum.reset();
      event =
          requireNonNull(
              BinlogEvent.read(
                  new CheckedInputStream(packets, checksum), hasChecksums ? CHECKSUM_BYTES : 0));
      return true;
    }
    int type = array[offset + EventTypes.TYPE_OFFSET];
    if (type == EventTypes.ROTATE) {
      EventReader body =
          new BinlogEvent(array, offset, length - (hasChecksums ? CHECKSUM_BYTES : 0)).getHead();
      body.skip(Long.BYTES);
      fileName = body.readString(body.remaining());
    }
    if (type == EventTypes.HEARTBEAT || type == EventTypes.ROTATE) {
      return false;
    }
    if (type == EventTypes.FORMAT_DESCRIPTION) {
      // This event always ends with its file's algorithm and the space for a checksum.
      hasChecksums = array[offset + length - CHECKSUM_BYTES - 1] != 0;
      BinlogEvent description = new BinlogEvent(array, offset, length);
      EventReader body = description.getHead();
      body.skip(VERSIONS_LENGTH);
      fileHeader = new FileHeader(description.getEpochSecond(), body.readLittleEndian(4) != 0);
      return false;
    }
    if (hasChecksums) {
      length -= CHECKSUM_BYTES;
      checksum.reset();
      checksum.update(array, offset, length);
      verifyChecksum(array, offset + length);
    }
    event = new BinlogEvent(array, offset, length);
    return true;
  }

  @Override
  public BinlogEvent getEvent() {
    event.setFileName(fileName);
    return event;
  }

  @Override
  public void finishEvent() throws IOException, UnfollowableException {
    if (!isStreaming) {
      return;
    }
    event.skipRemainder();
    byte[] trailer = packets.readNBytes(CHECKSUM_BYTES + 1);
    isStreaming = false;
    if (trailer.length != (hasChecksums ? CHECKSUM_BYTES : 0)) {
      throw new UnfollowableException("the length of an event differs from that of its packets");
    }
    if (hasChecksums) {
      verifyChecksum(trailer, 0);
    }
  }

  @Override
  public void close() {
    session.abort();
  }

  private void verifyChecksum(byte[] array, int offset) throws UnfollowableException {
    if (ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN).getInt(offset)
        != (int) checksum.getValue()) {
      throw new UnfollowableException("an event of the binary log fails its checksum");
    }
  }

  private static byte[] encodeSet(GtidSet set) {
    boolean hasTags = set.intervals().keySet().stream().anyMatch(source -> source.contains(":"));
    long sourceCount = set.intervals().size();
    ByteWriter writer = new ByteWriter();
    LongConsumer writeLittleEndian = value -> writer.writeLong(Long.reverseBytes(value));
    writeLittleEndian.accept(hasTags ? sourceCount << 8 | TAGGED_FORMAT : sourceCount);
    set.intervals()
        .forEach((source, intervals) -> {
          String[] parts = source.split(":", 2);
          writer.writeRaw(HexFormat.of().parseHex(parts[0].replace("-", "")));
          if (hasTags) {
            byte[] tag = parts.length == 1 ? new byte[0] : parts[1].getBytes(UTF_8);
            writer.writeByte(tag.length << 1);
            writer.writeRaw(tag);
          }
          writeLittleEndian.accept(intervals.size());
          for (GtidSet.Interval interval : intervals) {
            writeLittleEndian.accept(interval.first());
            writeLittleEndian.accept(interval.last() + 1);
          }
        });
    return writer.toByteArray();
  }

  /** The command, which takes the driver's packet reader instead of reading a result. */
  private static final class Request extends RawCommand {
    private final GtidSet excluded;
    private final BinlogOffset start;
    private @Nullable Reader responseReader;

    /** If {@code start} names a file, the dump excludes nothing, and ends at the end of the log. */
    Request(GtidSet excluded, BinlogOffset start) {
      this.start = start;
      this.excluded = excluded;
    }

    @Override
    public int encode(Writer writer, Context context) throws IOException {
      // With the server id 0, the server would end the dump at the end of its log.
      int serverId = ThreadLocalRandom.current().nextInt(1 << 30, Integer.MAX_VALUE);
      writer.initPacket();
      if (start.fileName().isEmpty()) {
        byte[] set = encodeSet(excluded);
        writer.writeByte(COM_BINLOG_DUMP_GTID);
        writer.writeShort((short) 0);
        writer.writeInt(serverId);
        // The length of the file name.
        writer.writeInt(0);
        writer.writeLong(FIRST_EVENT_POSITION);
        writer.writeInt(set.length);
        writer.writeBytes(set);
      } else {
        writer.writeByte(COM_BINLOG_DUMP);
        writer.writeInt((int) start.offset());
        writer.writeShort(NON_BLOCKING_FLAG);
        writer.writeInt(serverId);
        writer.writeBytes(start.fileName().getBytes(UTF_8));
      }
      writer.flush();
      return 1;
    }

    @Override
    protected void readReply(Reader reader) {
      responseReader = reader;
    }
  }
}
