package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.SourceRecord;
import java.sql.SQLException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A partly saved transaction is resumed from a binary log that has it in another form. */
@ExtendWith(MysqlExtension.class)
final class ReorderedResumeTest {
  @Test
  void rowsInAnotherOrderAreEachSavedOnce(FollowedDatabase database) throws Exception {
    resumeWithValues(database, "(1001 - n) DIV 2");

    database.check();

    SourceRecord last = database.records.getLast();
    assertThat(last.firstRowNumber() + last.countRows()).isEqualTo(1_000);
  }

  @Test
  void otherRowsStopTheShardBeforeAnyIsSaved(FollowedDatabase database) throws Exception {
    resumeWithValues(database, "n + 1");

    assertThatThrownBy(() -> database.follow(1))
        .isInstanceOf(UnfollowableException.class)
        .hasMessageContaining("saved rows differ");
  }

  /** Saves one record of a transaction, and then replaces the values in the binary log. */
  private static void resumeWithValues(FollowedDatabase database, String expression)
      throws Exception {
    database.executeAndCheck("CREATE TABLE visit (number INT, page TEXT)");
    insertRows(database, "n DIV 2");
    database.follow(1);
    assertThat(database.state.isInsideTransaction()).isTrue();
    database.execute("TRUNCATE visit", database.session.getVersion().getLogResetStatement());
    insertRows(database, expression);
    database.resume();
  }

  private static void insertRows(FollowedDatabase database, String expression) throws SQLException {
    database.execute(
        "SET gtid_next = '" + new UUID(7, 7) + ":1'",
        "INSERT visit WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT "
            + expression
            + ", REPEAT('x', 3000) FROM s",
        "SET gtid_next = AUTOMATIC");
  }
}
