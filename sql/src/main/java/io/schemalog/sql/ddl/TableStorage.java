package io.schemalog.sql.ddl;

import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What statements say about a MySQL table's partitions, storage options and {@code AUTO_INCREMENT}
 * counter, none of which a definition has. Confined to one thread.
 */
public final class TableStorage {
  /** The options that {@code SHOW CREATE TABLE} repeats, each with a value for which it may not. */
  private static final Map<String, String> OMITTED_VALUES =
      Map.of(
          "ROW_FORMAT",
          "DEFAULT",
          "KEY_BLOCK_SIZE",
          "0",
          "COMPRESSION",
          "NONE",
          "ENCRYPTION",
          "N",
          "STATS_AUTO_RECALC",
          "DEFAULT",
          "STATS_PERSISTENT",
          "DEFAULT",
          "STATS_SAMPLE_PAGES",
          "DEFAULT",
          "PACK_KEYS",
          "DEFAULT",
          "AVG_ROW_LENGTH",
          "0");

  private final Map<String, String> options = new TreeMap<>();

  /** Whether each partition that a statement has named exists. */
  private final Map<String, Boolean> partitions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private boolean isSchemeKnown;
  private @Nullable PartitionScheme scheme;
  private int partitionCount;

  /** Whether a statement has asked for a count of partitions, instead of naming them. */
  private boolean isCountRequested;

  private BigInteger autoIncrement = BigInteger.ONE;

  /** Parses what {@code SHOW CREATE TABLE} has after the list of columns and keys. */
  public static TableStorage parse(String shownOptions) {
    TableStorage storage = new TableStorage();
    storage.applyClauses(
        ((DdlStatement.CreateTable)
                DdlParser.parseStatement("CREATE TABLE t (c INT) " + shownOptions))
            .clauses());
    return storage;
  }

  /** Returns null unless the table is known to be partitioned. */
  public @Nullable PartitionScheme getScheme() {
    return scheme;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public boolean isEmpty() {
    return options.isEmpty()
        && partitions.isEmpty()
        && !isSchemeKnown
        && !isCountRequested
        && autoIncrement.compareTo(BigInteger.ONE) <= 0;
  }

  /** Returns a storage of which only this one's partitioning function is known. */
  public TableStorage copyScheme() {
    TableStorage copy = new TableStorage();
    copy.scheme = scheme;
    return copy;
  }

  /**
   * Names what the statements have asked for and {@code actual} lacks.
   *
   * @param initialPartitionCount the count before the statements, or 0 if that is unknown
   */
  public List<String> listMissing(TableStorage actual, int initialPartitionCount) {
    List<String> parts = new ArrayList<>();
    if (isSchemeKnown && !Objects.equals(scheme, actual.scheme)) {
      parts.add("the partitioning");
    }
    int baseCount = isSchemeKnown ? 0 : initialPartitionCount;
    if (isCountRequested
        && (isSchemeKnown || baseCount > 0)
        && baseCount + partitionCount != actual.partitionCount) {
      parts.add("the partition count");
    }
    partitions.entrySet().stream()
        .filter(
            partition -> partition.getValue() != actual.partitions.containsKey(partition.getKey()))
        .forEach(partition -> parts.add("partition " + partition.getKey()));
    options.entrySet().stream()
        .filter(
            option -> !option.getValue().equals(actual.options.getOrDefault(option.getKey(), "")))
        .forEach(option -> parts.add("the option " + option.getKey()));
    if (actual.autoIncrement.compareTo(autoIncrement) < 0) {
      parts.add("the AUTO_INCREMENT value");
    }
    return parts;
  }

  public void resetAutoIncrement() {
    autoIncrement = BigInteger.ONE;
  }

  void applyClauses(List<TableClause> clauses) {
    clauses.forEach(this::forgetSideEffects);
    for (TableClause clause : clauses) {
      switch (clause) {
        case TableClause.SetAutoIncrement(BigInteger value) -> autoIncrement = value;
        case TableClause.ChangePartitions change -> changePartitions(change);
        case TableClause.StorageOption(String name, String _) when name.equals("REMOVE") ->
            setScheme(null);
        case TableClause.StorageOption(String name, String value)
            when OMITTED_VALUES.containsKey(name) ->
            setOption(name, value.replaceFirst("^0+(?=.)", ""));
        default -> {}
      }
    }
  }

  /** Forgets what MySQL may reset because of {@code clause}. */
  private void forgetSideEffects(TableClause clause) {
    switch (clause) {
      case TableClause.SetEngine _ -> options.clear();
      case TableClause.StorageOption option when option.name().equals("ROW_FORMAT") ->
          options.remove("KEY_BLOCK_SIZE");
      case TableClause.AddColumn add when add.column().autoIncrement() -> resetAutoIncrement();
      case TableClause.ChangeColumn change when change.column().autoIncrement() ->
          resetAutoIncrement();
      case TableClause.ReplaceRows _, TableClause.ChangePartitions _ -> resetAutoIncrement();
      default -> {}
    }
  }

  private void setOption(String name, String value) {
    options.put(
        name, value.equals("DEFAULT") || value.equals(OMITTED_VALUES.get(name)) ? "" : value);
  }

  private void changePartitions(TableClause.ChangePartitions change) {
    if (change.scheme() != null) {
      setScheme(change.scheme());
    }
    change.removedNames().forEach(name -> partitions.put(name, false));
    change.addedNames().forEach(name -> partitions.put(name, true));
    partitionCount +=
        change.addedNames().size() - change.removedNames().size() + change.unnamedCount();
    if (change.unnamedCount() != 0) {
      isCountRequested = true;
      partitions.clear();
    }
  }

  private void setScheme(@Nullable PartitionScheme newScheme) {
    isSchemeKnown = true;
    scheme = newScheme;
    partitions.clear();
    partitionCount = 0;
    isCountRequested = false;
  }
}
