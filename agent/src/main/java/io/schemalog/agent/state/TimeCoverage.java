package io.schemalog.agent.state;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * The times at which a shard's log has all changes of an external database.
 *
 * @param attachedIndex the entry from which the log has all changes, or 0 if there is none yet
 * @param throughMillis after this time, the database may have changes that the log still lacks
 * @param savingTimeIndex the last entry that a checkpoint of release 0.4.0 covered, or 0. Up to it,
 *     the timeline has the times of saving and not of commits, and gaps are unknown.
 */
public record TimeCoverage(
    long attachedIndex, List<Gap> gaps, long throughMillis, long savingTimeIndex) {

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
