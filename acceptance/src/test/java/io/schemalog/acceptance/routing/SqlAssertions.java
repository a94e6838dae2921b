package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs statements that are expected to succeed, or to fail with one error. */
final class SqlAssertions {
  private SqlAssertions() {}

  /** Returns the row count of the last of {@code statements}. */
  static int execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
      return statement.getUpdateCount();
    }
  }

  static void assertError(
      Connection connection, String sql, int expectedNumber, String expectedText) {
    assertThatThrownBy(() -> execute(connection, sql))
        .as(sql)
        .hasMessageContaining(expectedText)
        .extracting("errorCode")
        .isEqualTo(expectedNumber);
  }
}
