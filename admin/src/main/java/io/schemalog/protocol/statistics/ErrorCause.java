package io.schemalog.protocol.statistics;

import io.schemalog.catalog.SqlError;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What an error number says about the cause of a failure, on either backend. */
public enum ErrorCause {
  /** The statement does not fit the table's definition, whatever its values. */
  SCHEMA,
  /** A shard has no primary, or has lost it. */
  OUTAGE,
  /** The statement took too long, or was shed. */
  TIMEOUT,
  /** A shard's memory or disk is exhausted. */
  STORAGE,
  /** A retry can succeed, as after a deadlock or while shards differ. */
  CONFLICT,
  /** The statement's text or its values, such as a duplicate key. */
  STATEMENT;

  private static final Map<Integer, String> NAMES =
      Arrays.stream(SqlError.values())
          .collect(
              Collectors.toMap(SqlError::number, error -> error.name().toLowerCase(Locale.ROOT)));

  public static ErrorCause of(int errorNumber) {
    return switch (errorNumber) {
      // 1356 is an invalid view, and 3105 a value for a generated column.
      case 1052, 1054, 1136, 1146, 1176, 1191, 1356, 1364, 3105 -> SCHEMA;
      case 1053, 1152, 1290, 1836, 9002, 9005, 9007 -> OUTAGE;
      // 1205 is a lock wait, and 3024 is max_execution_time.
      case 1040, 1205, 1317, 3024, 9004 -> TIMEOUT;
      case 1021, 1114 -> STORAGE;
      case 1213, 1412, 1615, 3572, 9001 -> CONFLICT;
      default -> STATEMENT;
    };
  }

  /** Returns a name such as {@code unknown_column}, or {@code mysql_1452} if there is none. */
  public static String getErrorName(int errorNumber) {
    String name = NAMES.get(errorNumber);
    return name == null ? "mysql_" + errorNumber : name;
  }

  /** Returns a text such as {@code 1054 (unknown column)}. */
  public static String describeError(int errorNumber) {
    String name = NAMES.get(errorNumber);
    return errorNumber + (name == null ? "" : " (" + name.replace('_', ' ') + ")");
  }
}
