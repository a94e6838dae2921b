package io.schemalog.kafka.shard;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The defaults with which a shard's records have added columns. A sink fills the rows of all shards
 * with the first that it gets, so a shard whose default differs from another's must send its rows.
 *
 * @param entries oldest first
 */
public record ColumnFills(List<Fill> entries) {
  static final ColumnFills EMPTY = new ColumnFills(List.of());

  private static final int MAX_ENTRY_COUNT = 200;

  /** A fill of more tables is remembered once, for all tables. */
  private static final int MAX_TABLE_COUNT = 16;

  private static final String ALL_TABLES = "*";

  /** {@code valueDigest} is empty for NULL. */
  public record Fill(String columnDigest, String valueDigest, String table) {
    String format() {
      return String.join(":", columnDigest, valueDigest, table);
    }

    static Fill parse(String text) {
      String[] fields = text.split(":", 3);
      return new Fill(fields[0], fields[1], fields[2]);
    }

    private Fill withTable(String name) {
      return new Fill(columnDigest, valueDigest, name);
    }
  }

  public ColumnFills withFill(Fill fill) {
    Fill general = fill.withTable(ALL_TABLES);
    List<Fill> updated = new ArrayList<>(entries);
    List<Fill> similar =
        entries.stream().filter(entry -> entry.withTable(ALL_TABLES).equals(general)).toList();
    boolean isGeneral = similar.contains(general) || similar.size() >= MAX_TABLE_COUNT;
    updated.removeAll(isGeneral ? similar : List.of(fill));
    updated.add(isGeneral ? general : fill);
    return new ColumnFills(
        List.copyOf(
            updated.subList(Math.max(0, updated.size() - MAX_ENTRY_COUNT), updated.size())));
  }

  public List<String> listValues(String table, String columnDigest) {
    return entries.stream()
        .filter(fill ->
            fill.columnDigest.equals(columnDigest)
                && (fill.table.equals(table) || fill.table.equals(ALL_TABLES)))
        .map(Fill::valueDigest)
        .toList();
  }

  /** Returns those of {@code others} that this shard lacks and contradicts, by the common table. */
  List<Fill> listConflicts(Collection<Fill> others) {
    Set<Fill> known = Set.copyOf(entries);
    return others.stream()
        .filter(other -> !known.contains(other))
        .filter(other -> !known.contains(other.withTable(ALL_TABLES)))
        .flatMap(other ->
            entries.stream()
                .filter(own ->
                    own.columnDigest.equals(other.columnDigest)
                        && !own.valueDigest.equals(other.valueDigest)
                        && (own.table.equals(other.table)
                            || own.table.equals(ALL_TABLES)
                            || other.table.equals(ALL_TABLES)))
                .map(own -> own.table.equals(ALL_TABLES) ? other : other.withTable(own.table)))
        .filter(conflict -> !known.contains(conflict))
        .distinct()
        .toList();
  }
}
