package io.schemalog.binlog.change;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.source.MysqlConnector;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class AttemptWatchdogTest {
  @Test
  void attemptThatLocksATableDoesNotStartWithoutAnObserver() {
    SQLException refusal = new SQLException("Too many connections", "08004", 1040);
    MysqlConnector connector =
        () -> {
          throw refusal;
        };
    StatementAttempt attempt = new StatementAttempt("r2", "r1.undo.1", "uuid", 1, 1);
    AttemptWatchdog.Limits limits = new AttemptWatchdog.Limits(true, ValueCheck.LOCK_TIMEOUT);

    assertThatThrownBy(
            () -> new AttemptWatchdog(connector, null, attempt, limits, () -> false).close())
        .isSameAs(refusal);
  }
}
