package io.schemalog.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OperationSourceTest {
  private static final int DRAW_COUNT = 200_000;
  private static final Dataset DATASET = new Dataset(16, 5_000, 100_000);

  @Test
  void steadyTrafficIsSkewedOverRowsButNotOverShards() {
    List<Operation> operations = drawOperations(Workload.STEADY);
    assertThat(countBy(operations, operation -> operation.shard).values())
        .allSatisfy(count -> assertThat(count).isBetween(11_500L, 13_500L));
    assertThat(Collections.max(countBy(operations, operation -> operation.table.index()).values()))
        .isGreaterThan(DRAW_COUNT / 12);
    assertThat(countBy(operations, operation -> operation.kind.isWrite()).get(true))
        .isBetween(19_000L, 21_000L);
    assertThat(countBy(operations, operation -> operation.onReplica).get(true))
        .isBetween(58_000L, 62_000L);
    assertThat(operations)
        .allMatch(operation -> DATASET.findShard(operation.ids[0]) == operation.shard);
  }

  @Test
  void hotShardTrafficStaysOnShardZero() {
    assertThat(countBy(drawOperations(Workload.HOT_SHARD), operation -> operation.shard))
        .containsOnlyKeys(0);
  }

  @Test
  void datasetHasRequestedSizeAndHundredsOfShapes() {
    assertThat(DATASET.getTotalRowCount() / 16).isBetween(98_000, 102_000);
    assertThat(DATASET.getTables().stream().map(Table::columns).distinct()).hasSize(300);
  }

  private static List<Operation> drawOperations(Workload workload) {
    OperationSource source =
        new OperationSource(
            DATASET,
            new LoadSettings(
                workload, 1000, 1, ClientSettings.createCapped(8), TableRange.ALL, 1, 0, 0, 1, 1),
            new SplittableRandom(1));
    return Stream.generate(() -> source.drawOperation(0)).limit(DRAW_COUNT).toList();
  }

  private static Map<Object, Long> countBy(
      List<Operation> operations, Function<Operation, Object> key) {
    return operations.stream().collect(Collectors.groupingBy(key, Collectors.counting()));
  }
}
