package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.util.List;

/**
 * The condition of {@code --require-unused-for}: no use of {@code subjects} within {@code period}.
 */
public record UsageRequirement(Duration period, List<UsageSubject> subjects) {
  public void encode(ByteWriter writer) {
    writer.writeVarLong(period.toMillis());
    writer.writeList(subjects, UsageSubject::encode);
  }

  public static UsageRequirement decode(ByteReader reader) {
    return new UsageRequirement(
        Duration.ofMillis(reader.readVarLong()), reader.readList(UsageSubject::decode));
  }
}
