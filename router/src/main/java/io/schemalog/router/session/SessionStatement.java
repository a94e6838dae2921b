package io.schemalog.router.session;

import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A statement that the router executes itself: neither a query on a table nor a schema change. */
sealed interface SessionStatement {
  record Use(String database) implements SessionStatement {}

  /**
   * Starts a transaction.
   *
   * @param readOnly null to follow {@code transaction_read_only}
   */
  record Begin(@Nullable Boolean readOnly) implements SessionStatement {}

  record Commit() implements SessionStatement {}

  record Rollback() implements SessionStatement {}

  record SetVariables(List<Assignment> assignments) implements SessionStatement {}

  /** {@code SET TRANSACTION} without {@code SESSION}, which applies to the next one only. */
  record SetNextTransaction(List<Assignment> assignments) implements SessionStatement {}

  /** A SELECT without a table, which has one row unless {@code LIMIT 0} removes it. */
  record SelectValues(List<String> labels, List<ScalarExpression> values, boolean hasRow)
      implements SessionStatement {}

  record ShowVariables(Predicate<String> filter) implements SessionStatement {}

  record ShowWarnings() implements SessionStatement {}

  record ShowDatabases(Predicate<String> filter) implements SessionStatement {}

  record ShowShardVersions() implements SessionStatement {}

  record ShowTables(@Nullable String database, boolean full, Predicate<String> filter)
      implements SessionStatement {}

  record ShowColumns(TableName table, boolean full, Predicate<String> filter)
      implements SessionStatement {}

  record ShowCreateTable(TableName table) implements SessionStatement {}

  /**
   * One assignment of a SET statement.
   *
   * @param name in lower case; a user variable's starts with {@code @}
   * @param value null for {@code DEFAULT}
   */
  record Assignment(String name, @Nullable ScalarExpression value) {}
}
