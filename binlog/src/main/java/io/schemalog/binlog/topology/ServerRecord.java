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
 */
public record ServerRecord(
    GtidSet unverified, GtidSet filtered, @Nullable GtidSet observed, @Nullable LogFile logFile) {
  static final ServerRecord EMPTY = new ServerRecord(GtidSet.EMPTY, GtidSet.EMPTY, null, null);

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

  /** Returns null unless {@link #filtered} has transactions. */
  public @Nullable String findProblem() {
    return filtered.isEmpty()
        ? null
        : "it executed "
            + filtered
            + " under a replication filter, or with other changes than the primary; rebuild it";
  }

  ServerRecord addUnverified(GtidSet set) {
    return new ServerRecord(unverified.addAll(set), filtered, observed, logFile);
  }

  public ServerRecord addFiltered(GtidSet set) {
    return new ServerRecord(unverified.subtract(set), filtered.addAll(set), observed, logFile);
  }

  public ServerRecord removeTransactions(GtidSet set) {
    return new ServerRecord(unverified.subtract(set), filtered.subtract(set), observed, logFile);
  }

  ServerRecord withObserved(@Nullable GtidSet set) {
    return new ServerRecord(unverified, filtered, set, logFile);
  }

  ServerRecord withObservedIfAbsent(GtidSet set) {
    return observed == null ? withObserved(set) : this;
  }

  public ServerRecord withLogFile(LogFile file) {
    return new ServerRecord(unverified, filtered, observed, file);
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
  }

  static ServerRecord decode(ByteReader reader) {
    return new ServerRecord(
        GtidSet.parse(reader.readString()),
        GtidSet.parse(reader.readString()),
        reader.readNullable(_ -> GtidSet.parse(reader.readString())),
        reader.readNullable(
            _ -> new LogFile(reader.readString(), reader.readVarLong(), reader.readVarLong())));
  }
}
