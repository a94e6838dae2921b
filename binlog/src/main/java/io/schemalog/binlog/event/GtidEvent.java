package io.schemalog.binlog.event;

import io.schemalog.catalog.MysqlVersion;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.Gtid;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The event that starts a transaction.
 *
 * @param commitMicros {@code original_commit_timestamp}, which is the same on every server
 * @param isReplicated whether the server that logged the event received it by replication
 * @param version the release by whose grammar that server has read the transaction's DDL
 */
public record GtidEvent(Gtid gtid, long commitMicros, boolean isReplicated, MysqlVersion version) {
  private static final long HAS_ORIGINAL_VERSION = 1L << 31;
  private static final long HAS_ORIGINAL_TIMESTAMP = 1L << 55;

  /** Parses the body of an event of {@link EventTypes#GTID}. */
  public static GtidEvent parse(EventReader body) {
    body.skip(1);
    String uuid = new UUID(body.readBigEndian(8), body.readBigEndian(8)).toString();
    Gtid gtid = new Gtid(uuid, body.readLittleEndian(8));
    // The logical clock.
    body.skip(17);
    long immediateMicros = body.readLittleEndian(7);
    boolean isReplicated = (immediateMicros & HAS_ORIGINAL_TIMESTAMP) != 0;
    long commitMicros = isReplicated ? body.readLittleEndian(7) : immediateMicros;
    // The transaction's length.
    var _ = body.readPackedLong();
    long immediateVersion = body.readLittleEndian(4);
    long originalVersion =
        (immediateVersion & HAS_ORIGINAL_VERSION) != 0
            ? body.readLittleEndian(4)
            : immediateVersion;
    return new GtidEvent(
        gtid,
        commitMicros,
        isReplicated,
        selectVersion(immediateVersion & ~HAS_ORIGINAL_VERSION, originalVersion));
  }

  /** Parses the body of an event of {@link EventTypes#TAGGED_GTID}, which numbers its fields. */
  public static GtidEvent parseTagged(EventReader body) {
    // The format's version, the length and the last required field.
    for (int count = 0; count < 3; count++) {
      readVariableLong(body);
    }
    readField(body, 0);
    ByteBuffer uuid = ByteBuffer.allocate(16).put((byte) readField(body, 1));
    while (uuid.hasRemaining()) {
      uuid.put((byte) readVariableLong(body));
    }
    long number = readField(body, 2) >>> 1;
    String tag = body.readString((int) readField(body, 3));
    readField(body, 4);
    readField(body, 5);
    long immediateMicros = readField(body, 6);
    boolean isReplicated = readVariableLong(body) == 7;
    long commitMicros = isReplicated ? readVariableLong(body) : immediateMicros;
    // The transaction's length, whose id has been read unless there was an original timestamp.
    var _ = isReplicated ? readField(body, 8) : readVariableLong(body);
    long immediateVersion = readField(body, 9);
    long originalVersion =
        body.remaining() > 0 && readVariableLong(body) == 10
            ? readVariableLong(body)
            : immediateVersion;
    return new GtidEvent(
        new Gtid(
            new UUID(uuid.getLong(0), uuid.getLong(8)) + (tag.isEmpty() ? "" : ":" + tag), number),
        commitMicros,
        isReplicated,
        selectVersion(immediateVersion, originalVersion));
  }

  /** Returns null unless {@code event} starts a transaction. */
  public static @Nullable GtidEvent find(BinlogEvent event) {
    return switch (event.getType()) {
      case EventTypes.GTID -> parse(event.getHead());
      case EventTypes.TAGGED_GTID -> parseTagged(event.getHead());
      default -> null;
    };
  }

  /**
   * A replica reads DDL as its source did, if it can. A source before 8.0.14 has the version 0, and
   * its log, like any, has no versioned comment that it has skipped.
   */
  private static MysqlVersion selectVersion(long immediate, long original) {
    return new MysqlVersion(
        (int) Math.min(immediate, Math.max(original, MysqlVersion.OLDEST.id())));
  }

  private static long readField(EventReader body, int expectedId) {
    long id = readVariableLong(body);
    if (id != expectedId) {
      throw new MalformedDataException("expected GTID field " + expectedId + ", found " + id);
    }
    return readVariableLong(body);
  }

  /** The first byte has a low one bit for each further byte. */
  private static long readVariableLong(EventReader body) {
    int first = body.readByte();
    int extraCount = Integer.numberOfTrailingZeros(~first);
    long rest = body.readLittleEndian(extraCount);
    return extraCount == 8 ? rest : (rest << Byte.SIZE | first) >>> (extraCount + 1);
  }
}
