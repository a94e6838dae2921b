package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.stream.Stream;

/** A table DDL statement. {@code CREATE INDEX} and {@code DROP INDEX} are {@link AlterTable}s. */
public sealed interface DdlStatement {
  /** Every table that the statement reads, creates, changes or removes, possibly repeated. */
  List<TableName> listTables();

  /** The distinct names of {@link #listTables}, in order of appearance. */
  default List<String> listTableNames() {
    return listTables().stream().map(TableName::name).distinct().toList();
  }

  /** Its columns, indexes and options are clauses applied to an empty table. */
  record CreateTable(TableName table, boolean ifNotExists, List<TableClause> clauses)
      implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return List.of(table);
    }
  }

  /** {@code CREATE TABLE table LIKE source}. */
  record CreateTableLike(TableName table, boolean ifNotExists, TableName source)
      implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return List.of(table, source);
    }
  }

  /** {@code CREATE TABLE ... SELECT columns FROM source}; no columns stands for {@code *}. */
  record CreateTableAsSelect(CreateTable create, TableName source, List<SelectedColumn> columns)
      implements DdlStatement {
    /** A column of the source, and its name in the new table. */
    public record SelectedColumn(String name, String alias) {}

    @Override
    public List<TableName> listTables() {
      return List.of(create.table(), source);
    }
  }

  /** {@code newName} equals {@code table} unless there is a {@code RENAME TO} clause. */
  record AlterTable(TableName table, TableName newName, List<TableClause> clauses)
      implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return List.of(table, newName);
    }
  }

  /** {@code DROP TABLE}. */
  record DropTables(List<TableName> tables, boolean ifExists) implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return tables;
    }
  }

  /** {@code RENAME TABLE}; each step sees the result of the steps before it. */
  record RenameTables(List<Step> steps) implements DdlStatement {
    /** One {@code from TO to}. */
    public record Step(TableName from, TableName to) {}

    @Override
    public List<TableName> listTables() {
      return steps.stream().flatMap(step -> Stream.of(step.from(), step.to())).toList();
    }
  }

  /** {@code TRUNCATE TABLE}. */
  record TruncateTable(TableName table) implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return List.of(table);
    }
  }

  /** A {@code CREATE} or {@code DROP} with the keyword {@code TEMPORARY}. */
  record Temporary(DdlStatement statement) implements DdlStatement {
    @Override
    public List<TableName> listTables() {
      return statement.listTables();
    }
  }
}
