package io.schemalog.router.routing.standin;

import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.ShardClient;
import java.util.function.Consumer;

/** Plans a part as its real call would, and sends nothing. {@link Outcome.Written} is success. */
final class PlanCheck extends PlannedCall {
  PlanCheck(ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
  }

  @Override
  protected void attempt() {
    if (updatePlan()) {
      finish(Outcome.Written.NOTHING);
    }
  }
}
