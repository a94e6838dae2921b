package io.schemalog.binlog.event;

import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.Gtid;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The event that starts a transaction.
 *
 * @param commitMicros {@code original_commit_timestamp}, which is the same on every server
 * @param isReplicated whether the server that logged the event received it by replication
 */
public record GtidEvent(Gtid gtid, long commitMicros, boolean isReplicated) {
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
    return new GtidEvent(
        gtid, isReplicated ? body.readLittleEndian(7) : immediateMicros, isReplicated);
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
    return new GtidEvent(
        new Gtid(
            new UUID(uuid.getLong(0), uuid.getLong(8)) + (tag.isEmpty() ? "" : ":" + tag), number),
        isReplicated ? readVariableLong(body) : immediateMicros,
        isReplicated);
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
