package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementReport;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The response to a {@link RouterRequest}. */
public sealed interface RouterResponse {
  Codec<RouterResponse> CODEC =
      TaggedCodec.builder(RouterResponse.class)
          .add(1, Status.class, Status::encode, Status::decode)
          .add(2, Rollouts.class, Rollouts::encode, Rollouts::decode)
          .add(3, Failed.class, Failed::encode, Failed::decode)
          .add(4, Usage.class, Usage::encode, Usage::decode)
          .add(
              20,
              Statements.class,
              (response, writer) -> response.report().encode(writer),
              reader -> new Statements(StatementReport.decode(reader)))
          .add(
              21,
              Traffic.class,
              (response, writer) -> writer.writeList(response.intervals(), ShardTraffic::encode),
              reader -> new Traffic(reader.readList(ShardTraffic::decode)))
          .add(100, Interruption.class, Interruption::encode, Interruption::decode)
          .build();

  /**
   * A router's own state.
   *
   * @param problem null if it can serve every shard
   * @param ruleVersion that of the configuration by which it routes to MySQL, or 0
   */
  record Status(long processId, @Nullable String problem, int ruleVersion)
      implements RouterResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(processId);
      writer.writeNullableString(problem);
      writer.writeVarInt(ruleVersion);
    }

    private static Status decode(ByteReader reader) {
      return new Status(reader.readVarLong(), reader.readNullableString(), reader.readVarInt());
    }
  }

  /**
   * Rollouts, with notes for the operator. A dry run has no rollout.
   *
   * @param affected what the change of a dry run drops, renames or narrows
   */
  record Rollouts(List<Rollout> rollouts, List<String> notes, List<UsageSubject> affected)
      implements RouterResponse {
    public Rollouts(List<Rollout> rollouts, List<String> notes) {
      this(rollouts, notes, List.of());
    }

    private void encode(ByteWriter writer) {
      writer.writeList(rollouts, Rollout::encode);
      writer.writeStrings(notes);
      writer.writeList(affected, UsageSubject::encode);
    }

    private static Rollouts decode(ByteReader reader) {
      return new Rollouts(
          reader.readList(Rollout::decode),
          reader.readStrings(),
          reader.readList(UsageSubject::decode));
    }
  }

  /**
   * The recent users of some tables and columns.
   *
   * @param completeSinceMillis earlier uses may be missing
   * @param usages for each subject of the request, newest first
   */
  record Usage(long completeSinceMillis, List<List<ClientUsage>> usages) implements RouterResponse {
    /** Combines the answers to one request for {@code subjectCount} subjects. */
    public static Usage merge(Collection<Usage> parts, int subjectCount) {
      return new Usage(
          parts.stream().mapToLong(Usage::completeSinceMillis).max().orElse(0),
          IntStream.range(0, subjectCount)
              .mapToObj(index ->
                  ClientUsage.keepLatest(
                      parts.stream().flatMap(part -> part.usages.get(index).stream()).toList()))
              .toList());
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(completeSinceMillis);
      writer.writeList(usages, (clients, _) -> writer.writeList(clients, ClientUsage::encode));
    }

    private static Usage decode(ByteReader reader) {
      return new Usage(
          reader.readVarLong(), reader.readList(_ -> reader.readList(ClientUsage::decode)));
    }
  }

  /** {@code affected} is as in {@link Rollouts}, for a dry run that is refused as breaking. */
  record Failed(String message, List<UsageSubject> affected) implements RouterResponse {
    public Failed(String message) {
      this(message, List.of());
    }

    private void encode(ByteWriter writer) {
      writer.writeString(message);
      writer.writeList(affected, UsageSubject::encode);
    }

    private static Failed decode(ByteReader reader) {
      return new Failed(reader.readString(), reader.readList(UsageSubject::decode));
    }
  }

  record Statements(StatementReport report) implements RouterResponse {}

  record Traffic(List<ShardTraffic> intervals) implements RouterResponse {}

  /** Whether a router has the connection, and has ended its query without effect. */
  record Interruption(boolean hasConnection, boolean isCancelled) implements RouterResponse {
    private void encode(ByteWriter writer) {
      writer.writeBoolean(hasConnection);
      writer.writeBoolean(isCancelled);
    }

    private static Interruption decode(ByteReader reader) {
      return new Interruption(reader.readBoolean(), reader.readBoolean());
    }
  }
}
