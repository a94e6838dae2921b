package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica for its term on behalf of reads on the primary. The reads of one loop iteration
 * share one request, which is sent after the last of them has arrived.
 */
final class TermWitness {
  /** No rows carry this term; a recovering server reports it too. */
  static final long NO_TERM = 0;

  /** One request for a server's term. */
  static final class Probe implements ServerLink.Receiver {
    private static final long UNANSWERED = -1;

    private final ServerLink link;
    private final List<PrimaryRead> reads = new ArrayList<>(4);
    private long term = UNANSWERED;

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
      return term > NO_TERM && term == rowsTerm && !link.equals(primary);
    }

    @Override
    public void onResponse(ServerLink source, QueryResponse response) {
      complete(response instanceof QueryResponse.Term answer ? answer.term() : NO_TERM);
    }

    @Override
    public void onConnectionLost() {
      complete(NO_TERM);
    }

    private void complete(long answeredTerm) {
      term = answeredTerm;
      reads.forEach(PrimaryRead::releaseRowsIfDecided);
    }
  }

  private final EventLoop loop;
  private final Runnable sendTask = this::sendProbe;
  private @Nullable Probe unsent;

  TermWitness(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a probe that is yet to be sent; to {@code link}, unless it is shared. */
  Probe joinProbe(ServerLink link, PrimaryRead read) {
    if (unsent == null) {
      unsent = new Probe(link);
      loop.executeAfterIteration(sendTask);
    }
    unsent.reads.add(read);
    return unsent;
  }

  private void sendProbe() {
    Probe probe = requireNonNull(unsent);
    unsent = null;
    if (probe.link.isResponsive()) {
      probe.link.send(new QueryRequest.GetTerm(probe.link.addReceiver(probe)));
    } else {
      probe.onConnectionLost();
    }
  }
}
