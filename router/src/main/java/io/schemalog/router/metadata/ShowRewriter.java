package io.schemalog.router.metadata;

import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import org.jspecify.annotations.Nullable;

/** Expresses the SHOW statements that need an SQL engine as queries on information_schema. */
final class ShowRewriter {
  private static final String INDEXES =
      """
      SELECT TABLE_NAME `Table`, NON_UNIQUE Non_unique, INDEX_NAME Key_name,
        SEQ_IN_INDEX Seq_in_index, COLUMN_NAME Column_name, COLLATION Collation,
        CARDINALITY Cardinality, SUB_PART Sub_part, PACKED Packed, NULLABLE `Null`,
        INDEX_TYPE Index_type, COMMENT Comment, INDEX_COMMENT Index_comment, IS_VISIBLE Visible,
        EXPRESSION Expression
      FROM information_schema.STATISTICS\
      """;
  private static final String TABLE_STATUS =
      """
      SELECT TABLE_NAME Name, ENGINE Engine, VERSION Version, ROW_FORMAT Row_format,
        TABLE_ROWS `Rows`, AVG_ROW_LENGTH Avg_row_length, DATA_LENGTH Data_length,
        MAX_DATA_LENGTH Max_data_length, INDEX_LENGTH Index_length, DATA_FREE Data_free,
        AUTO_INCREMENT Auto_increment, CREATE_TIME Create_time, UPDATE_TIME Update_time,
        CHECK_TIME Check_time, TABLE_COLLATION Collation, CHECKSUM Checksum,
        CREATE_OPTIONS Create_options, TABLE_COMMENT Comment
      FROM information_schema.TABLES\
      """;
  private static final String COLUMNS =
      """
      SELECT COLUMN_NAME Field, COLUMN_TYPE Type, %s IS_NULLABLE `Null`, COLUMN_KEY `Key`,
        COLUMN_DEFAULT `Default`, EXTRA Extra %s
      FROM information_schema.COLUMNS\
      """;

  /**
   * The query for a SHOW statement.
   *
   * @param database the database that the statement names
   * @param table the table that it names, which must exist
   */
  record Rewritten(String sql, @Nullable String database, @Nullable String table) {}

  private final String sql;
  private final TokenCursor cursor;

  ShowRewriter(String sql) {
    this.sql = sql;
    this.cursor = new TokenCursor(sql);
  }

  /** Returns null for a statement that the session answers itself. */
  @Nullable Rewritten rewrite() {
    cursor.expect("SHOW");
    if (cursor.acceptAny("INDEX", "INDEXES", "KEYS")) {
      return rewriteForTable(INDEXES, /* needsCondition= */ false);
    }
    if (cursor.accept("TABLE", "STATUS")) {
      String database = readDatabase();
      String condition = cursor.isAt("LIKE") ? "WHERE Name " + getRest() : readCondition();
      return new Rewritten(filter(TABLE_STATUS, condition), database, null);
    }
    boolean isFull = cursor.accept("FULL");
    if (cursor.acceptAny("COLUMNS", "FIELDS")) {
      String select =
          isFull
              ? COLUMNS.formatted(
                  "COLLATION_NAME Collation,", ", PRIVILEGES Privileges, COLUMN_COMMENT Comment")
              : COLUMNS.formatted("", "");
      return rewriteForTable(select, /* needsCondition= */ true);
    }
    if (cursor.accept("TABLES")) {
      String database = readDatabase();
      String select =
          "SELECT TABLE_NAME Tables_in_orders %s FROM information_schema.TABLES"
              .formatted(isFull ? ", TABLE_TYPE Table_type" : "");
      return cursor.isAt("WHERE") ? new Rewritten(filter(select, getRest()), database, null) : null;
    }
    return null;
  }

  private @Nullable Rewritten rewriteForTable(String select, boolean needsCondition) {
    cursor.expectAny("FROM", "IN");
    TableName table = cursor.readTableName();
    String database = readDatabase();
    if (needsCondition && !cursor.isAt("WHERE")) {
      return null;
    }
    String literal = "'" + table.name().replace("\\", "\\\\").replace("'", "''") + "'";
    return new Rewritten(
        filter(select + " WHERE TABLE_NAME = " + literal, readCondition()),
        database == null ? table.database() : database,
        table.name());
  }

  private @Nullable String readDatabase() {
    return cursor.acceptAny("FROM", "IN") ? cursor.readIdentifier() : null;
  }

  private String readCondition() {
    if (!cursor.isAtEnd() && !cursor.isAt("WHERE")) {
      throw cursor.createError("expected WHERE or the end of the statement");
    }
    return getRest();
  }

  private String getRest() {
    return sql.substring(cursor.peekToken(0).start());
  }

  private static String filter(String select, String condition) {
    return "SELECT * FROM (" + select + ") shown " + condition;
  }
}
