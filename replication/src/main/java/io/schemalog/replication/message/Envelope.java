package io.schemalog.replication.message;

import io.schemalog.codec.Codec;

/**
 * A message with its sender's identity.
 *
 * @param logId identifies the log, so that a wrong address cannot mix two shards
 * @param incarnation a random number that the sender draws whenever it begins to recover
 */
public record Envelope(
    long logId, int sender, long incarnation, Generations generations, PeerMessage message) {
  public static final Codec<Envelope> CODEC = new EnvelopeCodec();

  /** Returns the generation of the sender itself. */
  public int senderGeneration() {
    return generations.get(sender);
  }
}
