package io.schemalog.catalog.value;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;

/** The column that a value is being stored in, and the errors that name it. */
record CoercionTarget(ColumnType type, String columnName) {
  private static final int MAX_QUOTED_LENGTH = 128;

  SqlException createOutOfRangeError() {
    return createError(SqlError.OUT_OF_RANGE, "Out of range value");
  }

  SqlException createTruncatedError() {
    return createError(SqlError.DATA_TRUNCATED, "Data truncated");
  }

  SqlException createTooLongError() {
    return createError(SqlError.DATA_TOO_LONG, "Data too long");
  }

  SqlException createIncorrectValueError(SqlError error, String typeName, Object value) {
    String text = ValueText.format(value);
    String quoted = text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    return createError(error, "Incorrect " + typeName + " value: '" + quoted + "'");
  }

  SqlException createError(SqlError error, String problem) {
    return new SqlException(error, problem + " for column '" + columnName + "'");
  }
}
