package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a {@link RouterRequest}. */
public sealed interface RouterResponse {
  Codec<RouterResponse> CODEC =
      TaggedCodec.builder(RouterResponse.class)
          .add(1, Status.class, Status::encode, Status::decode)
          .add(2, Rollouts.class, Rollouts::encode, Rollouts::decode)
          .add(
              3,
              Failed.class,
              (failed, writer) -> writer.writeString(failed.message()),
              reader -> new Failed(reader.readString()))
          .build();

  /** A router's own state; {@code problem} is null if it can serve every shard. */
  record Status(long processId, @Nullable String problem) implements RouterResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(processId);
      writer.writeNullableString(problem);
    }

    private static Status decode(ByteReader reader) {
      return new Status(reader.readVarLong(), reader.readNullableString());
    }
  }

  /** Rollouts, with notes for the operator. A dry run has notes only. */
  record Rollouts(List<Rollout> rollouts, List<String> notes) implements RouterResponse {
    private void encode(ByteWriter writer) {
      writer.writeList(rollouts, Rollout::encode);
      writer.writeStrings(notes);
    }

    private static Rollouts decode(ByteReader reader) {
      return new Rollouts(reader.readList(Rollout::decode), reader.readStrings());
    }
  }

  record Failed(String message) implements RouterResponse {}
}
