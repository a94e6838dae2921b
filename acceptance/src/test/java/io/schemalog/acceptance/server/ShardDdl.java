package io.schemalog.acceptance.server;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import java.util.List;

/** Sends resolved schema changes straight to the servers of shard 0. */
record ShardDdl(ControlClient control) {
  SchemaChange resolve(String changeId, String ddl) {
    DdlResolver resolver = DdlResolver.parse(ddl, DdlRules.forCluster(1));
    var tables =
        control
            .callLeader(
                0,
                new ControlRequest.DescribeTables(resolver.listTableNames()),
                ControlResponse.Tables.class)
            .tables();
    return new SchemaChange(changeId, ddl, null, resolver.resolve(tables, Instant.now()));
  }

  List<ChangeOutcome> apply(List<SchemaChange> changes) {
    return control
        .callLeader(
            0,
            ControlRequest.ApplySchemaChanges.of(0, changes),
            ControlResponse.ChangeOutcomes.class)
        .outcomes();
  }

  ChangeOutcome getStatus(String changeId) {
    return control
        .callLeader(
            0,
            new ControlRequest.GetChangeStatus(List.of(changeId)),
            ControlResponse.ChangeOutcomes.class)
        .outcomes()
        .getFirst();
  }

  /** Returns the changes that {@code server} has applied, or none while it recovers. */
  List<HistoryItem> getHistory(NodeName server, String table) {
    return control.call(server, new ControlRequest.GetHistory(table, 0))
            instanceof ControlResponse.History history
        ? history.items()
        : List.of();
  }
}
