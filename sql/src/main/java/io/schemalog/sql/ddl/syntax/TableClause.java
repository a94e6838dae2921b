package io.schemalog.sql.ddl.syntax;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One clause of {@code ALTER TABLE}, or one element or option of {@code CREATE TABLE}. */
public sealed interface TableClause {
  /** Where {@code FIRST} or {@code AFTER} puts a column; {@code after} is null for the former. */
  record Position(@Nullable String after) {}

  /** A column definition, or {@code ADD COLUMN}. */
  record AddColumn(ColumnSpec column, @Nullable Position position) implements TableClause {}

  /** {@code CHANGE COLUMN}, or {@code MODIFY COLUMN} if the names are equal. */
  record ChangeColumn(String oldName, ColumnSpec column, @Nullable Position position)
      implements TableClause {}

  /** {@code DROP COLUMN}. */
  record DropColumn(String name) implements TableClause {}

  /** {@code RENAME COLUMN}. */
  record RenameColumn(String oldName, String newName) implements TableClause {}

  /** {@code ALTER COLUMN SET DEFAULT}, or {@code DROP DEFAULT} if {@code value} is null. */
  record AlterDefault(String name, @Nullable DefaultSpec value) implements TableClause {}

  /** A key or index definition. */
  record AddIndex(IndexSpec index) implements TableClause {}

  /** {@code DROP INDEX}; the primary key is named {@code PRIMARY}. */
  record DropIndex(String name) implements TableClause {}

  /** {@code RENAME INDEX}. */
  record RenameIndex(String oldName, String newName) implements TableClause {}

  /** A foreign key, with the name of the index that it creates if no other index serves it. */
  record AddForeignKey(@Nullable String indexName, List<String> columns) implements TableClause {}

  /** {@code DROP CONSTRAINT}, which names a unique key, a foreign key or a check. */
  record DropConstraint(String name) implements TableClause {}

  /** The table's default character set and collation, or {@code CONVERT TO} them. */
  record SetCharacterSet(
      @Nullable String characterSet, @Nullable String collation, boolean convertsColumns)
      implements TableClause {}

  /** The {@code COMMENT} table option. */
  record SetComment(String comment) implements TableClause {}

  /** The {@code AUTO_INCREMENT} table option. */
  record SetAutoIncrement(BigInteger nextValue) implements TableClause {}

  /** The {@code ENGINE} table option. */
  record SetEngine(String engine) implements TableClause {}

  /** A valid clause that has no effect on columns and keys, and that a cluster cannot enforce. */
  record Unenforceable(String feature) implements TableClause {}
}
