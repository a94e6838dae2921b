package io.schemalog.mysql.server;

/**
 * The table that a result's columns come from.
 *
 * @param alias the statement's name for it, which is {@code name} if it declares none
 */
public record ResultTable(String databaseName, String alias, String name) {
  public static final ResultTable NONE = new ResultTable("", "", "");
}
