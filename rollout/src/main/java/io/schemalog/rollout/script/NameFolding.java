package io.schemalog.rollout.script;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableLike;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.TruncateTable;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * With {@code lower_case_table_names}, MySQL ignores the case of a table's name, and the history
 * has it in lower case.
 */
public final class NameFolding {
  private NameFolding() {}

  /** Returns {@code script} with the names that the histories of the MySQL {@code shards} have. */
  static ParsedScript adaptScript(
      ParsedScript script, List<Integer> shards, RolloutContext context) {
    String name =
        ParsedScript.listTableNames(script.steps()).stream()
            .filter(written -> !written.equals(TableName.foldCase(written)))
            .findFirst()
            .orElse(null);
    if (name == null) {
      return script;
    }
    Set<Integer> foldingShards = new ConcurrentSkipListSet<>();
    context
        .scheduler()
        .forEachConcurrently(
            shards,
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard -> {
              if (foldsName(context, shard, name)) {
                foldingShards.add(shard);
              }
            });
    if (foldingShards.isEmpty()) {
      return script;
    } else if (foldingShards.size() < shards.size()) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "only shards %s have lower_case_table_names, so %s names different tables; change them separately, with --shards"
              .formatted(ShardRanges.format(List.copyOf(foldingShards)), name));
    }
    return script.withFoldedNames();
  }

  /** Returns whether the MySQL primary of {@code shard} confirms that it folds names. */
  public static boolean foldsNames(ControlClient control, int shard) {
    ControlRequest request =
        new ControlRequest.ApplySchemaChanges(
            0,
            /* validateOnly= */ true,
            false,
            List.of(ControlRequest.ApplySchemaChanges.encodeChange(createProbe("A"))));
    return control
                .callLeader(shard, request, ControlResponse.ChangeOutcomes.class)
                .outcomes()
                .getFirst()
            instanceof ChangeOutcome.Rejected(SqlException error)
        && error.error() == SqlError.WRONG_TABLE_NAME;
  }

  public static DdlStatement foldStatement(DdlStatement statement) {
    return switch (statement) {
      case CreateTable create ->
          new CreateTable(foldName(create.table()), create.ifNotExists(), create.clauses());
      case CreateTableLike create ->
          new CreateTableLike(
              foldName(create.table()), create.ifNotExists(), foldName(create.source()));
      case AlterTable alter ->
          new AlterTable(foldName(alter.table()), foldName(alter.newName()), alter.clauses());
      case DropTables drop ->
          new DropTables(
              drop.tables().stream().map(NameFolding::foldName).toList(), drop.ifExists());
      case RenameTables rename ->
          new RenameTables(
              rename.steps().stream()
                  .map(step -> new RenameTables.Step(foldName(step.from()), foldName(step.to())))
                  .toList());
      case TruncateTable truncate -> new TruncateTable(foldName(truncate.table()));
      case DdlStatement.Temporary(DdlStatement inner) ->
          new DdlStatement.Temporary(foldStatement(inner));
      case DdlStatement.CreateTableAsSelect _ ->
          throw new SqlException(
              SqlError.NOT_SUPPORTED,
              "CREATE TABLE ... SELECT cannot be resolved with lower_case_table_names; list the table's columns instead");
    };
  }

  private static TableName foldName(TableName table) {
    return new TableName(table.database(), TableName.foldCase(table.name()));
  }

  private static SchemaChange createProbe(String name) {
    return new SchemaChange(
        "", "", null, MysqlPreconditions.addExpectedVersions(List.of(), List.of(name), Map.of()));
  }

  private static boolean foldsName(RolloutContext context, int shard, String name) {
    try {
      RolloutCheck.validateOnMysql(
          context, shard, /* requiresExactValues= */ true, List.of(createProbe(name)));
      return false;
    } catch (SqlException e) {
      if (e.error() != SqlError.WRONG_TABLE_NAME) {
        throw RolloutPlan.addShard(shard, e);
      }
      return true;
    }
  }
}
