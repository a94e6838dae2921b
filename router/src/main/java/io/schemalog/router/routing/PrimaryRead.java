package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read. With a witness it costs one round trip; without one, or if the witness does
 * not confirm the rows, the primary confirms its leadership itself. Neither way trusts a clock.
 */
final class PrimaryRead extends PlannedCall {
  private boolean usesWitness;
  private TermWitness.@Nullable Probe probe;
  private QueryResponse.@Nullable Rows unconfirmedRows;
  private @Nullable ServerLink primary;

  PrimaryRead(
      ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
    this.usesWitness = shard.getContext().settings().usesTermWitness();
  }

  @Override
  void attempt() {
    if (unconfirmedRows != null) {
      releaseRowsIfDecided();
      return;
    }
    primary = updatePlan() ? findWritablePrimary() : null;
    if (primary == null) {
      return;
    }
    ServerLink witness =
        usesWitness ? shard.getReplicas().chooseWitness(primary.getMemberBit()) : null;
    probe = witness == null ? null : shard.getWitness().joinProbe(witness, this);
    ReadMode mode = probe == null ? ReadMode.READ_INDEX : ReadMode.TERM_WITNESS;
    sendRead(primary, mode, getPlan().definition().fingerprint());
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {
    if (response instanceof QueryResponse.Rows rows) {
      unconfirmedRows = rows;
      releaseRowsIfDecided();
    } else {
      super.handleResponse(source, response);
    }
  }

  void releaseRowsIfDecided() {
    QueryResponse.Rows rows = unconfirmedRows;
    if (rows == null || isFinished()) {
      return;
    }
    if (probe != null && probe.isPending()) {
      probe.sendHedgeIfLate(requireNonNull(primary));
      return;
    }
    unconfirmedRows = null;
    if (probe == null || probe.confirms(requireNonNull(primary), rows.term())) {
      shard.markAvailable();
      finishWithRows(rows);
    } else {
      usesWitness = false;
      retry(RoutingMetrics.Retry.WITNESS_FAILED);
    }
  }
}
