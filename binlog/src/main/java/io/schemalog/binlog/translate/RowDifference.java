package io.schemalog.binlog.translate;

import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.change.SourceRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the rows of a transaction that the log lacks. The log can have its first rows from another
 * server, and a replica applies and logs the rows of each event in an order of its own. So rows are
 * matched by content. Only those out of order are kept in memory. Not thread-safe.
 */
final class RowDifference {
  private static final int MAX_UNMATCHED_ROW_COUNT = 50_000;

  /** Equal for equal changes to one table. */
  private record RowDigest(String table, Fingerprint images) {
    static RowDigest of(String table, RowImages row) {
      ByteWriter writer = new ByteWriter(row.getEncodedLength());
      row.encode(writer);
      return new RowDigest(table, Fingerprint.digest(writer.finish()));
    }
  }

  private final RowSpool rows;
  private final long loggedRowCount;

  // Row numbers by content, in the log and in the spool. No key is in both maps.
  private final Map<RowDigest, Deque<Long>> unmatchedLogged = new HashMap<>();
  private final Map<RowDigest, Deque<Long>> unmatchedSpooled = new HashMap<>();

  private RowDifference(RowSpool rows, long loggedRowCount) {
    this.rows = rows;
    this.loggedRowCount = loggedRowCount;
  }

  /** Adds to {@code target} what {@code rows} has beyond the log's {@code loggedRowCount} rows. */
  static void copyUnloggedRows(
      RowSpool rows, LoggedRecords logged, long loggedRowCount, RowSpool target)
      throws IOException, UnfollowableException {
    RowDifference difference = new RowDifference(rows, loggedRowCount);
    difference.compareRows(logged);
    difference.copyRows(target);
  }

  /** Compares the rows of equal numbers. The log may have pruned the first records. */
  private void compareRows(LoggedRecords logged) throws IOException, UnfollowableException {
    Deque<RowDigest> spooled = new ArrayDeque<>();
    int blockIndex = 0;
    long rowNumber = 0;
    for (SourceRecord record; (record = logged.readRecord()) != null; ) {
      for (Deque<RowDigest> expected = computeDigests(record.batches());
          !expected.isEmpty();
          rowNumber++) {
        if (spooled.isEmpty() && blockIndex < rows.getBlockCount()) {
          spooled = computeDigests(rows.readBlock(blockIndex++));
        }
        if (spooled.isEmpty()
            || unmatchedLogged.size() + unmatchedSpooled.size() > MAX_UNMATCHED_ROW_COUNT) {
          throw createMismatchError();
        }
        RowDigest actual = spooled.remove();
        if (rowNumber >= record.firstRowNumber()) {
          matchRow(expected.remove(), rowNumber, unmatchedLogged, unmatchedSpooled);
          matchRow(actual, rowNumber, unmatchedSpooled, unmatchedLogged);
        }
      }
    }
    if (rowNumber != loggedRowCount) {
      throw new UnfollowableException(
          "its " + loggedRowCount + " saved rows are pruned, so the others are unknown");
    }
  }

  private void copyRows(RowSpool target) throws IOException, UnfollowableException {
    Set<Long> unloggedNumbers = new HashSet<>();
    unmatchedSpooled.values().forEach(unloggedNumbers::addAll);
    long rowNumber = 0;
    for (int blockIndex = 0; blockIndex < rows.getBlockCount(); blockIndex++) {
      for (RowBatch batch : rows.readBlock(blockIndex)) {
        List<RowImages> unlogged = new ArrayList<>();
        for (RowImages row : batch.decodeRows()) {
          if (rowNumber < loggedRowCount
              ? unloggedNumbers.contains(rowNumber)
              : !removeRow(RowDigest.of(batch.table(), row), unmatchedLogged)) {
            unlogged.add(row);
          }
          rowNumber++;
        }
        if (!unlogged.isEmpty()) {
          target.addBatch(RowBatch.of(batch.table(), 0, unlogged));
        }
      }
    }
    if (!unmatchedLogged.isEmpty()) {
      throw createMismatchError();
    }
  }

  private static void matchRow(
      RowDigest row,
      long rowNumber,
      Map<RowDigest, Deque<Long>> sameSide,
      Map<RowDigest, Deque<Long>> otherSide) {
    if (!removeRow(row, otherSide)) {
      sameSide.computeIfAbsent(row, _ -> new ArrayDeque<>(1)).add(rowNumber);
    }
  }

  /** Removes the first occurrence of {@code row}, and returns whether there was one. */
  private static boolean removeRow(RowDigest row, Map<RowDigest, Deque<Long>> unmatched) {
    Deque<Long> rowNumbers = unmatched.get(row);
    if (rowNumbers == null) {
      return false;
    }
    rowNumbers.remove();
    if (rowNumbers.isEmpty()) {
      unmatched.remove(row);
    }
    return true;
  }

  private static Deque<RowDigest> computeDigests(List<RowBatch> batches) {
    Deque<RowDigest> digests = new ArrayDeque<>();
    for (RowBatch batch : batches) {
      batch.decodeRows().forEach(row -> digests.add(RowDigest.of(batch.table(), row)));
    }
    return digests;
  }

  private UnfollowableException createMismatchError() {
    return new UnfollowableException(
        "its " + loggedRowCount + " saved rows differ from those in this server's binary log");
  }
}
