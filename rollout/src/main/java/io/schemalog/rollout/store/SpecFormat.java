package io.schemalog.rollout.store;

import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.rollout.script.RolloutSpec;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;

/** The stored form of a {@link RolloutSpec}. */
final class SpecFormat {
  /** In format 2, stands for the next statement of a trailer, or for a revert. */
  private static final String PLACEHOLDER = "TRUNCATE `needs a 0.4.1 router`";

  private SpecFormat() {}

  static byte[] encodeSpec(RolloutSpec spec) {
    return RolloutRecords.encode(writer -> {
      spec.encode(writer);
      // The random suffix tells this creation from another router's with the same statements.
      writer.writeString(UUID.randomUUID().toString());
      writer.writeNullable(spec.usageRequirement(), UsageRequirement::encode);
    });
  }

  static RolloutSpec decodeSpec(ByteReader reader, int formatVersion) {
    RolloutSpec spec = RolloutSpec.decode(reader, formatVersion);
    if (formatVersion < 3) {
      return formatVersion == 1 ? spec : applyFormat2Trailer(spec, reader);
    }
    var _ = reader.readString();
    return spec.withUsageRequirement(reader.readNullable(UsageRequirement::decode));
  }

  private static RolloutSpec applyFormat2Trailer(RolloutSpec masked, ByteReader reader) {
    if (reader.remaining() == 0) {
      return masked;
    }
    var _ = reader.readString();
    if (reader.remaining() == 0) {
      return masked;
    }
    Iterator<String> trailer = reader.readStrings().iterator();
    UsageRequirement requirement = reader.readNullable(UsageRequirement::decode);
    if (reader.remaining() > 0) {
      return masked
          .withAction(RolloutSpec.Origin.REVERT, reader.readString(), List.of())
          .withUsageRequirement(requirement);
    }
    return masked
        .mapStatements(
            statement -> statement.sql().equals(PLACEHOLDER) ? trailer.next() : statement.sql())
        .withUsageRequirement(requirement);
  }
}
