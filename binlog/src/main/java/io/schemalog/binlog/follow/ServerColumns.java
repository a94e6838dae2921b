package io.schemalog.binlog.follow;

import io.schemalog.binlog.row.RowLayout;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Queries the columns that one server has now. */
record ServerColumns(TailerContext context, int server) {
  /**
   * Returns whether {@code replica} can apply any row of {@code table}; if that name is gone, of
   * every table.
   */
  boolean isAppliedCorrectly(String table, ServerColumns replica) throws SQLException {
    String selected = queryLayouts(table).isEmpty() ? "" : table;
    Map<String, RowLayout> applied = replica.queryLayouts(selected);
    return queryLayouts(selected).entrySet().stream()
        .allMatch(logged ->
            logged
                .getValue()
                .listMisappliedColumns(applied.getOrDefault(logged.getKey(), logged.getValue()))
                .isEmpty());
  }

  /**
   * Returns those of {@code transactions}, by table and column, whose column exists and is not
   * generated.
   */
  GtidSet selectStored(Map<String, Map<String, Gtid>> transactions) throws SQLException {
    GtidSet selected = GtidSet.EMPTY;
    for (Map.Entry<String, Map<String, Gtid>> table : transactions.entrySet()) {
      for (List<String> row : queryColumns("column_name, generation_expression", table.getKey())) {
        Gtid gtid = table.getValue().get(row.getFirst());
        selected = gtid != null && row.getLast().isEmpty() ? selected.add(gtid) : selected;
      }
    }
    return selected;
  }

  private Map<String, RowLayout> queryLayouts(String table) throws SQLException {
    Map<String, RowLayout> layouts = new HashMap<>();
    for (List<String> row :
        queryColumns("table_name, column_name, column_type, character_set_name", table)) {
      List<String> labels =
          StoredExpression.parse(row.get(2)).tokens().stream()
              .filter(token -> token.kind() == Token.Kind.STRING)
              .map(Token::value)
              .toList();
      layouts
          .computeIfAbsent(row.get(0), _ -> new RowLayout(new ArrayList<>()))
          .fields()
          .add(new RowLayout.Field(row.get(1), labels, row.get(3)));
    }
    return layouts;
  }

  /** An empty {@code table} selects all. */
  private List<List<String>> queryColumns(String fields, String table) throws SQLException {
    try (MysqlSession session =
        new MysqlSession(context.shard().getConnector(server, Tailer.QUERY_TIMEOUT))) {
      return session.queryRows(
          "SELECT %s FROM information_schema.columns WHERE table_schema = ? AND table_name %s ? ORDER BY ordinal_position"
              .formatted(fields, table.isEmpty() ? "<>" : "="),
          context.shard().getDatabase(),
          table);
    }
  }
}
