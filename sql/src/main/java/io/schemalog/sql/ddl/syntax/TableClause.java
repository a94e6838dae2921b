package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  record AddForeignKey(@Nullable String name, @Nullable String indexName, ForeignKeySpec key)
      implements TableClause {}

  /** A {@code CHECK} constraint. */
  record AddCheck(@Nullable String name, String expression, boolean isEnforced)
      implements TableClause {}

  /** {@code ALTER CHECK}. */
  record EnforceCheck(String name, boolean isEnforced) implements TableClause {}

  /** {@code ALTER COLUMN SET VISIBLE} or {@code INVISIBLE}. */
  record SetColumnVisible(String name, boolean visible) implements TableClause {}

  /** {@code ALTER INDEX}. */
  record SetIndexVisible(String name, boolean visible) implements TableClause {}

  /** A clause that removes or adds rows without events, maybe of two tables. */
  record ReplaceRows(String operation, @Nullable TableName otherTable) implements TableClause {
    /** MySQL refuses to shrink a range, but compares the bounds as signed numbers. */
    public static final ReplaceRows REORGANIZE_RANGE =
        new ReplaceRows("REORGANIZE PARTITION of a range that may be unsigned", null);

    /**
     * Returns whether the clause can change rows of {@code table}, whose partitioning is not
     * recorded. Each unique key has all columns of the partitioning.
     */
    public boolean canAffect(TableDefinition table) {
      return !equals(REORGANIZE_RANGE)
          || table.columns().stream()
              .filter(column ->
                  table.indexes().stream()
                      .allMatch(index ->
                          !index.isUnique()
                              || index.parts().stream()
                                  .anyMatch(part -> part.columnId() == column.id())))
              .anyMatch(column -> column.type().unsigned() || column.type().kind() == TypeKind.BIT);
    }
  }

  /** Drops a constraint of {@code kind}; if that is null, a unique key, foreign key or check. */
  record DropConstraint(String name, Constraint.@Nullable Kind kind) implements TableClause {}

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

  /**
   * A clause that affects only how MySQL stores or alters the table, as its first two words in
   * upper case: {@code ALGORITHM COPY}, {@code ROW_FORMAT DYNAMIC}, {@code ADD PARTITION} or {@code
   * FORCE}.
   */
  record StorageOption(String name, String value) implements TableClause {
    StorageOption(Token name, Token value) {
      this(
          name.value().toUpperCase(Locale.ROOT),
          value.kind() == Token.Kind.HEX_DIGITS
              ? new BigInteger("0" + value.value(), 16).toString()
              : value.value().toUpperCase(Locale.ROOT));
    }
  }

  /**
   * The details of a {@link StorageOption} that changes the partitions.
   *
   * @param scheme null unless it replaces all partitions
   * @param addedValues by name, the bound or list of each added partition
   * @param unnamedCount the added partitions that have no names; negative for {@code COALESCE}
   */
  record ChangePartitions(
      @Nullable PartitionScheme scheme,
      List<String> removedNames,
      Map<String, PartitionValues> addedValues,
      int unnamedCount)
      implements TableClause {}

  /** A feature that a cluster refuses. Another clause has its effect on the definition, if any. */
  record Unenforceable(String feature) implements TableClause {}
}
