package io.schemalog.workload.dataset;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The changes that benchmarks roll out. Applied in this order with one round number, they follow
 * expand-then-contract: the load never names the column that is added, renamed and dropped.
 */
public enum SchemaChangeKind {
  /** Adds a column before the others and exchanges two, all of one type. */
  EXPAND,
  /** Widens an integer and a string column. */
  WIDEN,
  /** Drops the column that EXPAND added. */
  CONTRACT,
  /** Renames the column that EXPAND added. A multi-shard SELECT * is refused meanwhile. */
  RENAME,
  /** Drops the column that RENAME renamed. */
  CONTRACT_RENAMED;

  /** Returns the ALTER TABLE statement. {@code round} counts from 1 and must increase. */
  public String buildStatement(Table table, int round) {
    DatasetColumn added = DatasetColumn.createAdded(round);
    String name = added.getName();
    DatasetColumn moved = round % 2 == 1 ? DatasetColumn.SELLER_ID : DatasetColumn.BUYER_ID;
    String clauses =
        switch (this) {
          case EXPAND ->
              "ADD COLUMN %s DEFAULT %d AFTER id, MODIFY %s AFTER balance"
                  .formatted(
                      added.getDefinition(), added.computeValue(0, 0, 0), moved.getDefinition());
          case WIDEN ->
              "MODIFY quantity BIGINT NOT NULL, MODIFY note VARCHAR(%d) NOT NULL"
                  .formatted(48 + round);
          case CONTRACT -> "DROP COLUMN " + name;
          case RENAME -> "RENAME COLUMN " + name + " TO " + name + "_renamed";
          case CONTRACT_RENAMED -> "DROP COLUMN " + name + "_renamed";
        };
    return "ALTER TABLE " + table.name() + " " + clauses;
  }

  /** Returns a script that applies this change to each of {@code tables}. */
  public String buildScript(List<Table> tables, int round) {
    return tables.stream()
        .map(table -> buildStatement(table, round) + ";\n")
        .collect(Collectors.joining());
  }
}
