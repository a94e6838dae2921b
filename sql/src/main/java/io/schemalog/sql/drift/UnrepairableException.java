package io.schemalog.sql.drift;

/** A difference for which no DDL is printed. The message gives the reason. */
final class UnrepairableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnrepairableException(String reason) {
    super(reason, null, false, false);
  }

  String getReason() {
    return String.valueOf(getMessage());
  }
}
