package io.schemalog.binlog.source;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * How much of MySQL's history a shard's log holds, from which any member can resume. Immutable.
 *
 * @param executed the transactions that the log holds completely, or that precede its first
 *     definitions
 * @param lastGtid the transaction of the last record, or null if there has been none
 * @param partialRowCount the rows of {@code lastGtid} in the log if it is incomplete, otherwise 0
 */
public record SourceState(
    GtidSet executed,
    @Nullable Gtid lastGtid,
    long lastCommitMicros,
    long partialRowCount,
    SourceContext context) {

  /** Returns the state after {@code record}. */
  public SourceState advance(SourceRecord record) {
    return new SourceState(
        record.isLast() ? executed.add(record.gtid()) : executed,
        record.gtid(),
        record.commitMicros(),
        record.isLast() ? 0 : record.firstRowNumber() + record.countRows(),
        record.context().length == 0 ? context : SourceContext.fromBytes(record.context()));
  }

  /** Returns whether the log holds only the first records of {@link #lastGtid}. */
  public boolean isInsideTransaction() {
    return lastGtid != null && !executed.contains(lastGtid);
  }

  /**
   * Returns the transactions that a server need not send. The rows of a prepared XA transaction are
   * not in the log, so they are read again.
   */
  public GtidSet getResumeSet() {
    GtidSet resumeSet = executed;
    for (Gtid prepared : context.preparedXa().values()) {
      resumeSet = resumeSet.remove(prepared);
    }
    return resumeSet;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(executed.toString());
    writer.writeNullable(lastGtid, Gtid::encode);
    writer.writeVarLong(lastCommitMicros);
    writer.writeVarLong(partialRowCount);
    writer.writeBytes(context.toBytes());
  }

  public static SourceState decode(ByteReader reader) {
    return new SourceState(
        GtidSet.parse(reader.readString()),
        reader.readNullable(Gtid::decode),
        reader.readVarLong(),
        reader.readVarLong(),
        SourceContext.fromBytes(reader.readBytes()));
  }
}
