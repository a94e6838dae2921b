package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.message.PeerMessage.NO_TOKEN;

import java.util.random.RandomGenerator;

/**
 * The tokens that this member has given to peers as they stopped. They exist only in memory, so no
 * old disk can bring one back. A peer takes part again only after a probe has reached this member,
 * so a token that is still here shows that the peer has done nothing since it saved that token.
 */
final class IssuedTokens {
  private static final long NO_INCARNATION = 0;

  private final RandomGenerator random;
  private final long[] tokens = new long[MEMBER_COUNT];
  private final long[] recipientIncarnations = new long[MEMBER_COUNT];
  private final long[] redeemerIncarnations = new long[MEMBER_COUNT];

  IssuedTokens(RandomGenerator random) {
    this.random = random;
  }

  /** A request that arrives after a later probe gets a new token, which no disk will ever have. */
  long issueToken(int peer, long incarnation) {
    if (tokens[peer] == NO_TOKEN || recipientIncarnations[peer] != incarnation) {
      tokens[peer] = random.nextLong(1, Long.MAX_VALUE);
      recipientIncarnations[peer] = incarnation;
      redeemerIncarnations[peer] = NO_INCARNATION;
    }
    return tokens[peer];
  }

  /** Accepts {@code token} only from the first incarnation that probes, however often it asks. */
  boolean redeemToken(int peer, long incarnation, long token) {
    long redeemer = redeemerIncarnations[peer];
    if (token != tokens[peer] || (redeemer != NO_INCARNATION && redeemer != incarnation)) {
      tokens[peer] = NO_TOKEN;
    }
    redeemerIncarnations[peer] = incarnation;
    return tokens[peer] != NO_TOKEN;
  }
}
