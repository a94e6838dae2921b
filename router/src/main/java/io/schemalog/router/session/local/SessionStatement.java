package io.schemalog.router.session.local;

import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A statement that the router executes itself: neither a query on a table nor a schema change. */
public sealed interface SessionStatement {
  /** Returns the names of the result's columns, or none if the statement has no result. */
  default List<String> labels() {
    return List.of();
  }

  record Use(String database) implements SessionStatement {}

  /**
   * Starts a transaction.
   *
   * @param readOnly null to follow {@code transaction_read_only}
   */
  record Begin(@Nullable Boolean readOnly) implements SessionStatement {}

  record Commit() implements SessionStatement {}

  record Rollback() implements SessionStatement {}

  record KillQuery(long connectionId) implements SessionStatement {}

  record SetVariables(List<Assignment> assignments) implements SessionStatement {}

  /** {@code SET TRANSACTION} without {@code SESSION}, which applies to the next one only. */
  record SetNextTransaction(List<Assignment> assignments) implements SessionStatement {}

  /** A SELECT without a table, which has one row unless {@code LIMIT 0} removes it. */
  record SelectValues(List<String> labels, List<ScalarExpression> values, boolean hasRow)
      implements SessionStatement {}

  record ShowVariables(Predicate<String> filter) implements SessionStatement {
    @Override
    public List<String> labels() {
      return List.of("Variable_name", "Value");
    }
  }

  record ShowWarnings() implements SessionStatement {
    @Override
    public List<String> labels() {
      return List.of("Level", "Code", "Message");
    }
  }

  record ShowDatabases(Predicate<String> filter) implements SessionStatement {
    @Override
    public List<String> labels() {
      return List.of("Database");
    }
  }

  record ShowShardVersions() implements SessionStatement {
    @Override
    public List<String> labels() {
      return List.of("shard", "schema_position", "catalog_hash", "primary", "connected");
    }
  }

  record ShowTables(String label, @Nullable String database, boolean full, Predicate<String> filter)
      implements SessionStatement {
    @Override
    public List<String> labels() {
      return full ? List.of(label, "Table_type") : List.of(label);
    }
  }

  record ShowColumns(TableName table, boolean full, Predicate<String> filter)
      implements SessionStatement {
    @Override
    public List<String> labels() {
      return full
          ? List.of(
              "Field",
              "Type",
              "Collation",
              "Null",
              "Key",
              "Default",
              "Extra",
              "Privileges",
              "Comment")
          : List.of("Field", "Type", "Null", "Key", "Default", "Extra");
    }
  }

  record ShowCreateTable(TableName table) implements SessionStatement {
    @Override
    public List<String> labels() {
      return List.of("Table", "Create Table");
    }
  }

  /**
   * One assignment of a SET statement.
   *
   * @param name in lower case; a user variable's starts with {@code @}
   * @param value null for {@code DEFAULT}
   */
  record Assignment(String name, @Nullable ScalarExpression value) {}
}
