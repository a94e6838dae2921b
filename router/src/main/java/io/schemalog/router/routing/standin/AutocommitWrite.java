package io.schemalog.router.routing.standin;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardClient;
import java.util.function.Consumer;

/** A write outside a transaction. Every attempt has the same request id, so it applies once. */
final class AutocommitWrite extends PlannedCall {

  AutocommitWrite(
      ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
  }

  @Override
  protected void attempt() {
    // Replanning can fail, and that error would deny an effect that an earlier attempt may have
    // had.
    if (isOutcomeUnknown() || updatePlan()) {
      ServerLink primary = findWritableLeader();
      if (primary != null) {
        RequestId requestId = createRequestId(primary);
        sendToPrimary(
            primary,
            ReadMode.READ_INDEX,
            requestId,
            QueryRequest.AUTOCOMMIT,
            /* beginsTransaction= */ false);
      }
    }
  }
}
