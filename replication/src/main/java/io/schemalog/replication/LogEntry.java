package io.schemalog.replication;

/**
 * One entry of the log. Indexes start at 1 and have no gaps.
 *
 * @param timestampMillis the leader's wall clock at the proposal, raised where necessary so that it
 *     never decreases along the log
 * @param payload shared between readers and never modified; empty in the first entry of each term
 */
public record LogEntry(long term, long index, long timestampMillis, byte[] payload) {
  public static final int MAX_PAYLOAD_BYTES = 48 << 20;

  /** The approximate heap size of an entry apart from its payload. */
  public static final int OVERHEAD_BYTES = 56;

  /** Returns the size that this entry counts for in caches, batches and other limits. */
  public int footprintBytes() {
    return OVERHEAD_BYTES + payload.length;
  }
}
