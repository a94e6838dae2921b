package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pairs the columns of two definitions, and finds the fewest that have to move. Immutable. */
public final class ColumnMapping {
  private final TableDefinition from;
  private final TableDefinition to;

  /** For each column of {@code to}, its ordinal in {@code from}, or -1. */
  private final int[] sourceOrdinals;

  private final BitSet unmoved;

  private ColumnMapping(TableDefinition from, TableDefinition to, IntStream sourceOrdinals) {
    this.from = from;
    this.to = to;
    this.sourceOrdinals = sourceOrdinals.toArray();
    this.unmoved = findLongestIncreasingSubsequence(this.sourceOrdinals);
  }

  /** For two versions of one table on one shard. */
  public static ColumnMapping matchById(TableDefinition from, TableDefinition to) {
    return new ColumnMapping(
        from, to, to.columns().stream().mapToInt(column -> from.findOrdinalById(column.id())));
  }

  static ColumnMapping matchByName(TableDefinition from, TableDefinition to) {
    return new ColumnMapping(
        from, to, to.columns().stream().mapToInt(column -> findNamesake(column, from, to)));
  }

  /** A column that only one side has renamed is paired through its alias. */
  private static int findNamesake(Column column, TableDefinition from, TableDefinition to) {
    int ordinal = from.findOrdinal(column.name());
    return ordinal >= 0
        ? ordinal
        : IntStream.range(0, from.columns().size())
            .filter(index ->
                from.columns().get(index).sharesNameWith(column)
                    && to.findColumn(from.columns().get(index).name()) == null)
            .findFirst()
            .orElse(-1);
  }

  List<Column> listDroppedColumns() {
    return IntStream.range(0, from.columns().size())
        .filter(ordinal -> Arrays.stream(sourceOrdinals).noneMatch(source -> source == ordinal))
        .mapToObj(from.columns()::get)
        .toList();
  }

  @Nullable Column findSource(int ordinal) {
    return sourceOrdinals[ordinal] < 0 ? null : from.columns().get(sourceOrdinals[ordinal]);
  }

  public boolean isMoved(int ordinal) {
    return !unmoved.get(ordinal);
  }

  /** {@code FIRST}, or {@code AFTER} and the preceding column. */
  String formatPosition(int ordinal) {
    return ordinal == 0
        ? "FIRST"
        : "AFTER " + SqlText.quoteIdentifier(to.columns().get(ordinal - 1).name());
  }

  private static BitSet findLongestIncreasingSubsequence(int[] values) {
    int[] lengths = new int[values.length];
    int[] predecessors = new int[values.length];
    int last = -1;
    for (int index = 0; index < values.length; index++) {
      if (values[index] < 0) {
        continue;
      }
      lengths[index] = 1;
      predecessors[index] = -1;
      for (int earlier = 0; earlier < index; earlier++) {
        if (values[earlier] < values[index] && lengths[earlier] >= lengths[index]) {
          lengths[index] = lengths[earlier] + 1;
          predecessors[index] = earlier;
        }
      }
      last = last < 0 || lengths[index] >= lengths[last] ? index : last;
    }
    BitSet members = new BitSet();
    for (int index = last; index >= 0; index = predecessors[index]) {
      members.set(index);
    }
    return members;
  }
}
