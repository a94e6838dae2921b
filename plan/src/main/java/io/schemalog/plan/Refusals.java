package io.schemalog.plan;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.EncodedText;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** The error for valid SQL that Schemalog does not run. */
public final class Refusals {
  private Refusals() {}

  public static SqlException create(String feature) {
    return new SqlException(SqlError.NOT_SUPPORTED, "Schemalog does not support " + feature);
  }

  /** Names the SQL type of a value for a refusal, without disclosing the value. */
  static String describeType(Object value) {
    return switch (value) {
      case Number _ -> "a number";
      case String _, EncodedText _ -> "a string";
      case LocalDate _ -> "a DATE";
      case LocalDateTime _ -> "a DATETIME";
      case Duration _ -> "a TIME";
      default -> "a binary string";
    };
  }

  public static SqlException createInterrupted() {
    return new SqlException(SqlError.QUERY_INTERRUPTED, "Query execution was interrupted");
  }
}
