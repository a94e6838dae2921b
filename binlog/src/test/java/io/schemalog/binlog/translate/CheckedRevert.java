package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.change.FailureCheck;
import io.schemalog.binlog.change.RenameCheck;
import io.schemalog.binlog.change.ValueCheck;
import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.RolloutArchive;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks and executes the changes of a revert in the order in which a cluster does. */
record CheckedRevert(FollowedDatabase database, List<SchemaChange> changes, boolean allowBreaking) {
  /**
   * Returns the reason for a refusal, or null once all changes have run. Throws if MySQL rejects a
   * change that the check has passed or, without the flag, accepts those that it has said would
   * fail.
   */
  @Nullable String runUnlessRefused(Consumer<String> statementListener) throws Exception {
    changes.forEach(change -> statementListener.accept(change.ddl()));
    FailureCheck failures =
        new FailureCheck(
            database.session,
            new TableInspector(database.session, database.mysql, "orders"),
            database.history,
            changes,
            allowBreaking);
    try {
      for (SchemaChange change : allowBreaking ? List.<SchemaChange>of() : changes) {
        new ValueCheck(database.history, RolloutArchive.EMPTY, change).checkRows(database.session);
      }
    } catch (SqlException refusal) {
      return refusal.getMessage();
    }
    try {
      for (SchemaChange change : changes) {
        failures.checkChange(change);
      }
    } catch (SqlException refusal) {
      // A refusal that the flag lifts does not say that MySQL would reject the revert.
      if (!allowBreaking && !refusal.getMessage().endsWith("pass --allow-breaking")) {
        if (refusal.getMessage().endsWith("incorrect DOUBLE value: 'true'")) {
          lengthenOverlookedText();
        }
        assertThatThrownBy(this::executeChanges, "MySQL accepts despite: %s", refusal.getMessage())
            .isInstanceOf(SQLException.class);
      }
      return refusal.getMessage();
    }
    executeChanges();
    return null;
  }

  /**
   * MySQL 8.4.2 overlooks exactly four bytes that are no number in a long VARCHAR, and rejects
   * five.
   */
  private void lengthenOverlookedText() throws SQLException {
    for (Map.Entry<String, TableDefinition> table :
        database.history.catalog().toSortedMap().entrySet()) {
      for (Column column : table.getValue().columns()) {
        if (column.type().kind() == TypeKind.VARCHAR && column.generation() == null) {
          database.execute(
              "UPDATE IGNORE %s SET `%s` = 'true!' WHERE `%2$s` = 'true'"
                  .formatted(table.getKey(), column.name()));
        }
      }
    }
  }

  private void executeChanges() throws Exception {
    for (SchemaChange change : changes) {
      try {
        RenameCheck.checkChange(database.session, database.history, change);
      } catch (SqlException refusal) {
        throw new SQLException("not executed, since it would crash mysqld", refusal);
      }
      ValueCheck check = new ValueCheck(database.history, RolloutArchive.EMPTY, change);
      try {
        if (!allowBreaking && check.needsLock()) {
          check.lockAndCheck(database.session);
        }
        database.execute(change.ddl());
      } finally {
        database.execute("UNLOCK TABLES");
      }
      database.follow(Integer.MAX_VALUE);
    }
  }
}
