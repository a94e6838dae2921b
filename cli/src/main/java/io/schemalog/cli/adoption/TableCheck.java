package io.schemalog.cli.adoption;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.cli.adoption.Findings.Severity;
import io.schemalog.sql.routing.ShardingKey;
import java.util.List;
import java.util.Set;

/** Checks that routers can place the rows of each table. */
record TableCheck(Placement placement, FleetSchema schema, Findings findings) {
  void checkTables() {
    Set<String> tables = schema.listTables();
    tables.forEach(this::checkTable);
    for (ShardFunction.Lookup lookup : placement.listLookups()) {
      requireColumns(
          lookup.table(), lookup.keyColumn(), lookup.shardColumn(), lookup.versionColumn());
      requireColumns(lookup.moveTable(), "started_count", "finished_count");
    }
    for (Placement.Entry entry : placement.entries()) {
      for (String glob : entry.globs()) {
        if (tables.stream().noneMatch(table -> WildcardSyntax.GLOB.matches(glob, table))) {
          findings.add(Severity.WARNING, glob, "this name in the placement matches no table");
        }
      }
    }
  }

  private void checkTable(String table) {
    PlacementRule rule = placement.findRule(table);
    if (rule == null) {
      findings.add(Severity.ERROR, table, "no placement rule matches; add one");
      return;
    }
    List<Integer> lacking =
        schema.listShardsWithout(table).stream()
            .filter(shard -> !(rule instanceof PlacementRule.OnShard(int home)) || shard == home)
            .toList();
    if (!lacking.isEmpty()) {
      findings.add(
          Severity.ERROR,
          table,
          "missing on shard(s) " + lacking + "; create it there, or give it the rule of one shard");
    }
    if (rule instanceof PlacementRule.ByColumn byColumn) {
      for (TableDefinition definition : schema.listDefinitions(table)) {
        try {
          var _ = ShardingKey.find(table, definition, byColumn, placement.shardCount());
        } catch (SqlException refusal) {
          addFinding(Severity.ERROR, table, String.valueOf(refusal.getMessage()));
          return;
        }
      }
    }
    String refusal = schema.findWriteRefusal(List.of(table), /* onlyAddsRows= */ () -> false);
    if (refusal != null) {
      addFinding(Severity.WARNING, table, refusal);
    }
  }

  /** Without its table's name, one message covers all tables with the same cause. */
  private void addFinding(Severity severity, String table, String message) {
    findings.add(
        severity,
        table,
        message.replace(" of table '" + table + "'", "").replace("'" + table + ".", "'"));
  }

  private void requireColumns(String table, String... columns) {
    if (schema.listDefinitions(table).isEmpty()) {
      findings.add(Severity.ERROR, table, "a lookup rule names this table, which does not exist");
    }
    for (TableDefinition definition : schema.listDefinitions(table)) {
      for (String column : columns) {
        if (definition.findColumn(column) == null) {
          findings.add(Severity.ERROR, table, "a lookup rule needs the column '" + column + "'");
        }
      }
    }
  }
}
