package io.schemalog.workload.load;

/** The tables with an index from {@code first} to {@code last}. Lower indexes are busier. */
public record TableRange(int first, int last) {
  public static final TableRange ALL = new TableRange(0, Integer.MAX_VALUE - 1);

  public TableRange {
    if (first < 0 || last < first || last == Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "expected table indexes with 0 <= first <= last; got " + first + " and " + last);
    }
  }

  /** Returns how many of the first {@code tableCount} tables are in this range, at least one. */
  int countTables(int tableCount) {
    if (first >= tableCount) {
      throw new IllegalArgumentException(
          "the first table index " + first + " is not below the table count " + tableCount);
    }
    return Math.min(tableCount, last + 1) - first;
  }
}
