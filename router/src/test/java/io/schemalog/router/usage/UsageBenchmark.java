package io.schemalog.router.usage;

import io.schemalog.sql.query.ColumnReferences;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the time of recording one query: {@code UsageBenchmark TABLES CLIENTS}. The cold figure
 * overwrites 64 MB between batches of 20 queries, as a mostly idle router loses its caches.
 */
public final class UsageBenchmark {
  private static final int STATEMENT_COUNT = 8;
  private static final int QUERY_COUNT = 1 << 20;
  private static final int COLD_BATCH_SIZE = 20;
  private static final int COLD_BATCH_COUNT = 256;

  private UsageBenchmark() {}

  public static void main(String[] arguments) {
    int tableCount = Integer.parseInt(arguments[0]);
    UsageRecorder recorder = new UsageRecorder(32 << 20, 0);
    List<ClientLabel> clients =
        IntStream.range(0, Integer.parseInt(arguments[1]))
            .mapToObj(index -> recorder.getLabel("client" + index, Map.of()))
            .toList();
    List<String> tables =
        IntStream.range(0, tableCount).mapToObj(index -> "table_" + index).toList();
    List<ColumnReferences> statements =
        IntStream.range(0, STATEMENT_COUNT)
            .mapToObj(index -> new ColumnReferences(Set.of("id", "c" + index), false))
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    // Log-uniform, so that a few tables take most queries.
    int[] tableIndexes =
        random
            .doubles(QUERY_COUNT)
            .mapToInt(share -> (int) Math.pow(tableCount + 1, share) - 1)
            .toArray();
    IntConsumer recordQuery =
        number ->
            recorder.recordUse(
                tables.get(tableIndexes[number]),
                statements.get(random.nextInt(STATEMENT_COUNT)),
                clients.get(random.nextInt(clients.size())),
                number);
    byte[] ballast = new byte[64 << 20];
    for (int round = 0; round < 5; round++) {
      long warmNanos = measureNanos(recordQuery, 0, QUERY_COUNT);
      long coldNanos = 0;
      for (int batch = 0; batch < COLD_BATCH_COUNT; batch++) {
        for (int offset = 0; offset < ballast.length; offset += 64) {
          ballast[offset]++;
        }
        coldNanos += measureNanos(recordQuery, batch * COLD_BATCH_SIZE, COLD_BATCH_SIZE);
      }
      System.out.println(
          "warm "
              + warmNanos / QUERY_COUNT
              + " ns, cold "
              + coldNanos / (COLD_BATCH_COUNT * COLD_BATCH_SIZE)
              + " ns, "
              + (recorder.getUsedBytes() >> 10)
              + " KB");
    }
  }

  private static long measureNanos(IntConsumer recordQuery, int first, int count) {
    long startNanos = System.nanoTime();
    for (int number = first; number < first + count; number++) {
      recordQuery.accept(number);
    }
    return System.nanoTime() - startNanos;
  }
}
