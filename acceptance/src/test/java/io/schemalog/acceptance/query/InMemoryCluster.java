package io.schemalog.acceptance.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteReader;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import io.schemalog.server.execution.Execution;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.query.OperandWidening;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.ResultColumn;
import io.schemalog.sql.query.Route;
import io.schemalog.sql.query.merge.MergedResult;
import io.schemalog.sql.query.merge.ResultMerger;
import io.schemalog.sql.query.merge.ShardResult;
import io.schemalog.sql.query.syntax.StatementClass;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The query engine alone: the parser, planner, router, executors and merger, joined by their
 * encodings but without processes or a log. Executions are resumed every few rows.
 */
final class InMemoryCluster implements Database {
  static final Instant NOW = Instant.parse("2027-01-07T12:30:45.678901Z");
  private static final int ROW_BUDGET = 3;

  /** One shard's tables. */
  private record Shard(
      InMemorySchema schema, Map<String, InMemoryTable> tables, PlanExecutor executor) {}

  private final PlanCache cache = new PlanCache();
  private final QueryParser parser = new QueryParser(cache, InstantSource.fixed(NOW));
  private final List<Shard> shards;
  private boolean countFoundRows = true;
  private int statementCount;
  private ExecutionResult lastResult;
  private List<ResultColumn> lastColumns;

  InMemoryCluster(int shardCount) {
    shards =
        IntStream.range(0, shardCount)
            .mapToObj(shard ->
                new Shard(
                    new InMemorySchema(Map.of()),
                    new HashMap<>(),
                    new PlanExecutor(shard, shardCount)))
            .toList();
  }

  void setCountFoundRows(boolean enabled) {
    countFoundRows = enabled;
  }

  PlanCache getCache() {
    return cache;
  }

  InMemoryTable getTable(int shard, String name) {
    return shards.get(shard).tables().get(name);
  }

  ExecutionResult getLastResult() {
    return lastResult;
  }

  List<ResultColumn> getLastColumns() {
    return lastColumns;
  }

  /** Applies DDL to one shard. The tables that it names are empty afterwards. */
  void changeSchema(int shardIndex, String sql) {
    Shard shard = shards.get(shardIndex);
    DdlResolver resolver = DdlResolver.parse(sql, DdlRules.forCluster(shards.size()));
    shard.schema().applyChanges(resolver.resolve(shard.schema().getTables(), NOW));
    for (String name : resolver.listTableNames()) {
      TableVersion version = shard.schema().getTables().get(name);
      shard.tables().put(name, version == null ? null : new InMemoryTable(version.definition()));
    }
  }

  /** Gives one shard an empty table with {@code definition}, for queries only. */
  void replaceTable(int shard, String name, TableDefinition definition) {
    shards.get(shard).tables().put(name, new InMemoryTable(definition));
  }

  @Override
  public StatementOutcome execute(String sql, List<Object> arguments) {
    try {
      return run(sql, arguments, null);
    } catch (SqlException failure) {
      return StatementOutcome.ofError(failure.error().number());
    }
  }

  /** Like {@link #execute}, but throws the error. */
  StatementOutcome run(String sql) {
    return run(sql, null, null);
  }

  StatementOutcome runOnShard(int shard, String sql) {
    return run(sql, null, new Route.OneShard(shard));
  }

  private StatementOutcome run(String sql, List<Object> arguments, Route target) {
    byte[] text = sql.getBytes(UTF_8);
    if (QueryParser.classify(text, 0, text.length) == StatementClass.SCHEMA_CHANGE) {
      IntStream.range(0, shards.size()).forEach(shard -> changeSchema(shard, sql));
      return StatementOutcome.ofWrite(0);
    }
    Query query =
        arguments == null
            ? parser.parse(text, 0, text.length)
            : prepareQuery(text).bind(arguments.toArray());
    TableDefinition definition = getTable(0, query.getTableName()).definition();
    return switch (target == null ? query.route(definition, shards.size()) : target) {
      case Route.OneShard(int shard) -> runWhole(query, shard);
      case Route.AnyShard _ -> runWhole(query, statementCount++ % shards.size());
      case Route.ManyShards(List<Route.Part> parts) -> runParts(query, parts);
    };
  }

  private PreparedQuery prepareQuery(byte[] text) {
    PreparedQuery prepared = parser.prepare(text, 0, text.length);
    return prepared.withDefinitions(() -> List.of(getTable(0, prepared.tableName()).definition()));
  }

  private StatementOutcome runWhole(Query query, int shard) {
    QueryPlan plan = cache.getPlan(query, getTable(shard, query.getTableName()).definition());
    return switch (runPlan(plan, query, shard)) {
      case ExecutionResult.Rows rows ->
          toOutcome(plan.columns(), rows.rowCount(), rows.content().toByteArray());
      case ExecutionResult.Changes changes -> StatementOutcome.ofWrite(changes.affectedRows());
    };
  }

  private StatementOutcome runParts(Query query, List<Route.Part> parts) {
    if (query.getKind().isWrite()) {
      return StatementOutcome.ofWrite(
          parts.stream()
              .mapToLong(part -> runWhole(part.query(), part.shard()).affectedRows())
              .sum());
    }
    List<TableDefinition> definitions =
        parts.stream()
            .map(part -> getTable(part.shard(), query.getTableName()).definition())
            .toList();
    List<ShardResult> results = new ArrayList<>();
    for (Route.Part part : parts) {
      TableDefinition definition = definitions.get(results.size());
      QueryPlan plan =
          cache.getPartialPlan(
              query, definition, OperandWidening.find(query, definition, definitions));
      ExecutionResult.Rows rows = (ExecutionResult.Rows) runPlan(plan, query, part.shard());
      results.add(new ShardResult(plan, rows.rowCount(), rows.content().toByteArray()));
    }
    MergedResult merged = new ResultMerger(query, results).mergeShards();
    return toOutcome(merged.columns(), merged.rowCount(), merged.rows());
  }

  private ExecutionResult runPlan(QueryPlan plan, Query query, int shard) {
    InMemoryTable table = getTable(shard, query.getTableName());
    Execution execution =
        shards
            .get(shard)
            .executor()
            .start(
                plan.encoded(),
                query.encodeParameters(countFoundRows),
                table,
                WorkMeter.createNonPreemptible(),
                StatementMemory.UNACCOUNTED);
    do {
      lastResult = execution.resume(ROW_BUDGET);
    } while (lastResult == null);
    if (lastResult instanceof ExecutionResult.Changes changes) {
      table.applyChanges(changes);
    }
    return lastResult;
  }

  private StatementOutcome toOutcome(List<ResultColumn> columns, int rowCount, byte[] encodedRows) {
    lastColumns = columns;
    List<ColumnType> types = columns.stream().map(ResultColumn::type).toList();
    ByteReader reader = new ByteReader(encodedRows);
    List<String> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      rows.add(
          Arrays.stream(RowCodec.decode(types, reader.readBytes()))
              .map(StatementOutcome::formatValue)
              .collect(Collectors.joining("|")));
    }
    reader.requireEnd();
    return StatementOutcome.ofRows(columns.stream().map(ResultColumn::name).toList(), rows);
  }
}
