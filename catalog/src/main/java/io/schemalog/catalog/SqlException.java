package io.schemalog.catalog;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An error for a SQL client. It is an expected outcome, so it records no stack trace. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final SqlError error;

  public SqlException(SqlError error, String message) {
    this(error, message, null);
  }

  public SqlException(SqlError error, String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.error = error;
  }

  public SqlError error() {
    return error;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  public void encode(ByteWriter writer) {
    error.encode(writer);
    writer.writeString(getMessage());
  }

  public static SqlException decode(ByteReader reader) {
    return new SqlException(SqlError.decode(reader), reader.readString());
  }
}
