package io.schemalog.server.execution;

import static io.schemalog.server.execution.CompiledPlanCache.MISSES_PER_EVICTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompiledPlanCacheTest {
  private static final byte[] PLAN =
      PlanCodec.encode(new Plan.Delete(new Plan.Selection(List.of(), List.of(), null, null)));
  private static final TableDefinition FIRST = createDefinition("first");
  private static final TableDefinition SECOND = createDefinition("second");

  private final CompiledPlanCache cache = new CompiledPlanCache(1);

  @Test
  void keepsAPlanThatIsStillUsed() {
    CompiledPlan cached = cache.getPlan(PLAN, FIRST);
    for (int round = 0; round < 2 * MISSES_PER_EVICTION; round++) {
      assertThat(cache.getPlan(PLAN, SECOND).keys().definition()).isEqualTo(SECOND);
      assertThat(cache.getPlan(PLAN, FIRST)).isSameAs(cached);
    }
  }

  @Test
  void evictsAPlanAfterConsecutiveMisses() {
    CompiledPlan evicted = cache.getPlan(PLAN, FIRST);
    for (int missCount = 1; missCount < MISSES_PER_EVICTION; missCount++) {
      var _ = cache.getPlan(PLAN, SECOND);
    }
    CompiledPlan replacement = cache.getPlan(PLAN, SECOND);

    assertThat(cache.getPlan(PLAN, SECOND)).isSameAs(replacement);
    assertThat(cache.getPlan(PLAN, FIRST)).isNotSameAs(evicted);
  }

  private static TableDefinition createDefinition(String columnName) {
    return TableDefinition.of(
        List.of(Column.of(1, columnName, ColumnType.INT, false)),
        List.of(IndexDefinition.primaryKey(1)));
  }
}
