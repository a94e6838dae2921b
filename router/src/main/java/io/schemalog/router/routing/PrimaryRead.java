package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read, for which a second server must be in the primary's term after the read has
 * arrived. No way of showing that trusts a clock:
 *
 * <ul>
 *   <li>A relay passes the read on with its term: three messages in sequence.
 *   <li>A term witness is asked beside the primary: four messages, two in sequence.
 *   <li>Otherwise, or if those fail, the primary asks a replica itself: four in sequence.
 * </ul>
 *
 * <p>If the primary is silent or slow, a {@link QuorumRead} is tried once beside these.
 */
final class PrimaryRead extends ReadCall {
  private static final int QUORUM_READ_DELAY_TICKS = 4;

  private boolean usesWitness;
  private TermWitness.@Nullable Probe probe;
  private QueryResponse.@Nullable Rows unconfirmedRows;
  private @Nullable ServerLink primary;
  private @Nullable QuorumRead quorumRead;
  private boolean planned;

  PrimaryRead(
      ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
    this.usesWitness = getMode() == Settings.PrimaryReadMode.TERM_WITNESS;
  }

  @Override
  void attempt() {
    if (unconfirmedRows != null) {
      releaseRowsIfDecided();
      return;
    }
    planned = updatePlan();
    if (planned && shard.findPrimary() == null && askReplicas()) {
      return;
    }
    primary = planned ? findWritablePrimary() : null;
    if (primary == null) {
      return;
    }
    if (getMode() == Settings.PrimaryReadMode.RELAY && isLookup()) {
      ServerLink relay = shard.getReplicas().chooseWitness(primary.getMemberBit());
      if (relay != null && trySendRelayedLookup(relay, primary)) {
        return;
      }
    }
    ServerLink witness =
        usesWitness ? shard.getReplicas().chooseWitness(primary.getMemberBit()) : null;
    probe = witness == null ? null : shard.getWitness().joinProbe(witness, this);
    ReadMode mode = probe == null ? ReadMode.READ_INDEX : ReadMode.TERM_WITNESS;
    sendRead(primary, mode, getPlan().definition().fingerprint());
  }

  @Override
  void review() {
    super.review();
    if (planned
        && !isFinished()
        && getTickCount() >= QUORUM_READ_DELAY_TICKS
        && (isLookup() || shard.findPrimary() == null)) {
      askReplicas();
    }
  }

  @Override
  void onFinished() {
    if (quorumRead != null) {
      quorumRead.cancel();
    }
  }

  /** Starts the quorum read if there has been none, and returns whether it is pending. */
  private boolean askReplicas() {
    if (quorumRead == null && (isLookup() || (canSendBestEffort() && !isExpensive()))) {
      quorumRead = QuorumRead.trySend(this);
    }
    return quorumRead != null && quorumRead.isPending();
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

  @Override
  @Nullable ServerLink chooseHedgeCarrier(ServerLink carrier, ServerLink executor) {
    return shard.getReplicas().chooseWitness(carrier.getMemberBit() | executor.getMemberBit());
  }

  private Settings.PrimaryReadMode getMode() {
    return shard.getContext().settings().primaryReadMode();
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
