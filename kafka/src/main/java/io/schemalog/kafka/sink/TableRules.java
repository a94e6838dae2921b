package io.schemalog.kafka.sink;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What the operator has declared about sinks. Each predicate tests a table's name.
 *
 * @param isSelected whether the table has a topic
 * @param acceptsKeyChange whether its record keys may change
 * @param acceptsDdlChange whether its sinks themselves apply what DDL does to existing rows
 * @param acceptsTypeChange whether its sinks hold the values of a column's new type exactly
 * @param acceptsPartialCopy whether a replacement may lack rows that its sinks have
 */
public record TableRules(
    Predicate<String> isSelected,
    Predicate<String> acceptsKeyChange,
    Predicate<String> acceptsDdlChange,
    Predicate<String> acceptsTypeChange,
    Predicate<String> acceptsPartialCopy) {
  private static final Pattern TOOL_TABLE = Pattern.compile("_+.+_(gho|new|ghc|del|old)");

  /**
   * Returns whether gh-ost or pt-online-schema-change creates and drops {@code table} in every
   * migration, so that no sink can mirror it.
   */
  public static boolean isToolTable(String table) {
    return table.startsWith("_") && TOOL_TABLE.matcher(table).matches();
  }
}
