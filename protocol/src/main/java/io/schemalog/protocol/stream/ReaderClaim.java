package io.schemalog.protocol.stream;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * Identifies one run of a reader that keeps a checkpoint. Each shard serves only the run that
 * claimed the name last.
 *
 * @param name for an unnamed reader, {@code stream/} and the reader id in its checkpoint
 * @param startMillis by the reader's clock; it only decides between runs that start together
 * @param runId random
 */
public record ReaderClaim(String name, long startMillis, long runId) {
  public ReaderClaim {
    StreamMessage.Subscribe.checkReaderName(name);
  }

  public boolean startedAfter(ReaderClaim other) {
    return startMillis != other.startMillis ? startMillis > other.startMillis : runId > other.runId;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeLong(startMillis);
    writer.writeLong(runId);
  }

  public static ReaderClaim decode(ByteReader reader) {
    return new ReaderClaim(reader.readString(), reader.readLong(), reader.readLong());
  }
}
