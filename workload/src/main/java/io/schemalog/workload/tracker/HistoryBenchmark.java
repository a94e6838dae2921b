package io.schemalog.workload.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures what one changed table adds to the log, to a checkpoint and to the heap. */
public final class HistoryBenchmark {
  private HistoryBenchmark() {}

  /** Prints one row for each combination of table count and sharing of definitions. */
  public static void run(
      List<Integer> tableCounts, int shapeCount, int changeCount, PrintStream output) {
    output.println(
        "tables  definitions  log B/change  checkpoint B/change  heap B/change  apply us/change  initial heap KB");
    measure(new SyntheticSchema(tableCounts.getFirst(), shapeCount), changeCount, true);
    for (int tableCount : tableCounts) {
      for (boolean distinct : List.of(false, true)) {
        output.println(measure(new SyntheticSchema(tableCount, shapeCount), changeCount, distinct));
      }
    }
  }

  /**
   * Each change replaces the column that the last one added, so that tables keep their width
   * however often they change.
   */
  private static String measure(SyntheticSchema schema, int changeCount, boolean distinct) {
    // Creating a definition purges the previous run's entries from the weak interning tables.
    ProcessGauges.measureLiveHeapBytes();
    new SyntheticSchema(1, 1).createHistory();
    long emptyHeapBytes = ProcessGauges.measureLiveHeapBytes();
    SchemaHistory initial = schema.createHistory();

    long initialHeapBytes = ProcessGauges.measureLiveHeapBytes();

    SchemaHistory history = initial;
    long logBytes = 0;
    long applyNanos = 0;
    for (int number = 0; number < changeCount; number++) {
      SchemaChange change =
          createReplacement(
              history,
              initial.catalog(),
              number % schema.tableCount(),
              "note_" + (distinct ? number : number / schema.tableCount()));
      logBytes += countBytes(change::encode);
      long startNanos = System.nanoTime();
      history = history.apply(change, new LogPosition(0, 1, history.knownIndex() + 500));
      applyNanos += System.nanoTime() - startNanos;
    }
    long heapBytes = ProcessGauges.measureLiveHeapBytes() - initialHeapBytes;

    return String.format(
        Locale.ROOT,
        "%6d  %11s  %12d  %19d  %13d  %15.1f  %15d",
        schema.tableCount(),
        distinct ? "all new" : "by shape",
        logBytes / changeCount,
        (countBytes(history::encode) - countBytes(initial::encode)) / changeCount,
        heapBytes / changeCount,
        applyNanos / 1000.0 / changeCount,
        (initialHeapBytes - emptyHeapBytes) / 1000);
  }

  private static SchemaChange createReplacement(
      SchemaHistory history, Catalog initial, int table, String columnName) {
    String name = SyntheticSchema.getTableName(table);
    return SyntheticSchema.createAddColumn(
        history, name, requireNonNull(initial.find(name)), columnName);
  }

  private static int countBytes(Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(writer);
    return writer.size();
  }
}
