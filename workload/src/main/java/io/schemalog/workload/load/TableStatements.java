package io.schemalog.workload.load;

import io.schemalog.client.SqlTemplate;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.dataset.Table;
import java.util.List;

/** The statements that the load runs on one table. */
record TableStatements(
    boolean usesAlias,
    SqlTemplate readAllColumns,
    SqlTemplate readNamedColumns,
    SqlTemplate multiShardReadAllColumns,
    SqlTemplate multiShardReadNamedColumns,
    SqlTemplate scan,
    SqlTemplate update,
    SqlTemplate lockRow,
    SqlTemplate overwrite,
    SqlTemplate delete) {

  /** The projection of the statements that name their columns, in no table's own order. */
  static final List<DatasetColumn> NAMED_COLUMNS = DatasetColumn.COMMON.reversed();

  static TableStatements create(Table table, int multiShardKeyCount, boolean usesAlias) {
    String selectAll = "SELECT * FROM " + table.name();
    String selectNamed =
        "SELECT "
            + renameSeller(DatasetColumn.joinNames(NAMED_COLUMNS), usesAlias)
            + " FROM "
            + table.name();
    String update = "UPDATE " + table.name() + " SET ";
    String oneKey = " WHERE id = ?";
    String manyKeys = " WHERE id IN (?" + ", ?".repeat(multiShardKeyCount - 1) + ")";
    // An update rewrites seller_id, which schema changes move, so a write to a wrong column shows.
    String increment =
        "revision = revision + 1, balance = balance + "
            + DatasetColumn.BALANCE_STEP
            + renameSeller(", seller_id = ?", usesAlias);
    return new TableStatements(
        usesAlias,
        new SqlTemplate(selectAll + oneKey),
        new SqlTemplate(selectNamed + oneKey),
        new SqlTemplate(selectAll + manyKeys),
        new SqlTemplate(selectNamed + manyKeys),
        new SqlTemplate(selectNamed + " WHERE id + 0 = ?"),
        new SqlTemplate(update + increment + oneKey),
        new SqlTemplate(selectNamed + oneKey + " FOR UPDATE"),
        new SqlTemplate(update + "revision = ?, balance = ?" + oneKey),
        new SqlTemplate("DELETE FROM " + table.name() + oneKey));
  }

  String buildInsert(Table table, long[] ids) {
    return renameSeller(table.buildInsert(ids, 0), usesAlias);
  }

  private static String renameSeller(String sql, boolean usesAlias) {
    return usesAlias
        ? sql.replace(DatasetColumn.SELLER_ID.getName(), DatasetColumn.SELLER_ID_ALIAS)
        : sql;
  }
}
