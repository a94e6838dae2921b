package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;

/** The source of the SQL that generated DDL has for the parts of a {@code table}. */
public interface PartFormatter {
  /** Formats the recorded definition, which for a stand-in table is the whole definition. */
  PartFormatter RECORDED = new PartFormatter() {};

  default String formatColumn(Column column, TableDefinition table) {
    return SqlText.formatColumn(AlterClauses.withExactDefault(column), table.collation());
  }

  default String formatIndex(IndexDefinition index, TableDefinition table) {
    return SqlText.formatIndex(index, table);
  }

  default String formatConstraint(Constraint constraint) {
    return "CONSTRAINT " + SqlText.quoteIdentifier(constraint.name()) + " " + constraint.sql();
  }

  /** Returns the partitions and storage options of a new table, after a space, or nothing. */
  default String formatStorageOptions() {
    return "";
  }

  /** Returns whether {@code part} must be written even if the recorded definitions agree on it. */
  default boolean isRedefined(String part) {
    return false;
  }
}
