package io.schemalog.binlog.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement with the settings of its session. Collations are given by their ids.
 *
 * @param timeZone null unless the statement used it
 * @param hasXid whether MySQL committed the statement as atomic DDL, which one without effect is
 *     not
 * @param accessedDatabases those whose tables it read or wrote, or empty if they are unknown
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
    boolean usesTemporaryTable,
    List<String> accessedDatabases,
    byte[] text) {

  /** The count of updated databases which says that there are too many to list. */
  private static final int UNLISTED_DATABASES = 254;

  private static final int THREAD_SPECIFIC_FLAG = 4;

  /** The fields of {@code LOAD DATA} that describe its file. */
  private static final int LOAD_HEADER_LENGTH = 13;

  /** Parses the whole {@code body} of {@code event}. */
  public static QueryEvent parse(BinlogEvent event, EventReader body) {
    long connectionId = body.readLittleEndian(4);
    long durationSeconds = body.readLittleEndian(4);
    int databaseLength = body.readByte();
    int errorCode = body.readSize(2);
    int variablesLength = body.readSize(2);
    body.skip(event.getType() == EventTypes.EXECUTE_LOAD_QUERY ? LOAD_HEADER_LENGTH : 0);
    EventReader variables = body.readSlice(variablesLength);
    String database = body.readString(databaseLength);
    body.skip(1);
    long sqlMode = 0;
    long collations = 0;
    long micros = 0;
    int utf8mb4Collation = 255;
    boolean hasExplicitTimestampDefaults = true;
    String timeZone = null;
    boolean hasXid = false;
    List<String> accessedDatabases = List.of();
    while (variables.remaining() > 0) {
      int code = variables.readByte();
      hasXid |= code == 17;
      switch (code) {
        case 1 -> sqlMode = variables.readLittleEndian(8);
        case 4 -> collations = variables.readLittleEndian(6);
        case 5 -> timeZone = variables.readString(variables.readByte());
        case 12 -> accessedDatabases = readDatabases(variables);
        case 13 -> micros = variables.readLittleEndian(3);
        case 16 -> hasExplicitTimestampDefaults = variables.readByte() != 0;
        case 18 -> utf8mb4Collation = variables.readSize(2);
        default -> skipVariable(code, variables);
      }
    }
    return new QueryEvent(
        connectionId,
        Instant.ofEpochSecond(event.getEpochSecond(), micros * 1000),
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
        (event.getFlags() & THREAD_SPECIFIC_FLAG) != 0,
        accessedDatabases,
        body.readRaw(body.remaining()));
  }

  private static List<String> readDatabases(EventReader variables) {
    int count = variables.readByte();
    List<String> names = new ArrayList<>();
    while (count != UNLISTED_DATABASES && names.size() < count) {
      ByteArrayOutputStream name = new ByteArrayOutputStream();
      for (int unit = variables.readByte(); unit != 0; unit = variables.readByte()) {
        name.write(unit);
      }
      names.add(name.toString(UTF_8));
    }
    return names;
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
      default -> throw new MalformedDataException("unknown session variable code " + code);
    }
  }
}
