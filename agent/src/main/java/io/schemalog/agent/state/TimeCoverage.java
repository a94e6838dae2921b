package io.schemalog.agent.state;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * The times at which a shard's log has all changes of an external database.
 *
 * @param attachedIndex the entry from which the log has all changes, or 0 if there is none yet
 * @param throughMillis after this time, the database may have changes that the log still lacks
 */
public record TimeCoverage(long attachedIndex, List<Gap> gaps, long throughMillis) {

  /** The log will never have the changes between these two times, both excluded. */
  public record Gap(long afterMillis, long beforeMillis) {
    public void encode(ByteWriter writer) {
      writer.writeSignedVarLong(afterMillis);
      writer.writeSignedVarLong(beforeMillis);
    }

    public static Gap decode(ByteReader reader) {
      return new Gap(reader.readSignedVarLong(), reader.readSignedVarLong());
    }
  }

  public boolean coversTime(long timeMillis) {
    return timeMillis <= throughMillis
        && gaps.stream()
            .noneMatch(gap -> gap.afterMillis() < timeMillis && timeMillis < gap.beforeMillis());
  }
}
