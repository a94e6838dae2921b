package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.ReaderClaim;
import io.schemalog.protocol.stream.StreamMessage;
import java.util.function.Consumer;

/** The shard's record of which run may read under each name. Called on the event loop. */
public interface NameClaims {
  /** Logs {@code claim} on the leader. The response is Claimed, Fenced or Unavailable. */
  void storeClaim(ReaderClaim claim, Consumer<StreamMessage.Response> responder);

  /** Returns whether this server has applied another run's claim after {@code claimIndex}. */
  boolean isSuperseded(ReaderClaim claim, long claimIndex);

  /** Returns false if the entry at {@code index}, which was applied last, stored no claim. */
  boolean mayHaveChangedAt(long index);
}
