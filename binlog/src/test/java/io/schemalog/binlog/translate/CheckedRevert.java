package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.change.DependentObjects;
import io.schemalog.binlog.change.FailureCheck;
import io.schemalog.binlog.change.RenameCheck;
import io.schemalog.binlog.change.ValueCheck;
import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.sql.revert.ImplicitIndexes;
import io.schemalog.sql.revert.Revert;
import io.schemalog.sql.revert.RevertTrial;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks and executes the changes of a revert in the order in which a cluster does. */
record CheckedRevert(FollowedDatabase database, Revert revert, boolean allowBreaking) {
  List<SchemaChange> changes() {
    return revert.changes().stream().map(undo -> undo.toSchemaChange("r2")).toList();
  }

  /** Asserts that the refusal of {@code revert} for {@code reason} is justified. */
  interface RefusalVerifier {
    void verifyRefusal(CheckedRevert revert, String reason) throws Exception;
  }

  /**
   * Returns the reason for a refusal, or null once all changes have run. Throws if MySQL rejects a
   * change that the check has passed or, without the flag, accepts those that it has said would
   * fail.
   */
  @Nullable String runUnlessRefused(Consumer<String> statementListener) throws Exception {
    return runUnlessRefused(statementListener, CheckedRevert::assertMysqlRejects);
  }

  /** Like the other overload, for a refusal that prevents something else than an error of MySQL. */
  @Nullable String runUnlessRefused(Consumer<String> statementListener, RefusalVerifier verifier)
      throws Exception {
    String executedSet = database.session.queryValue("SELECT @@gtid_executed");
    changes().forEach(change -> statementListener.accept(change.ddl()));
    // The second statement for a table is checked only when it runs.
    List<SchemaChange> changes =
        changes().stream().filter(change -> !change.changeId().endsWith(".keys")).toList();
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
      assertThat(database.session.queryValue("SELECT @@gtid_executed")).isEqualTo(executedSet);
      return refusal.getMessage();
    }
    try {
      for (String conflict : RevertTrial.listConflicts(revert, new TrialServer(database))) {
        throw new SqlException(SqlError.ROLLOUT_STOPPED, conflict);
      }
      for (SchemaChange change : changes) {
        failures.checkChange(change);
        if (!allowBreaking) {
          new DependentObjects(database.session, "orders")
              .createUndoCheck(database.history, changes)
              .checkChange(change);
        }
      }
    } catch (SqlException refusal) {
      assertThat(database.session.queryValue("SELECT @@gtid_executed")).isEqualTo(executedSet);
      if (!allowBreaking && !refusal.getMessage().contains("cannot be restored exactly")) {
        verifier.verifyRefusal(this, refusal.getMessage());
      }
      return refusal.getMessage();
    }
    executeChanges();
    return null;
  }

  void assertMysqlRejects(String reason) {
    assertThatThrownBy(this::executeChanges, "MySQL accepts despite: %s", reason)
        .isInstanceOf(SQLException.class);
  }

  /** Asserts that a change is the instant rename after which MySQL 8.4.2 fails and then crashes. */
  void assertBreaksForeignKey(String reason) {
    assertThatThrownBy(this::executeChanges, "MySQL accepts despite: %s", reason)
        .isInstanceOf(SqlException.class)
        .hasMessageStartingWith("MySQL breaks the foreign key");
  }

  void executeChanges() throws Exception {
    for (SchemaChange change : changes()) {
      RenameCheck.checkChange(database.session, database.history, change);
      ValueCheck check = new ValueCheck(database.history, RolloutArchive.EMPTY, change);
      try {
        if (!allowBreaking && check.needsLock()) {
          check.lockAndCheck(database.session);
        }
        database.execute(
            "SET foreign_key_checks = " + !ImplicitIndexes.skipsForeignKeyChecks(change.ddl()),
            change.ddl());
      } finally {
        database.execute("UNLOCK TABLES", "SET foreign_key_checks = 1");
      }
      database.follow(Integer.MAX_VALUE);
    }
  }
}
