package io.schemalog.sql.ddl;

import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.ddl.syntax.PartitionValues;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What statements say about a MySQL table's partitions, storage options and {@code AUTO_INCREMENT}
 * counter, none of which a definition has. Confined to one thread.
 */
public final class TableStorage {
  /** The options that {@code SHOW CREATE TABLE} repeats. */
  private static final Pattern SHOWN_OPTION =
      Pattern.compile(
          "AUTOEXTEND_SIZE|AVG_ROW_LENGTH|CHECKSUM|COMPRESSION|DELAY_KEY_WRITE|ENCRYPTION|KEY_BLOCK_SIZE|M(AX|IN)_ROWS|PACK_KEYS|ROW_FORMAT|STATS_.*|TABLESPACE");

  /** An option and a value for which it may omit the option. */
  private static final Pattern OMITTED_OPTION =
      Pattern.compile(".* (DEFAULT|NONE|N|INNODB_FILE_PER_TABLE)|(?!STATS_|PACK_KEYS).* 0");

  /** MySQL ignores a fraction or an exponent. */
  private static final Pattern NUMBER = Pattern.compile("(\\d+)([KMG]?).*");

  private static final BigInteger MAX_ROW_COUNT = BigInteger.valueOf(0xFFFF_FFFFL);

  private final Map<String, String> options = new TreeMap<>();

  /** The values of each partition that a statement has named; null if it has removed it. */
  private final Map<String, @Nullable PartitionValues> partitions =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private boolean isInnodb = true;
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

  /** Returns whether {@link #listMissing} finds nothing in any table. */
  public boolean isEmpty(int initialPartitionCount) {
    return options.isEmpty()
        && partitions.isEmpty()
        && !isSchemeKnown
        && !(isCountRequested && initialPartitionCount > 0)
        && !hasAutoIncrement();
  }

  public boolean hasAutoIncrement() {
    return autoIncrement.compareTo(BigInteger.ONE) > 0;
  }

  /** Returns a storage of which only this one's partitioning is known. */
  TableStorage copyPartitioning() {
    TableStorage copy = new TableStorage();
    copy.isSchemeKnown = isSchemeKnown;
    copy.scheme = scheme;
    copy.partitions.putAll(partitions);
    copy.partitionCount = partitionCount;
    copy.isCountRequested = true;
    return copy;
  }

  /**
   * Names what the statements have asked for and {@code actual} lacks.
   *
   * @param initialPartitionCount the count before the statements, or 0 if that is unknown
   */
  public List<String> listMissing(TableStorage actual, int initialPartitionCount) {
    List<String> parts = new ArrayList<>();
    if (isSchemeKnown
        && (scheme == null ? actual.scheme != null : !scheme.matches(actual.scheme))) {
      parts.add("the partitioning");
    }
    int baseCount = isSchemeKnown ? 0 : initialPartitionCount;
    if (isCountRequested
        && (isSchemeKnown || baseCount > 0)
        && baseCount + partitionCount != actual.partitionCount) {
      parts.add("the partition count");
    }
    partitions.entrySet().stream()
        .filter(partition ->
            listConditions(partition.getValue(), actual.partitions.get(partition.getKey())) == null)
        .forEach(partition -> parts.add("partition " + partition.getKey()));
    options.entrySet().stream()
        .filter(option -> actual.isInnodb || !option.getKey().equals("AUTOEXTEND_SIZE"))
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
            when SHOWN_OPTION.matcher(name).matches() ->
            setOption(name, value);
        case TableClause.SetEngine(String engine) -> isInnodb = engine.equalsIgnoreCase("InnoDB");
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
      case TableClause.ReplaceRows _ -> resetAutoIncrement();
      case TableClause.ChangePartitions change when change.scheme() == null -> resetAutoIncrement();
      default -> {}
    }
  }

  private void setOption(String name, String value) {
    Matcher number = NUMBER.matcher(value);
    String shown = value;
    if (!name.equals("TABLESPACE") && number.matches()) {
      BigInteger count =
          new BigInteger(number.group(1))
              .shiftLeft(10 * List.of("", "K", "M", "G").indexOf(number.group(2)));
      shown =
          String.valueOf(
              switch (name) {
                case "CHECKSUM", "DELAY_KEY_WRITE" -> count.min(BigInteger.ONE);
                case "MAX_ROWS", "MIN_ROWS" -> count.min(MAX_ROW_COUNT);
                default -> count;
              });
    }
    options.put(name, OMITTED_OPTION.matcher(name + " " + shown).matches() ? "" : shown);
  }

  /**
   * Returns what {@link #listMissing} cannot decide: SQL conditions, each with the part that is
   * missing if MySQL finds it false.
   */
  public Map<String, String> mapConditions(TableStorage actual) {
    Map<String, String> parts = new TreeMap<>();
    partitions.forEach((name, values) ->
        Objects.requireNonNullElse(
                listConditions(values, actual.partitions.get(name)), List.<String>of())
            .forEach(condition -> parts.put(condition, "partition " + name)));
    return parts;
  }

  private static @Nullable List<String> listConditions(
      @Nullable PartitionValues expected, @Nullable PartitionValues actual) {
    if (expected == null || actual == null) {
      return Objects.equals(expected, actual) ? List.of() : null;
    }
    return expected.listEqualityConditions(actual);
  }

  private void changePartitions(TableClause.ChangePartitions change) {
    if (change.scheme() != null) {
      setScheme(change.scheme());
    }
    change.removedNames().forEach(name -> partitions.put(name, null));
    partitions.putAll(change.addedValues());
    partitionCount +=
        change.addedValues().size() - change.removedNames().size() + change.unnamedCount();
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
