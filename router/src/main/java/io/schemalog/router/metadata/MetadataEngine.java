package io.schemalog.router.metadata;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.server.ResultField;
import java.math.RoundingMode;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.jdbc.JdbcException;
import org.h2.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory H2 database whose tables read a {@link TableMirror}. Queries run as a user without
 * rights, to whom H2 denies files, classes, links and DDL.
 */
final class MetadataEngine {
  private static final String SETTINGS =
      ";MODE=MySQL;CASE_INSENSITIVE_IDENTIFIERS=TRUE;DATABASE_TO_UPPER=FALSE;QUERY_CACHE_SIZE=0"
          + ";DB_CLOSE_ON_EXIT=FALSE";
  private static final int TEXT_LENGTH = 16_383;

  private final JdbcConnection connection;
  private final long maxResultBytes;

  MetadataEngine(TableMirror tables, long maxResultBytes) {
    this.maxResultBytes = maxResultBytes;
    String url = "jdbc:h2:mem:" + UUID.randomUUID();
    try (JdbcConnection admin = connect(url + SETTINGS, "admin");
        Statement statement = admin.createStatement()) {
      statement.execute("CREATE USER reader PASSWORD ''");
      statement.execute(
          "CREATE SCHEMA " + QueryTranslator.quoteName(QueryTranslator.ENGINE_SCHEMA));
      for (Map.Entry<String, String> function : EngineFunctions.METHOD_NAMES.entrySet()) {
        statement.execute(
            "CREATE ALIAS %s DETERMINISTIC FOR '%s.%s'"
                .formatted(
                    EngineFunctions.toEngineName(function.getKey()),
                    EngineFunctions.class.getName(),
                    function.getValue()));
      }
      getSession(admin).getDatabase().setCompareMode(new PaddedCompareMode());
      Schema schema = getSession(admin).getDatabase().getSchema(QueryTranslator.ENGINE_SCHEMA);
      MetadataSchema.TABLES.forEach(table -> schema.add(new EngineTable<>(schema, table, tables)));
      connection = connect(url, "reader");
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start the information_schema engine", e);
    }
  }

  private static JdbcConnection connect(String url, String user) throws SQLException {
    return new JdbcConnection(url, new Properties(), user, "", false);
  }

  private static SessionLocal getSession(JdbcConnection connection) {
    return (SessionLocal) connection.getSession();
  }

  /** Runs {@code sql}, which is in H2's dialect. */
  MetadataResult execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return encodeResult(statement.executeQuery(sql));
    } catch (SQLException e) {
      if (e.getErrorCode() == ErrorCode.OUT_OF_MEMORY) {
        // H2 has closed the database.
        Runtime.getRuntime().halt(EngineProcess.OUT_OF_MEMORY_STATUS);
      }
      throw translateError(e);
    }
  }

  private MetadataResult encodeResult(ResultSet rows) throws SQLException {
    ResultSetMetaData columns = rows.getMetaData();
    List<ResultField> fields = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      fields.add(ResultField.of(columns.getColumnLabel(column), toColumnType(columns, column)));
    }
    List<ColumnType> types = fields.stream().map(ResultField::type).toList();
    ByteWriter encoded = new ByteWriter();
    int rowCount = 0;
    for (; rows.next(); rowCount++) {
      @Nullable Object[] values = new Object[types.size()];
      long characterCount = 0;
      for (int index = 0; index < values.length; index++) {
        values[index] = readValue(rows, index + 1, types.get(index));
        characterCount += values[index] instanceof String text ? text.length() : 0;
      }
      if (encoded.size() + characterCount > maxResultBytes) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "The result of the information_schema query exceeds the limit of %d bytes"
                .formatted(maxResultBytes));
      }
      encoded.writeBytes(RowCodec.encode(types, values));
    }
    return new MetadataResult(fields, rowCount, encoded.toByteArray());
  }

  private static ColumnType toColumnType(ResultSetMetaData columns, int column)
      throws SQLException {
    return switch (columns.getColumnType(column)) {
      case Types.BOOLEAN, Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT ->
          ColumnType.BIGINT;
      case Types.NUMERIC, Types.DECIMAL ->
          ColumnType.decimal(
              ColumnType.MAX_DECIMAL_PRECISION,
              Math.min(columns.getScale(column), ColumnType.MAX_SCALE));
      case Types.TIMESTAMP -> ColumnType.of(TypeKind.DATETIME);
      default -> ColumnType.varchar(TEXT_LENGTH);
    };
  }

  private static @Nullable Object readValue(ResultSet rows, int column, ColumnType type)
      throws SQLException {
    if (rows.getObject(column) == null) {
      return null;
    }
    return switch (type.kind()) {
      case BIGINT -> rows.getLong(column);
      case DECIMAL -> rows.getBigDecimal(column).setScale(type.scale(), RoundingMode.HALF_UP);
      case DATETIME -> rows.getObject(column, LocalDateTime.class);
      default -> rows.getString(column);
    };
  }

  private static SqlException translateError(SQLException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SqlException original) {
        return original;
      }
    }
    String message =
        failure instanceof JdbcException engineFailure
            ? engineFailure.getOriginalMessage()
            : failure.toString();
    return switch (failure.getErrorCode()) {
      case ErrorCode.COLUMN_NOT_FOUND_1 -> new SqlException(SqlError.UNKNOWN_COLUMN, message);
      case ErrorCode.AMBIGUOUS_COLUMN_NAME_1 ->
          new SqlException(SqlError.AMBIGUOUS_COLUMN, message);
      case ErrorCode.SYNTAX_ERROR_1, ErrorCode.SYNTAX_ERROR_2 ->
          new SqlException(SqlError.SYNTAX_ERROR, message);
      case ErrorCode.SCHEMA_NOT_FOUND_1,
          ErrorCode.TABLE_OR_VIEW_NOT_FOUND_1,
          ErrorCode.TABLE_OR_VIEW_NOT_FOUND_WITH_CANDIDATES_2,
          ErrorCode.TABLE_OR_VIEW_NOT_FOUND_DATABASE_EMPTY_1 ->
          new SqlException(
              SqlError.NOT_SUPPORTED,
              "An information_schema query can read only its tables "
                  + MetadataSchema.TABLES.stream()
                      .map(MetadataTable::name)
                      .sorted()
                      .collect(joining(", ")));
      default ->
          new SqlException(
              SqlError.NOT_SUPPORTED, "Cannot run this information_schema query: " + message);
    };
  }
}
