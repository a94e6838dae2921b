package io.schemalog.protocol.change;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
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
 */
public record SourceRecord(
    Gtid gtid,
    long commitMicros,
    boolean isLast,
    long firstRowNumber,
    List<String> laterTables,
    List<RowBatch> batches,
    @Nullable SchemaChange change,
    byte[] context) {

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
    writer.writeBoolean(isLast);
    writer.writeVarLong(firstRowNumber);
    writer.writeStrings(laterTables);
    writer.writeList(batches, RowBatch::encode);
    writer.writeNullable(change, SchemaChange::encode);
    writer.writeBytes(context);
  }

  public static SourceRecord decode(ByteReader reader) {
    return new SourceRecord(
        Gtid.decode(reader),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readStrings(),
        reader.readList(RowBatch::decode),
        reader.readNullable(SchemaChange::decode),
        reader.readBytes());
  }
}
