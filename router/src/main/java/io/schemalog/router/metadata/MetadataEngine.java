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
import java.sql.Connection;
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
 * An in-memory H2 database that holds no rows. Queries run as a user without rights, to whom H2
 * denies files, classes, links and DDL. One thread runs queries; {@link #cancel} is thread-safe.
 */
final class MetadataEngine implements AutoCloseable {
  private static final String SETTINGS =
      ";MODE=MySQL;CASE_INSENSITIVE_IDENTIFIERS=TRUE;DATABASE_TO_UPPER=FALSE;QUERY_CACHE_SIZE=0"
          + ";DB_CLOSE_ON_EXIT=FALSE";
  private static final int TEXT_LENGTH = 16_383;

  private final JdbcConnection connection;

  MetadataEngine() {
    String url = "jdbc:h2:mem:" + UUID.randomUUID();
    try (JdbcConnection admin = connect(url + SETTINGS, "admin");
        Statement statement = admin.createStatement()) {
      statement.execute("CREATE USER reader PASSWORD ''");
      statement.execute(
          "CREATE SCHEMA " + QueryTranslator.quoteName(QueryTranslator.ENGINE_SCHEMA));
      for (Map.Entry<String, String> function : EngineFunctions.METHOD_NAMES.entrySet()) {
        statement.execute(
            "CREATE ALIAS %s %s FOR '%s.%s'"
                .formatted(
                    EngineFunctions.toEngineName(function.getKey()),
                    function.getKey().equals("GROUP_CONCAT") ? "" : "DETERMINISTIC",
                    EngineFunctions.class.getName(),
                    function.getValue()));
      }
      getSession(admin).getDatabase().setCompareMode(new PaddedCompareMode());
      Schema schema = getSession(admin).getDatabase().getSchema(QueryTranslator.ENGINE_SCHEMA);
      MetadataSchema.TABLES.forEach(table -> schema.add(new EngineTable<>(schema, table)));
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
  MetadataResult execute(String sql, QueryContext context) {
    return context.callAsCurrent(() -> {
      try (Statement statement = createStatement(connection);
          ResultSet rows = statement.executeQuery(sql)) {
        return encodeResult(rows, context);
      } catch (SQLException e) {
        context.checkNotCancelled();
        throw translateError(e);
      }
    });
  }

  /** Makes the running query fail at its next row. */
  void cancel() {
    getSession(connection).cancel();
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close the information_schema engine", e);
    }
  }

  private static Statement createStatement(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setEscapeProcessing(false);
    return statement;
  }

  private static MetadataResult encodeResult(ResultSet rows, QueryContext context)
      throws SQLException {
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
      context.checkResultSize(encoded.size() + characterCount);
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
