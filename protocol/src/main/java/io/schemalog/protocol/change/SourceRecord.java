package io.schemalog.protocol.change;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One log entry of a MySQL transaction. A large transaction has several, and so has one with both a
 * schema change and rows. An entry has a change, or rows, or neither.
 *
 * @param commitMicros when the originating server committed the transaction
 * @param isLast whether this entry completes the transaction
 * @param firstRowNumber the number of rows in the transaction's earlier entries
 * @param laterTables the tables that have rows in the transaction's later entries
 * @param context what the backend needs to read later transactions; empty if it is unchanged
 * @param precedingCount how many transactions with the numbers before {@code gtid} it covers too,
 *     which like itself had no effect
 */
public record SourceRecord(
    Gtid gtid,
    long commitMicros,
    boolean isLast,
    long firstRowNumber,
    List<String> laterTables,
    List<RowBatch> batches,
    @Nullable SchemaChange change,
    byte[] context,
    int precedingCount) {
  private static final int IS_LAST = 1;
  private static final int HAS_PRECEDING_COUNT = 2;

  /** Creates the entry of one transaction. */
  public SourceRecord(
      Gtid gtid,
      long commitMicros,
      boolean isLast,
      long firstRowNumber,
      List<String> laterTables,
      List<RowBatch> batches,
      @Nullable SchemaChange change,
      byte[] context) {
    this(gtid, commitMicros, isLast, firstRowNumber, laterTables, batches, change, context, 0);
  }

  /** Returns whether it is a whole transaction that changes nothing. */
  public boolean isEmpty() {
    return isLast
        && firstRowNumber == 0
        && batches.isEmpty()
        && change == null
        && context.length == 0;
  }

  /** Returns the entry that covers both this and {@code next}, or null if there is none. */
  public @Nullable SourceRecord tryMerge(SourceRecord next) {
    return isEmpty()
            && next.isEmpty()
            && next.gtid.source().equals(gtid.source())
            && next.gtid.number() - next.precedingCount == gtid.number() + 1
        ? new SourceRecord(
            next.gtid,
            next.commitMicros,
            true,
            0,
            List.of(),
            List.of(),
            null,
            context,
            precedingCount + 1 + next.precedingCount)
        : null;
  }

  /**
   * Returns the commit time, or {@code savedMillis} if the originating server has logged none or a
   * later one. Searches by time require that no transaction is saved before its commit.
   */
  public long getCommitMillis(long savedMillis) {
    return commitMicros == 0
        ? savedMillis
        : Math.min(savedMillis, TimeUnit.MICROSECONDS.toMillis(commitMicros));
  }

  public long countRows() {
    long rowCount = 0;
    for (RowBatch batch : batches) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  public void encode(ByteWriter writer) {
    gtid.encode(writer);
    writer.writeVarLong(commitMicros);
    writer.writeByte((isLast ? IS_LAST : 0) | (precedingCount > 0 ? HAS_PRECEDING_COUNT : 0));
    writer.writeVarLong(firstRowNumber);
    writer.writeStrings(laterTables);
    writer.writeList(batches, RowBatch::encode);
    writer.writeNullable(change, SchemaChange::encode);
    writer.writeBytes(context);
    if (precedingCount > 0) {
      writer.writeVarLong(precedingCount);
    }
  }

  public static SourceRecord decode(ByteReader reader) {
    Gtid gtid = Gtid.decode(reader);
    long commitMicros = reader.readVarLong();
    int flags = reader.readByte();
    if ((flags & ~(IS_LAST | HAS_PRECEDING_COUNT)) != 0) {
      throw new MalformedDataException("a transaction's entry has the unknown flags " + flags);
    }
    return new SourceRecord(
        gtid,
        commitMicros,
        (flags & IS_LAST) != 0,
        reader.readVarLong(),
        reader.readStrings(),
        reader.readList(RowBatch::decode),
        reader.readNullable(SchemaChange::decode),
        reader.readBytes(),
        (flags & HAS_PRECEDING_COUNT) == 0 ? 0 : Math.toIntExact(reader.readVarLong()));
  }
}
