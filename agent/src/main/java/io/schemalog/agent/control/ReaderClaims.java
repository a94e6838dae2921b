package io.schemalog.agent.control;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.stream.NameClaims;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.stream.ReaderClaim;
import io.schemalog.protocol.stream.StreamMessage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Stores the last claim of each reader name as a system record. Owned by the event loop. */
public final class ReaderClaims implements NameClaims {
  private static final String KEY_PREFIX = "reader-claim/";
  private static final int FORMAT_VERSION = 1;

  /**
   * The claims of runs that start together reach the shards in different orders. Within this time
   * of a claim, only a later run may replace it, so that the same run wins on every shard.
   */
  private static final Duration CONTENTION_INTERVAL = Duration.ofSeconds(10);

  private record StoredClaim(ReaderClaim claim, long claimedMillis) {
    byte[] toBytes() {
      ByteWriter writer = new ByteWriter();
      writer.writeVarInt(FORMAT_VERSION);
      claim.encode(writer);
      writer.writeLong(claimedMillis);
      return writer.toByteArray();
    }

    static StoredClaim fromRecord(SystemRecord record) {
      ByteReader reader = new ByteReader(record.value());
      int version = reader.readVarInt();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(record.key() + " has unsupported format " + version);
      }
      return new StoredClaim(ReaderClaim.decode(reader), reader.readLong());
    }
  }

  private final AgentContext context;
  private final ControlService control;

  public ReaderClaims(AgentContext context, ControlService control) {
    this.context = context;
    this.control = control;
  }

  @Override
  public void storeClaim(ReaderClaim claim, Consumer<StreamMessage.Response> responder) {
    String key = KEY_PREFIX + claim.name();
    SystemRecord current = context.state().getSystemRecords().find(key);
    long nowMillis = System.currentTimeMillis();
    if (current != null) {
      StoredClaim stored = StoredClaim.fromRecord(current);
      if (stored.claim().startedAfter(claim)
          && Math.abs(nowMillis - stored.claimedMillis()) < CONTENTION_INTERVAL.toMillis()) {
        responder.accept(new StreamMessage.Fenced());
        return;
      }
    }
    control.handleRequest(
        new ControlRequest.WriteRecords(
            new ControlRequest.WriteRecord(
                key,
                current == null ? SystemRecord.ABSENT : current.version(),
                new StoredClaim(claim, nowMillis).toBytes()),
            current == null ? listEvictions() : List.of()),
        response ->
            responder.accept(
                response instanceof ControlResponse.RecordWritten(long index)
                    ? new StreamMessage.Claimed(index)
                    : new StreamMessage.Unavailable(
                        "the reader's name is not claimed: " + response, false)));
  }

  @Override
  public boolean isSuperseded(ReaderClaim claim, long claimIndex) {
    SystemRecord current = context.state().getSystemRecords().find(KEY_PREFIX + claim.name());
    return current != null
        && current.version() > claimIndex
        && !StoredClaim.fromRecord(current).claim().equals(claim);
  }

  @Override
  public boolean mayHaveChangedAt(long index) {
    return context.state().getSystemRecords().wasWrittenAt(index);
  }

  /** The run of an evicted claim continues, and the next claim of its name still fences it. */
  private List<RecordUpdate> listEvictions() {
    return context.state().getSystemRecords().findByPrefix(KEY_PREFIX).stream()
        .sorted(Comparator.comparingLong(SystemRecord::version).reversed())
        .skip(ReaderRecorder.MAX_STORED_READERS - 1)
        .map(record -> new RecordUpdate(record.key(), null))
        .toList();
  }
}
