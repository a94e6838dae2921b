package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What leaders have observed of one MySQL server, and the server itself does not report later.
 *
 * @param unverified what it executed unobserved, with a wrong setting or without its applier. These
 *     transactions are compared with the primary's, if both binary logs have them.
 * @param filtered what it executed under a filter that may drop the database's rows, or what has
 *     failed a comparison. Only a successful comparison or a rebuild removes these.
 * @param observed a subset of what it had executed when it was last observed; null if it was
 *     current
 * @param logFile null until the server has been observed beside a verified primary
 * @param applierStartCount a {@code Com_replica_start} such that the other components cover all
 *     that the server executed before that start, or {@link #UNKNOWN_COUNT}
 * @param prior what it executed before any leader observed it, until that is compared
 * @param divergent prior or errant transactions after which it has other rows than the primary.
 *     Like {@code prior}, they prevent snapshots and delay no saving.
 */
public record ServerRecord(
    GtidSet unverified,
    GtidSet filtered,
    @Nullable GtidSet observed,
    @Nullable LogFile logFile,
    long applierStartCount,
    GtidSet prior,
    GtidSet divergent) {
  static final long UNKNOWN_COUNT = -1;

  static final ServerRecord EMPTY =
      new ServerRecord(
          GtidSet.EMPTY, GtidSet.EMPTY, null, null, UNKNOWN_COUNT, GtidSet.EMPTY, GtidSet.EMPTY);

  /**
   * The server's newest binary log file. While the server has it, no earlier transaction has been
   * replaced.
   *
   * @param resetCount the server's {@code Com_reset}
   */
  public record LogFile(String name, long epochSecond, long resetCount) {}

  /** Returns the executed transactions whose changes the server may lack. */
  public GtidSet getUntrustedSet() {
    return unverified.addAll(filtered);
  }

  /** Returns null unless the server needs a rebuild. */
  public @Nullable String findProblem() {
    GtidSet different = filtered.addAll(divergent);
    return different.isEmpty()
        ? null
        : "it executed "
            + different
            + " under a replication filter, or with other changes than the primary; rebuild it";
  }

  /** Returns why the server, which reports {@code state}, may lack rows, or null. */
  public @Nullable String findSnapshotProblem(ServerState state) {
    String problem = findProblem();
    GtidSet uncompared = unverified.addAll(prior);
    if (problem != null) {
      return problem;
    } else if (!uncompared.isEmpty()) {
      return "its transactions " + uncompared + " are not yet compared with the primary's";
    }
    return applierStartCount == UNKNOWN_COUNT || applierStartCount == state.applierStartCount()
        ? null
        : "the leader has not yet observed the restart of its applier";
  }

  public ServerRecord addUnverified(GtidSet set) {
    return new ServerRecord(
        unverified.addAll(set), filtered, observed, logFile, applierStartCount, prior, divergent);
  }

  public ServerRecord addFiltered(GtidSet set) {
    return new ServerRecord(
        unverified.subtract(set),
        filtered.addAll(set),
        observed,
        logFile,
        applierStartCount,
        prior,
        divergent);
  }

  public ServerRecord removeTransactions(GtidSet set) {
    return new ServerRecord(
        unverified.subtract(set),
        filtered.subtract(set),
        observed,
        logFile,
        applierStartCount,
        prior,
        divergent);
  }

  ServerRecord withObserved(@Nullable GtidSet set) {
    return new ServerRecord(
        unverified, filtered, set, logFile, applierStartCount, prior, divergent);
  }

  ServerRecord withObservedIfAbsent(GtidSet set) {
    return observed == null ? withObserved(set) : this;
  }

  public ServerRecord withLogFile(LogFile file) {
    return new ServerRecord(
        unverified, filtered, observed, file, applierStartCount, prior, divergent);
  }

  ServerRecord withApplierStartCount(long count) {
    return new ServerRecord(unverified, filtered, observed, logFile, count, prior, divergent);
  }

  public ServerRecord withPrior(GtidSet set) {
    return new ServerRecord(
        unverified, filtered, observed, logFile, applierStartCount, set, divergent);
  }

  public ServerRecord addDivergent(GtidSet set) {
    return new ServerRecord(
        unverified, filtered, observed, logFile, applierStartCount, prior, divergent.addAll(set));
  }

  public ServerRecord removeDivergent(GtidSet set) {
    return new ServerRecord(
        unverified, filtered, observed, logFile, applierStartCount, prior, divergent.subtract(set));
  }

  void encode(ByteWriter writer) {
    writer.writeString(unverified.toString());
    writer.writeString(filtered.toString());
    writer.writeNullable(observed, (set, _) -> writer.writeString(set.toString()));
    writer.writeNullable(
        logFile,
        (file, _) -> {
          writer.writeString(file.name());
          writer.writeVarLong(file.epochSecond());
          writer.writeVarLong(file.resetCount());
        });
    writer.writeLong(applierStartCount);
    writer.writeString(prior.toString());
    writer.writeString(divergent.toString());
  }

  static ServerRecord decode(ByteReader reader) {
    return new ServerRecord(
        GtidSet.parse(reader.readString()),
        GtidSet.parse(reader.readString()),
        reader.readNullable(_ -> GtidSet.parse(reader.readString())),
        reader.readNullable(
            _ -> new LogFile(reader.readString(), reader.readVarLong(), reader.readVarLong())),
        reader.readLong(),
        GtidSet.parse(reader.readString()),
        GtidSet.parse(reader.readString()));
  }
}
