package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.Callable;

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

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(deadline.hasPassed()).as("timed out").isFalse();
      Futures.sleep(Duration.ofMillis(10));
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
