package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import java.util.List;

/** The limits on a table definition, which are those of MySQL 8.4 with InnoDB. */
final class DdlLimits {
  static final int MAX_NAME_LENGTH = 64;
  static final int MAX_COLUMN_COUNT = 1017;
  static final int MAX_INDEX_COUNT = 64;
  static final int MAX_KEY_PART_COUNT = 16;
  static final int MAX_KEY_BYTES = 3072;
  static final int MAX_MYISAM_KEY_BYTES = 1000;
  static final int MAX_ROW_BYTES = 65_535;
  static final int MAX_COMMENT_LENGTH = 1024;
  static final int MAX_TABLE_COMMENT_LENGTH = 2048;

  /** Bounds the work of matching clauses with columns; no valid statement needs more. */
  static final int MAX_CLAUSE_COUNT = 10_000;

  private DdlLimits() {}

  /** Checks the name of a table, column or index; {@code invalidNameError} depends on which. */
  static void checkName(String name, String objectKind, SqlError invalidNameError) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw DdlErrors.create(
          SqlError.IDENTIFIER_TOO_LONG,
          "Identifier name '%.100s' is too long; the limit is %d characters",
          name,
          MAX_NAME_LENGTH);
    }
    if (name.isEmpty()
        || name.endsWith(" ")
        || name.chars().anyMatch(unit -> unit == 0 || Character.isSurrogate((char) unit))) {
      throw DdlErrors.create(invalidNameError, "Incorrect %s name '%s'", objectKind, name);
    }
  }

  static void checkColumns(List<Column> columns) {
    if (columns.size() > MAX_COLUMN_COUNT) {
      throw DdlErrors.create(
          SqlError.TOO_MANY_COLUMNS, "Too many columns; the limit is %d", MAX_COLUMN_COUNT);
    }
    long rowBytes = StorageSize.countRowBytes(columns);
    if (rowBytes > MAX_ROW_BYTES) {
      throw DdlErrors.create(
          SqlError.ROW_SIZE_TOO_LARGE,
          "Row size too large: %d bytes, and the limit is %d. Change some columns to TEXT or BLOB",
          rowBytes,
          MAX_ROW_BYTES);
    }
  }
}
