package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What comparisons with the primary have shown about one MySQL server. Immutable.
 *
 * @param compared the transactions with a final result, and those that precede any comparison
 * @param missing those of whose changes it lacks some. It confirms none of them. One that is not in
 *     {@code compared} is skipped DDL, which an operator may yet apply separately.
 * @param divergent those whose changes it has, and after which it may have other values
 * @param logMark the end of the binary log that the sets describe, or null until it is observed
 */
public record ServerRecord(
    GtidSet compared, GtidSet missing, GtidSet divergent, @Nullable LogMark logMark) {
  static final ServerRecord EMPTY =
      new ServerRecord(GtidSet.EMPTY, GtidSet.EMPTY, GtidSet.EMPTY, null);

  /** A filter under load would otherwise add an interval for every other transaction. */
  private static final int MAX_INTERVAL_COUNT = 64;

  /**
   * While a server's binary log reaches this position, no earlier transaction has been replaced.
   *
   * @param epochSecond when the file was created
   * @param resetCount the server's {@code Com_reset}
   */
  public record LogMark(String fileName, long epochSecond, long offset, long resetCount) {}

  /** Returns the transactions after which the server's tables differ from the primary's. */
  public GtidSet getDifferentSet() {
    return missing.addAll(divergent);
  }

  public GtidSet getVerifiedSet() {
    return compared.subtract(getDifferentSet());
  }

  /** Returns why promoting the server, which reports {@code state}, would stop the shard. */
  @Nullable String findProblem(ServerState state) {
    GtidSet unproven = state.purged().subtract(compared);
    if (!getDifferentSet().isEmpty()) {
      return "it executed "
          + getDifferentSet()
          + " under a replication filter, or with other changes than the primary; rebuild it";
    }
    return (logMark == null || unproven.isEmpty())
        ? null
        : "it has purged "
            + unproven
            + " before a comparison with the primary, or may have been restored; rebuild it";
  }

  public ServerRecord addCompared(GtidSet set) {
    return new ServerRecord(compared.addAll(set), missing, divergent, logMark);
  }

  public ServerRecord addMissing(GtidSet set) {
    return new ServerRecord(
        compared, missing.addAll(set).limitIntervals(MAX_INTERVAL_COUNT), divergent, logMark);
  }

  public ServerRecord addDivergent(GtidSet set) {
    return new ServerRecord(
        compared, missing, divergent.addAll(set).limitIntervals(MAX_INTERVAL_COUNT), logMark);
  }

  /** Returns this record without any result for {@code set}. */
  public ServerRecord removeResults(GtidSet set) {
    return new ServerRecord(
        compared.subtract(set), missing.subtract(set), divergent.subtract(set), logMark);
  }

  /** Returns this record with results only for {@code set}. */
  public ServerRecord retainResults(GtidSet set) {
    return removeResults(compared.addAll(getDifferentSet()).subtract(set));
  }

  public ServerRecord withLogMark(LogMark mark) {
    return new ServerRecord(compared, missing, divergent, mark);
  }

  void encode(ByteWriter writer) {
    writer.writeString(compared.toString());
    writer.writeString(missing.toString());
    writer.writeString(divergent.toString());
    writer.writeNullable(
        logMark,
        (mark, _) -> {
          writer.writeString(mark.fileName());
          writer.writeVarLong(mark.epochSecond());
          writer.writeVarLong(mark.offset());
          writer.writeVarLong(mark.resetCount());
        });
  }

  static ServerRecord decode(ByteReader reader) {
    return new ServerRecord(
        GtidSet.parse(reader.readString()),
        GtidSet.parse(reader.readString()),
        GtidSet.parse(reader.readString()),
        reader.readNullable(_ ->
            new LogMark(
                reader.readString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong())));
  }
}
