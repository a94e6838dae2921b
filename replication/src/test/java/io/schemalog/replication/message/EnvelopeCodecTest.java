package io.schemalog.replication.message;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.MalformedDataException;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.AppendRejected;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.message.PeerMessage.Probe;
import io.schemalog.replication.message.PeerMessage.ProbeReply;
import io.schemalog.replication.message.PeerMessage.RepairReply;
import io.schemalog.replication.message.PeerMessage.RepairRequest;
import io.schemalog.replication.message.PeerMessage.TimeoutNow;
import io.schemalog.replication.message.PeerMessage.VoteReply;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class EnvelopeCodecTest {
  private static final List<LogEntry> ENTRIES =
      List.of(new LogEntry(2, 4, 100, new byte[] {1, 2}), new LogEntry(3, 5, 101, new byte[0]));
  private static final List<PeerMessage> MESSAGES =
      List.of(
          new PeerMessage.Hello(),
          new Probe(5),
          new ProbeReply(1, 2, true),
          new VoteRequest(1, true, 2, 3, 4),
          new VoteReply(1, 2, 3, true, false, true),
          new Append(1, 2, 3, 4, Append.NOT_BASE, 6, 7, 5, 8, ENTRIES),
          new AppendAccepted(1, 2, 3, 4, true, 5),
          new PeerMessage.ApplyLagNotice(),
          new PeerMessage.ClockRequest(-1),
          new PeerMessage.ClockReply(-1, 2, true),
          new AppendRejected(1, 2, 3, 4),
          new TimeoutNow(1, true),
          new CheckpointRequest(1, 2, 3, 4),
          new CheckpointChunk(1, 2, 3, new byte[] {4}),
          new RepairRequest(1, 2),
          new RepairReply(4, 2, ENTRIES),
          new PeerMessage.BackfillRequest(1, 2, 3),
          new PeerMessage.BackfillReply(1, ENTRIES),
          new PeerMessage.ClockStepNotice(),
          new PeerMessage.StopRequest(),
          new PeerMessage.StopReply(1, 2));

  @Test
  void everyMessageSurvivesEncoding() {
    for (PeerMessage message : MESSAGES) {
      assertThat(Envelope.CODEC.fromBytes(encodeMessage(message)))
          .usingRecursiveComparison()
          .isEqualTo(wrapMessage(message));
    }
  }

  @Property(tries = 5000)
  void alteredBytesDecodeOrAreReportedAsMalformed(
      @ForAll @IntRange(max = 15) int messageIndex,
      @ForAll @IntRange(max = 60) int position,
      @ForAll byte[] replacement) {
    byte[] bytes = encodeMessage(MESSAGES.get(messageIndex));
    int start = position % bytes.length;
    System.arraycopy(
        replacement, 0, bytes, start, Math.min(replacement.length, bytes.length - start));
    try {
      assertThat(Envelope.CODEC.fromBytes(bytes).sender()).isBetween(0, MEMBER_COUNT - 1);
    } catch (MalformedDataException e) {
      assertThat(e).message().isNotBlank();
    }
  }

  private static byte[] encodeMessage(PeerMessage message) {
    return Envelope.CODEC.toBytes(wrapMessage(message));
  }

  private static Envelope wrapMessage(PeerMessage message) {
    return new Envelope(-5, 2, 77, new Generations(0, 1, 2), message);
  }
}
