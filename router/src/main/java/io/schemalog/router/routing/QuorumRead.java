package io.schemalog.router.routing;

import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.sql.query.QueryPlan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Asks both replicas for the rows of a {@link PrimaryRead} whose primary is silent or slow. Equal
 * rows from one term are linearizable: see {@link ReadMode#QUORUM}. After any other outcome the
 * call waits for a primary.
 */
final class QuorumRead implements ServerLink.Receiver {
  private final PrimaryRead call;
  private final QueryPlan plan;
  private final ServerLink first;
  private final ServerLink second;
  private final long firstCorrelationId;
  private final long secondCorrelationId;
  private QueryResponse.@Nullable Rows earlierRows;
  private boolean pending = true;

  private QuorumRead(PrimaryRead call, ServerLink first, ServerLink second) {
    this.call = call;
    this.plan = call.getPlan();
    this.first = first;
    this.second = second;
    firstCorrelationId = first.addReceiver(this);
    secondCorrelationId = second.addReceiver(this);
  }

  /** Sends the current plan of {@code call}, or returns null if the replicas cannot take it now. */
  static @Nullable QuorumRead trySend(PrimaryRead call) {
    ReplicaSelector replicas = call.shard.getReplicas();
    ServerLink first = replicas.chooseWitness(0);
    ServerLink second = first == null ? null : replicas.chooseWitness(first.getMemberBit());
    if (first == null
        || second == null
        || !first.isWritable()
        || !second.isWritable()
        || !replicas.tryAcquireQuorumRead()) {
      return null;
    }
    call.shard.getContext().metrics().countRetry(RoutingMetrics.Retry.PRIMARY_SLOW);
    QuorumRead read = new QuorumRead(call, first, second);
    first.send(call.createRead(read.firstCorrelationId, ReadMode.QUORUM));
    second.send(call.createRead(read.secondCorrelationId, ReadMode.QUORUM));
    return read;
  }

  /** Returns whether the replicas may still answer the call. */
  boolean isPending() {
    return pending && first.isResponsive() && second.isResponsive();
  }

  void cancel() {
    if (pending) {
      pending = false;
      first.removeReceiver(firstCorrelationId);
      second.removeReceiver(secondCorrelationId);
      call.shard.getReplicas().releaseQuorumRead();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void onResponse(ServerLink source, QueryResponse response) {
    if (!pending || !(response instanceof QueryResponse.Rows rows)) {
      cancel();
    } else if (earlierRows == null) {
      earlierRows = rows;
    } else {
      cancel();
      if (rows.term() == earlierRows.term()
          && rows.rowCount() == earlierRows.rowCount()
          && Arrays.equals(rows.rows(), earlierRows.rows())
          && plan == call.getPlan()) {
        call.finishWithRows(rows);
      }
    }
  }

  @Override
  public void onConnectionLost() {
    cancel();
  }
}
