package io.schemalog.binlog.event;

import io.schemalog.codec.MalformedDataException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A statement with the settings of its session. Collations are given by their ids.
 *
 * @param timeZone null unless the statement used it
 * @param hasXid whether MySQL committed the statement as atomic DDL, which one without effect is
 *     not
 * @param text in the character set of {@code clientCollation}
 */
public record QueryEvent(
    long connectionId,
    Instant startTime,
    long durationSeconds,
    @Nullable String database,
    int errorCode,
    long sqlMode,
    int clientCollation,
    int connectionCollation,
    int serverCollation,
    int utf8mb4Collation,
    boolean hasExplicitTimestampDefaults,
    @Nullable String timeZone,
    boolean hasXid,
    byte[] text) {

  /** The count of updated databases which says that there are too many to list. */
  private static final int UNLISTED_DATABASES = 254;

  /** Parses the body of an event whose header has the time {@code epochSecond}. */
  public static QueryEvent parse(long epochSecond, EventReader body) {
    long connectionId = body.readLittleEndian(4);
    long durationSeconds = body.readLittleEndian(4);
    int databaseLength = body.readByte();
    int errorCode = body.readSize(2);
    EventReader variables = body.readSlice(body.readSize(2));
    String database = body.readString(databaseLength);
    body.skip(1);
    long sqlMode = 0;
    long collations = 0;
    long micros = 0;
    int utf8mb4Collation = 255;
    boolean hasExplicitTimestampDefaults = true;
    String timeZone = null;
    boolean hasXid = false;
    while (variables.remaining() > 0) {
      int code = variables.readByte();
      hasXid |= code == 17;
      switch (code) {
        case 1 -> sqlMode = variables.readLittleEndian(8);
        case 4 -> collations = variables.readLittleEndian(6);
        case 5 -> timeZone = variables.readString(variables.readByte());
        case 13 -> micros = variables.readLittleEndian(3);
        case 16 -> hasExplicitTimestampDefaults = variables.readByte() != 0;
        case 18 -> utf8mb4Collation = variables.readSize(2);
        default -> skipVariable(code, variables);
      }
    }
    return new QueryEvent(
        connectionId,
        Instant.ofEpochSecond(epochSecond, micros * 1000),
        durationSeconds,
        database.isEmpty() ? null : database,
        errorCode,
        sqlMode,
        (int) collations & 0xFFFF,
        (int) (collations >> 16) & 0xFFFF,
        (int) (collations >> 32),
        utf8mb4Collation,
        hasExplicitTimestampDefaults,
        timeZone,
        hasXid,
        body.readRaw(body.remaining()));
  }

  private static void skipVariable(int code, EventReader variables) {
    switch (code) {
      case 19, 20 -> variables.skip(1);
      case 7, 8 -> variables.skip(2);
      case 0, 3, 10 -> variables.skip(4);
      case 9, 17 -> variables.skip(8);
      case 6 -> variables.skip(variables.readByte());
      case 11 -> {
        variables.skip(variables.readByte());
        variables.skip(variables.readByte());
      }
      case 12 -> {
        int count = variables.readByte();
        for (int remaining = count == UNLISTED_DATABASES ? 0 : count; remaining > 0; ) {
          remaining -= variables.readByte() == 0 ? 1 : 0;
        }
      }
      default -> throw new MalformedDataException("unknown session variable code " + code);
    }
  }
}
