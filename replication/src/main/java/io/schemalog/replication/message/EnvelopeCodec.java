package io.schemalog.replication.message;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.AppendRejected;
import io.schemalog.replication.message.PeerMessage.ApplyLagNotice;
import io.schemalog.replication.message.PeerMessage.BackfillReply;
import io.schemalog.replication.message.PeerMessage.BackfillRequest;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.message.PeerMessage.ClockReply;
import io.schemalog.replication.message.PeerMessage.ClockRequest;
import io.schemalog.replication.message.PeerMessage.ClockStepNotice;
import io.schemalog.replication.message.PeerMessage.ContactProbe;
import io.schemalog.replication.message.PeerMessage.ContactReply;
import io.schemalog.replication.message.PeerMessage.DelayNotice;
import io.schemalog.replication.message.PeerMessage.Hello;
import io.schemalog.replication.message.PeerMessage.Ping;
import io.schemalog.replication.message.PeerMessage.Probe;
import io.schemalog.replication.message.PeerMessage.ProbeReply;
import io.schemalog.replication.message.PeerMessage.RebuildNotice;
import io.schemalog.replication.message.PeerMessage.RepairReply;
import io.schemalog.replication.message.PeerMessage.RepairRequest;
import io.schemalog.replication.message.PeerMessage.StopReply;
import io.schemalog.replication.message.PeerMessage.StopRequest;
import io.schemalog.replication.message.PeerMessage.TimeoutNow;
import io.schemalog.replication.message.PeerMessage.VoteReply;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import java.util.ArrayList;
import java.util.List;

/** The wire format of an {@link Envelope}. */
final class EnvelopeCodec implements Codec<Envelope> {
  private static final int FORMAT_VERSION = 1;

  private static final Codec<PeerMessage> MESSAGE_CODEC =
      TaggedCodec.builder(PeerMessage.class)
          .add(1, Hello.class, (_, _) -> {}, _ -> new Hello())
          .add(
              2,
              Probe.class,
              (probe, writer) -> writer.writeLong(probe.stopToken()),
              reader -> new Probe(reader.readLong()))
          .add(19, StopRequest.class, (_, _) -> {}, _ -> new StopRequest())
          .add(
              20,
              StopReply.class,
              (reply, writer) -> {
                writer.writeLong(reply.recipientIncarnation());
                writer.writeLong(reply.stopToken());
              },
              reader -> new StopReply(reader.readLong(), reader.readLong()))
          .add(
              3,
              ProbeReply.class,
              (reply, writer) -> {
                writer.writeLong(reply.recipientIncarnation());
                writer.writeVarLong(reply.term());
                writer.writeBoolean(reply.acceptsToken());
              },
              reader -> new ProbeReply(reader.readLong(), readNumber(reader), reader.readBoolean()))
          .add(
              4,
              VoteRequest.class,
              (request, writer) -> {
                writer.writeVarLong(request.term());
                writer.writeBoolean(request.preVote());
                writer.writeVarLong(request.lastIndex());
                writer.writeVarLong(request.lastTerm());
                writer.writeVarLong(request.syncMillis());
              },
              reader ->
                  new VoteRequest(
                      readNumber(reader),
                      reader.readBoolean(),
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader)))
          .add(
              5,
              VoteReply.class,
              (reply, writer) -> {
                writer.writeLong(reply.recipientIncarnation());
                writer.writeVarLong(reply.term());
                writer.writeVarLong(reply.requestedTerm());
                writer.writeBoolean(reply.preVote());
                writer.writeBoolean(reply.granted());
                writer.writeBoolean(reply.recovering());
              },
              reader ->
                  new VoteReply(
                      reader.readLong(),
                      readNumber(reader),
                      readNumber(reader),
                      reader.readBoolean(),
                      reader.readBoolean(),
                      reader.readBoolean()))
          .add(6, Append.class, EnvelopeCodec::writeAppend, EnvelopeCodec::readAppend)
          .add(
              7,
              AppendAccepted.class,
              (reply, writer) -> {
                writer.writeVarLong(reply.term());
                writer.writeVarLong(reply.matchIndex());
                writer.writeVarLong(reply.durableIndex());
                writer.writeVarLong(reply.readRound());
                writer.writeBoolean(reply.recovering());
                writer.writeVarLong(reply.syncMillis());
              },
              reader ->
                  new AppendAccepted(
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader),
                      reader.readBoolean(),
                      readNumber(reader)))
          .add(
              8,
              AppendRejected.class,
              (reply, writer) -> {
                writer.writeVarLong(reply.term());
                writer.writeVarLong(reply.previousIndex());
                writer.writeVarLong(reply.hintIndex());
                writer.writeVarLong(reply.hintTerm());
              },
              reader ->
                  new AppendRejected(
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader)))
          .add(
              9,
              TimeoutNow.class,
              (request, writer) -> {
                writer.writeVarLong(request.term());
                writer.writeBoolean(request.keepsRole());
              },
              reader -> new TimeoutNow(readNumber(reader), reader.readBoolean()))
          .add(
              10,
              CheckpointRequest.class,
              (request, writer) -> {
                writer.writeVarLong(request.minimumIndex());
                writer.writeVarLong(request.checkpointIndex());
                writer.writeVarLong(request.offset());
                writer.writeVarInt(request.maxBytes());
              },
              reader ->
                  new CheckpointRequest(
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader),
                      reader.readVarInt()))
          .add(
              11,
              CheckpointChunk.class,
              (chunk, writer) -> {
                writer.writeVarLong(chunk.checkpointIndex());
                writer.writeVarLong(chunk.fileSize());
                writer.writeVarLong(chunk.offset());
                writer.writeBytes(chunk.bytes());
              },
              reader ->
                  new CheckpointChunk(
                      readNumber(reader),
                      readNumber(reader),
                      readNumber(reader),
                      reader.readBytes()))
          .add(
              12,
              RepairRequest.class,
              (request, writer) -> {
                writer.writeVarLong(request.index());
                writer.writeVarLong(request.term());
              },
              reader -> new RepairRequest(readNumber(reader), readNumber(reader)))
          .add(
              13,
              RepairReply.class,
              (reply, writer) -> {
                writer.writeVarLong(reply.index());
                writer.writeVarLong(reply.term());
                writeEntries(reply.entries(), writer);
              },
              reader -> {
                long index = readNumber(reader);
                return new RepairReply(index, readNumber(reader), readEntries(index, reader));
              })
          .add(14, Ping.class, (_, _) -> {}, _ -> new Ping())
          .add(15, DelayNotice.class, (_, _) -> {}, _ -> new DelayNotice())
          .add(
              17,
              BackfillRequest.class,
              (request, writer) -> {
                writer.writeVarLong(request.firstIndex());
                writer.writeVarLong(request.lastIndex());
                writer.writeVarLong(request.term());
              },
              reader ->
                  new BackfillRequest(readNumber(reader), readNumber(reader), readNumber(reader)))
          .add(
              18,
              BackfillReply.class,
              (reply, writer) -> {
                writer.writeVarLong(reply.previousTerm());
                writer.writeVarLong(reply.entries().getFirst().index());
                writeEntries(reply.entries(), writer);
              },
              EnvelopeCodec::readBackfillReply)
          .add(55, ApplyLagNotice.class, (_, _) -> {}, _ -> new ApplyLagNotice())
          .add(
              70,
              ContactProbe.class,
              EnvelopeCodec::writeContactProbe,
              EnvelopeCodec::readContactProbe)
          .add(
              71,
              ContactReply.class,
              (reply, writer) -> {
                writer.writeLong(reply.recipientIncarnation());
                writeContactProbe(reply.probe(), writer);
                writer.writeVarLong(reply.term());
                writer.writeVarLong(reply.lastIndex());
                writer.writeBoolean(reply.grantsLease());
              },
              reader ->
                  new ContactReply(
                      reader.readLong(),
                      readContactProbe(reader),
                      readNumber(reader),
                      readNumber(reader),
                      reader.readBoolean()))
          .add(112, ClockStepNotice.class, (_, _) -> {}, _ -> new ClockStepNotice())
          .add(72, RebuildNotice.class, (_, _) -> {}, _ -> new RebuildNotice())
          .add(
              92,
              ClockRequest.class,
              (request, writer) -> writer.writeLong(request.requestMillis()),
              reader -> new ClockRequest(reader.readLong()))
          .add(
              93,
              ClockReply.class,
              (reply, writer) -> {
                writer.writeLong(reply.requestMillis());
                writer.writeLong(reply.wallClockMillis());
                writer.writeBoolean(reply.hearsThirdMember());
              },
              reader -> new ClockReply(reader.readLong(), reader.readLong(), reader.readBoolean()))
          .build();

  @Override
  public void encode(Envelope envelope, ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(envelope.logId());
    writer.writeByte(envelope.sender());
    writer.writeLong(envelope.incarnation());
    envelope.generations().encode(writer);
    MESSAGE_CODEC.encode(envelope.message(), writer);
  }

  @Override
  public Envelope decode(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("unsupported replication protocol version " + version);
    }
    long logId = reader.readLong();
    int sender = reader.readByte();
    if (sender >= MEMBER_COUNT) {
      throw new MalformedDataException("sender must be 0, 1 or 2: " + sender);
    }
    return new Envelope(
        logId, sender, reader.readLong(), Generations.decode(reader), MESSAGE_CODEC.decode(reader));
  }

  private static void writeContactProbe(ContactProbe probe, ByteWriter writer) {
    writer.writeLong(probe.sentMillis());
    writer.writeBoolean(probe.revokesLease());
  }

  private static ContactProbe readContactProbe(ByteReader reader) {
    return new ContactProbe(reader.readLong(), reader.readBoolean());
  }

  private static void writeAppend(Append append, ByteWriter writer) {
    writer.writeLong(append.recipientIncarnation());
    writer.writeVarLong(append.term());
    writer.writeVarLong(append.previousIndex());
    writer.writeVarLong(append.previousTerm());
    writer.writeSignedVarLong(append.baseTimestampMillis());
    writer.writeVarLong(append.leaderLastIndex());
    writer.writeVarLong(append.commitIndex());
    writer.writeVarLong(append.appliedIndex());
    writer.writeVarLong(append.readRound());
    writeEntries(append.entries(), writer);
  }

  private static Append readAppend(ByteReader reader) {
    long recipientIncarnation = reader.readLong();
    long term = readNumber(reader);
    long previousIndex = readNumber(reader);
    return new Append(
        recipientIncarnation,
        term,
        previousIndex,
        readNumber(reader),
        reader.readSignedVarLong(),
        readNumber(reader),
        readNumber(reader),
        readNumber(reader),
        readNumber(reader),
        readEntries(previousIndex + 1, reader));
  }

  private static BackfillReply readBackfillReply(ByteReader reader) {
    BackfillReply reply =
        new BackfillReply(readNumber(reader), readEntries(readNumber(reader), reader));
    if (reply.entries().isEmpty()) {
      throw new MalformedDataException("a backfill reply has no entry");
    }
    return reply;
  }

  private static void writeEntries(List<LogEntry> entries, ByteWriter writer) {
    writer.writeVarInt(entries.size());
    for (LogEntry entry : entries) {
      writer.writeVarLong(entry.term());
      writer.writeVarLong(entry.timestampMillis());
      writer.writeBytes(entry.payload());
    }
  }

  private static List<LogEntry> readEntries(long firstIndex, ByteReader reader) {
    int count = reader.readLength();
    List<LogEntry> entries = new ArrayList<>(Math.min(count, 1024));
    for (int offset = 0; offset < count; offset++) {
      entries.add(
          new LogEntry(
              readNumber(reader), firstIndex + offset, readNumber(reader), reader.readBytes()));
    }
    return entries;
  }

  private static long readNumber(ByteReader reader) {
    long value = reader.readVarLong();
    if (value < 0) {
      throw new MalformedDataException("expected a non-negative number, found " + value);
    }
    return value;
  }
}
