package io.schemalog.sql.ddl;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.Locale;

/** Builds the errors that several rules share, with MySQL's wording. */
public final class DdlErrors {
  private DdlErrors() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public static SqlException create(SqlError error, String format, Object... arguments) {
    return new SqlException(error, String.format(Locale.ROOT, format, arguments));
  }

  static SqlException createUnknownColumn(String column, String table) {
    return create(SqlError.UNKNOWN_COLUMN, "Unknown column '%s' in '%s'", column, table);
  }

  static SqlException createCannotDrop(String name) {
    return create(
        SqlError.CANNOT_DROP_COLUMN_OR_KEY, "Can't DROP '%s'; check that column/key exists", name);
  }

  static SqlException createDuplicateColumn(String column) {
    return create(SqlError.DUPLICATE_COLUMN_NAME, "Duplicate column name '%s'", column);
  }

  static SqlException createInvalidDefault(String column) {
    return create(SqlError.INVALID_DEFAULT, "Invalid default value for '%s'", column);
  }

  static SqlException createWrongSpecifier(String column) {
    return create(
        SqlError.WRONG_COLUMN_SPECIFIER, "Incorrect column specifier for column '%s'", column);
  }
}
