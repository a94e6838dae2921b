package io.schemalog.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the history has where MySQL neither logged a definition nor still had it when it was read.
 */
public final class UnknownDefinitions {
  /** The name of an engine that is only known not to be InnoDB. */
  public static final String ENGINE = "UNKNOWN";

  /** Stands for a whole table. MySQL allows no column name that ends with a space. */
  public static final TableDefinition PLACEHOLDER =
      TableDefinition.of(
          List.of(Column.of(1, "unknown definition ", ColumnType.INT, true)), List.of());

  private UnknownDefinitions() {}

  public static boolean isPlaceholder(@Nullable TableDefinition table) {
    return table != null && table.columns().equals(PLACEHOLDER.columns());
  }
}
