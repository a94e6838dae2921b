package io.schemalog.workload.dataset;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The changes that benchmarks roll out. Applied in this order with one round number, they follow
 * expand-then-contract: the load never names the column that is added, renamed and dropped.
 */
public enum SchemaChangeKind {
  /** Adds a column before others of its type, which moves each of them. */
  EXPAND,
  /** As EXPAND, and exchanges two columns of that type, which is a breaking change. */
  EXPAND_REORDER,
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
    String addition =
        "ADD COLUMN %s DEFAULT %d AFTER id"
            .formatted(added.getDefinition(), added.computeValue(0, 0, 0));
    String clauses =
        switch (this) {
          case EXPAND -> addition;
          case EXPAND_REORDER -> addition + ", MODIFY " + moved.getDefinition() + " AFTER balance";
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
