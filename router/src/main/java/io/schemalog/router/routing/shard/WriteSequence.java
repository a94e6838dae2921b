package io.schemalog.router.routing.shard;

import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import java.util.LinkedHashSet;

/** Issues the request ids of one loop's writes to one shard. */
final class WriteSequence {
  /** The identity of one write, and what is known about its attempts. */
  final class PendingWrite {
    private final long sequence = nextSequence++;
    private long lastTerm;

    /** The term of the earliest attempt that may have been applied, or 0. */
    private long firstUnknownTerm;

    /** Returns the id for an attempt in {@code term}. */
    RequestId createRequestId(long term) {
      lastTerm = term;
      return new RequestId(sessionId, sequence, openSequences.getFirst(), term, firstUnknownTerm);
    }

    boolean isOutcomeUnknown() {
      return firstUnknownTerm != 0;
    }

    void onAttemptLost() {
      if (firstUnknownTerm == 0) {
        firstUnknownTerm = lastTerm;
      }
    }

    void onResponse(QueryResponse response) {
      switch (response) {
        case QueryResponse.NotPrimary redirect -> {
          if (redirect.outcomeUnknown()) {
            onAttemptLost();
          }
        }
        // The server gives these without looking the id up.
        case QueryResponse.Overloaded _, QueryResponse.ServerBehind _ -> {}
        default -> firstUnknownTerm = 0;
      }
    }

    /** Lets the shard forget the write, which will not be sent again. */
    void release() {
      openSequences.remove(sequence);
    }
  }

  private final long sessionId;

  /** In ascending order, so that the first is the low watermark. */
  private final LinkedHashSet<Long> openSequences = new LinkedHashSet<>();

  private long nextSequence = 1;

  WriteSequence(long sessionId) {
    this.sessionId = sessionId;
  }

  PendingWrite beginWrite() {
    openSequences.add(nextSequence);
    return new PendingWrite();
  }
}
