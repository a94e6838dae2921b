package io.schemalog.acceptance.query;

import com.mysql.cj.jdbc.JdbcConnection;
import io.schemalog.catalog.SqlError;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** A database behind a Connector/J connection that was opened with {@link #OPTIONS}. */
record JdbcDatabase(Connection connection) implements Database {
  static final String OPTIONS =
      "useServerPrepStmts=true&emulateUnsupportedPstmts=false&yearIsDateType=false";

  @Override
  public StatementOutcome execute(String sql, List<Object> arguments) {
    try (Statement statement =
        arguments == null ? connection.createStatement() : prepareStatement(sql)) {
      boolean hasRows =
          arguments == null
              ? statement.execute(sql)
              : executePrepared((PreparedStatement) statement, arguments);
      return hasRows
          ? readRows(statement.getResultSet())
          : StatementOutcome.ofWrite(statement.getLargeUpdateCount());
    } catch (SQLException failure) {
      if (failure.getErrorCode() == 0) {
        throw new AssertionError("the driver failed on " + sql, failure);
      }
      return StatementOutcome.ofError(failure.getErrorCode());
    }
  }

  /**
   * Falls back to text only where a router asks for it, so that other prepare errors still show.
   */
  private PreparedStatement prepareStatement(String sql) throws SQLException {
    try {
      return connection.prepareStatement(sql);
    } catch (SQLException failure) {
      if (failure.getErrorCode() != SqlError.UNSUPPORTED_PREPARED_STATEMENT.number()) {
        throw failure;
      }
      return connection.unwrap(JdbcConnection.class).clientPrepareStatement(sql);
    }
  }

  private static boolean executePrepared(PreparedStatement statement, List<Object> arguments)
      throws SQLException {
    for (int index = 0; index < arguments.size(); index++) {
      statement.setObject(index + 1, arguments.get(index));
    }
    return statement.execute();
  }

  private static StatementOutcome readRows(ResultSet results) throws SQLException {
    ResultSetMetaData columns = results.getMetaData();
    List<String> labels = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      labels.add(columns.getColumnLabel(column));
    }
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= labels.size(); column++) {
        Object value =
            switch (columns.getColumnType(column)) {
              case Types.BIT -> results.getLong(column);
              case Types.TIME -> results.getObject(column, Duration.class);
              case Types.TIMESTAMP -> results.getObject(column, LocalDateTime.class);
              default -> results.getObject(column);
            };
        row.add(StatementOutcome.formatValue(results.wasNull() ? null : value));
      }
      rows.add(row.toString());
    }
    return StatementOutcome.ofRows(labels, rows);
  }
}
