package io.schemalog.acceptance.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.Route;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the CPU time and allocation of each step of the query engine, on one thread and without a
 * network. Queries are spread over 5,000 tables of 300 definitions, with 15 columns each.
 */
final class QueryEngineBenchmark {
  private static final int TABLE_COUNT = 5_000;
  private static final int DEFINITION_COUNT = 300;
  private static final int ROW_COUNT = 1_024;
  private static final int SHARD_COUNT = 256;
  private static final int ROUND_COUNT = 5;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final InMemoryCluster cluster = new InMemoryCluster(1);
  private final PlanCache cache = new PlanCache();
  private final QueryParser parser = new QueryParser(cache, InstantSource.system());
  private final PlanExecutor executor = new PlanExecutor(0, 1);
  private final TableDefinition[] definitions = new TableDefinition[DEFINITION_COUNT];
  private long checksum;

  public static void main(String[] arguments) {
    new QueryEngineBenchmark().measureAll();
  }

  private void measureAll() {
    String columns =
        IntStream.range(0, 12)
            .mapToObj(index -> "c" + index + " VARCHAR(20) DEFAULT 'twelve chars'")
            .collect(Collectors.joining(", "));
    for (int index = 0; index < DEFINITION_COUNT; index++) {
      cluster.run(
          "CREATE TABLE t%d (id BIGINT PRIMARY KEY, n INT, %s, last%1$d INT)"
              .formatted(index, columns));
      definitions[index] = cluster.getTable(0, "t" + index).definition();
    }
    cluster.run("INSERT INTO t0 (id, n, c0) VALUES " + formatRows(0, ROW_COUNT));
    measureStatement("point select", "SELECT n, c3 FROM t%d WHERE id = %s");
    measureStatement("point select *", "SELECT * FROM t%d WHERE id = %s");
    measureStatement("point update", "UPDATE t%d SET n = n + 1, c0 = 'changed' WHERE id = %s");
    measureStatement("insert", "INSERT INTO t%d (id, n, c0) VALUES (%s + 5000, 1, 'value')");
    byte[] bulk = toBytes("INSERT INTO t0 (id, n, c0) VALUES " + formatRows(ROW_COUNT, 2_000));
    measureStep("2,000-row insert: router", 200, _ -> routeQuery(parse(bulk), 0));
    measureExecution("2,000-row insert", 200, List.of(parse(bulk)));
    measureExecution(
        "1,024-row filter and sum",
        2_000,
        List.of(parse(toBytes("SELECT SUM(n) FROM t0 WHERE n > 5"))));
    byte[] select = toBytes("SELECT n, c3 FROM t0 WHERE id = 1");
    measureStep(
        "point select: router, nothing cached",
        20_000,
        _ -> {
          PlanCache empty = new PlanCache();
          Query query =
              new QueryParser(empty, InstantSource.system()).parse(select, 0, select.length);
          return empty.getPlan(query, definitions[0]).encoded().length;
        });
    System.out.println("checksum " + checksum);
  }

  private void measureStatement(String name, String format) {
    byte[][] texts = new byte[TABLE_COUNT][];
    Arrays.setAll(texts, table -> toBytes(format.formatted(table, table % ROW_COUNT)));
    byte[] preparedText = toBytes(format.formatted(0, "?"));
    PreparedQuery prepared = parser.prepare(preparedText, 0, preparedText.length);
    measureStep(
        name + ": scan and shape look-up",
        1_000_000,
        index -> parse(texts[index % TABLE_COUNT]).getTableName().length());
    measureStep(
        name + ": router, text",
        1_000_000,
        index -> routeQuery(parse(texts[index % TABLE_COUNT]), index));
    measureStep(
        name + ": router, prepared",
        1_000_000,
        index -> routeQuery(prepared.bind(new Object[] {(long) index}), index));
    measureExecution(
        name, 500_000, Arrays.stream(texts).limit(ROW_COUNT).map(this::parse).toList());
  }

  private void measureExecution(String name, int iterationCount, List<Query> queries) {
    InMemoryTable table = cluster.getTable(0, "t0");
    byte[] plan = cache.getPlan(queries.getFirst(), definitions[0]).encoded();
    byte[][] parameters =
        queries.stream().map(query -> query.encodeParameters(false)).toArray(byte[][]::new);
    measureStep(
        name + ": executor",
        iterationCount,
        index ->
            executor
                .start(
                    plan,
                    parameters[index % parameters.length],
                    table,
                    WorkMeter.createNonPreemptible(),
                    StatementMemory.UNACCOUNTED)
                .resume(Integer.MAX_VALUE)
                .lockedKeys()
                .size());
  }

  /** Does all that a router asks of the engine after parsing. */
  private int routeQuery(Query query, int index) {
    TableDefinition definition = definitions[index % DEFINITION_COUNT];
    int planLength = cache.getPlan(query, definition).encoded().length;
    return planLength
        + switch (query.route(definition, SHARD_COUNT)) {
          case Route.OneShard(int shard) -> shard + query.encodeParameters(false).length;
          case Route.AnyShard _ -> 0;
          case Route.ManyShards(List<Route.Part> parts) ->
              parts.stream().mapToInt(part -> part.query().encodeParameters(false).length).sum();
        };
  }

  /** Runs one more round than it reports, as the warm-up. */
  private void measureStep(String name, int iterationCount, IntUnaryOperator step) {
    long[] nanos = new long[ROUND_COUNT + 1];
    long allocatedBytes = 0;
    for (int round = 0; round <= ROUND_COUNT; round++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (int index = 0; index < iterationCount; index++) {
        checksum += step.applyAsInt(index);
      }
      nanos[round] = (THREADS.getCurrentThreadCpuTime() - startNanos) / iterationCount;
      allocatedBytes = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / iterationCount;
    }
    Arrays.sort(nanos, 1, nanos.length);
    System.out.printf(
        "%-42s median %,9d ns (%,d to %,d), %,d bytes%n",
        name, nanos[1 + ROUND_COUNT / 2], nanos[1], nanos[ROUND_COUNT], allocatedBytes);
  }

  private Query parse(byte[] text) {
    return parser.parse(text, 0, text.length);
  }

  private static byte[] toBytes(String sql) {
    return sql.getBytes(UTF_8);
  }

  private static String formatRows(int firstId, int count) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(id -> "(%d, %d, '%019d')".formatted(id, id % 100, id))
        .collect(Collectors.joining(","));
  }
}
