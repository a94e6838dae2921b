package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.ServerRecord.LogMark;
import io.schemalog.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * What release 0.4.1 recorded about a server, which is only what it distrusted.
 *
 * @param observed what the server had executed when it began to lag, or null if it was current
 */
record LegacyServerRecord(
    GtidSet unverified,
    GtidSet filtered,
    @Nullable GtidSet observed,
    @Nullable LogMark logMark,
    GtidSet divergent) {
  static LegacyServerRecord decode(ByteReader reader) {
    GtidSet unverified = GtidSet.parse(reader.readString());
    GtidSet filtered = GtidSet.parse(reader.readString());
    GtidSet observed = reader.readNullable(_ -> GtidSet.parse(reader.readString()));
    LogMark mark =
        reader.readNullable(
            _ -> new LogMark(reader.readString(), reader.readVarLong(), 0, reader.readVarLong()));
    // The count of the applier's starts, and the transactions before the first observation.
    var _ = reader.readLong();
    var _ = reader.readString();
    return new LegacyServerRecord(
        unverified, filtered, observed, mark, GtidSet.parse(reader.readString()));
  }

  /** That release has trusted the rest of {@code saved}, and of the server's own {@code errant}. */
  ServerRecord convert(GtidSet saved, GtidSet errant) {
    GtidSet trusted = (observed == null ? saved : saved.intersect(observed)).addAll(errant);
    return new ServerRecord(
        trusted.subtract(unverified).subtract(filtered).addAll(divergent),
        filtered,
        divergent,
        logMark);
  }
}
