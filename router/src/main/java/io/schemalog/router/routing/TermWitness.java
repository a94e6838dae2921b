package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for its term on behalf of reads on the primary. The reads of one loop iteration
 * share one request, which is sent after the last of them has arrived. If rows are waiting for a
 * late answer, the other replica is asked too, and the first answer counts.
 */
final class TermWitness {
  /** No rows carry this term; a recovering server reports it too. */
  static final long NO_TERM = 0;

  /** One request for a server's term. */
  final class Probe implements ServerLink.Receiver {
    private static final long UNANSWERED = -1;

    private final ServerLink link;
    private final List<PrimaryRead> reads = new ArrayList<>(4);
    private long term = UNANSWERED;
    private @Nullable ServerLink responder;
    private boolean needsHedge;

    private Probe(ServerLink link) {
      this.link = link;
    }

    /** Returns whether an answer is outstanding and still worth waiting for. */
    boolean isPending() {
      return term == UNANSWERED && link.isResponsive();
    }

    /**
     * Returns whether rows that {@code primary} read in {@code rowsTerm} are linearizable. Two of
     * the three servers were then in that term after the read arrived, so no later term had a
     * majority before it.
     */
    boolean confirms(ServerLink primary, long rowsTerm) {
      return term > NO_TERM && term == rowsTerm && !primary.equals(responder);
    }

    /** Called while rows of {@code primary} wait for the answer. */
    void sendHedgeIfLate(ServerLink primary) {
      if (!needsHedge) {
        return;
      }
      needsHedge = false;
      ServerLink other =
          shard.getReplicas().chooseWitness(primary.getMemberBit() | link.getMemberBit());
      if (other != null) {
        shard.getContext().metrics().countRetry(RoutingMetrics.Retry.REPLICA_SLOW);
        other.send(new QueryRequest.GetTerm(other.addReceiver(this)));
      }
    }

    @Override
    public void onResponse(ServerLink source, QueryResponse response) {
      if (term != UNANSWERED) {
        return;
      }
      responder = source;
      if (!source.equals(link)) {
        shard.getReplicas().markSlow(link);
      }
      complete(response instanceof QueryResponse.Term answer ? answer.term() : NO_TERM);
    }

    @Override
    public void onConnectionLost() {
      if (term == UNANSWERED) {
        complete(NO_TERM);
      }
    }

    private void onLate() {
      needsHedge = true;
      reads.forEach(PrimaryRead::releaseRowsIfDecided);
    }

    private void complete(long answeredTerm) {
      term = answeredTerm;
      reads.forEach(PrimaryRead::releaseRowsIfDecided);
    }
  }

  private final ShardClient shard;
  private final Runnable sendTask = this::sendProbe;
  private @Nullable Probe unsent;

  TermWitness(ShardClient shard) {
    this.shard = shard;
  }

  /** Returns a probe that is yet to be sent; to {@code link}, unless it is shared. */
  Probe joinProbe(ServerLink link, PrimaryRead read) {
    if (unsent == null) {
      unsent = new Probe(link);
      shard.getContext().loop().executeAfterIteration(sendTask);
    }
    unsent.reads.add(read);
    return unsent;
  }

  private void sendProbe() {
    Probe probe = requireNonNull(unsent);
    unsent = null;
    if (probe.link.isResponsive()) {
      long correlationId = probe.link.addReceiver(probe);
      probe.link.send(new QueryRequest.GetTerm(correlationId));
      shard.getHedges().addRequest(probe.link, correlationId, probe::onLate);
    } else {
      probe.onConnectionLost();
    }
  }
}
