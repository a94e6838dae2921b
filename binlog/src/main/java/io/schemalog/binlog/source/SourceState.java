package io.schemalog.binlog.source;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.SourceRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How much of MySQL's history a shard's log holds, from which any member can resume. Immutable.
 *
 * @param executed the transactions that the log holds completely, or that precede its first
 *     definitions
 * @param lastGtid the transaction of the last record, or else the last before the first
 *     definitions; null if the binary log had none
 * @param partialRowCount the rows of {@code lastGtid} in the log if it is incomplete, otherwise 0
 */
public record SourceState(
    GtidSet executed,
    @Nullable Gtid lastGtid,
    long lastCommitMicros,
    long partialRowCount,
    SourceContext context,
    Anchors anchors) {

  /** Returns the state after {@code record}. */
  public SourceState advance(SourceRecord record) {
    ByteReader changed = new ByteReader(record.context());
    return new SourceState(
        record.isLast() ? executed.addRange(record.gtid(), record.precedingCount()) : executed,
        record.gtid(),
        record.commitMicros(),
        record.isLast() ? 0 : record.firstRowNumber() + record.countRows(),
        changed.remaining() == 0 ? context : SourceContext.decode(changed),
        Anchors.decode(changed, anchors.advance(record)));
  }

  /** Returns the state of the first definitions with {@code transactions}, which precede them. */
  public SourceState withFirstAnchors(List<Anchors.Anchor> transactions) {
    return transactions.stream()
        .max(Comparator.comparingLong(Anchors.Anchor::commitMicros))
        .map(last ->
            new SourceState(
                executed, last.gtid(), last.commitMicros(), 0, context, new Anchors(transactions)))
        .orElse(this);
  }

  /** Returns the anchor of {@link #lastGtid}, which must not be null. */
  public Anchors.Anchor getLastAnchor() {
    return new Anchors.Anchor(
        requireNonNull(lastGtid),
        lastCommitMicros,
        anchors.transactions().stream()
            .noneMatch(saved -> saved.gtid().equals(lastGtid) && !saved.hasEffect()));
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
    for (Map.Entry<String, Gtid> prepared : context.preparedXa().entrySet()) {
      if (!context.emptyXa().contains(prepared.getKey())) {
        resumeSet = resumeSet.remove(prepared.getValue());
      }
    }
    return resumeSet;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(executed.toString());
    writer.writeNullable(lastGtid, Gtid::encode);
    writer.writeVarLong(lastCommitMicros);
    writer.writeVarLong(partialRowCount);
    writer.writeBytes(encodeContext(anchors));
  }

  public static SourceState decode(ByteReader reader) {
    GtidSet executed = GtidSet.parse(reader.readString());
    Gtid lastGtid = reader.readNullable(Gtid::decode);
    long lastCommitMicros = reader.readVarLong();
    long partialRowCount = reader.readVarLong();
    ByteReader context = new ByteReader(reader.readBytes());
    return new SourceState(
        executed,
        lastGtid,
        lastCommitMicros,
        partialRowCount,
        SourceContext.decode(context),
        Anchors.decode(context, Anchors.EMPTY));
  }

  /** The anchors follow the context's fields, where a release before 0.4.1 ignores them. */
  private byte[] encodeContext(Anchors trailer) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(context.toBytes());
    trailer.encode(writer);
    return writer.finish();
  }
}
