package io.schemalog.sql.merge;

import io.schemalog.sql.dml.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of several shards give the result of one query. Immutable.
 *
 * <p>Each shard returns the client's columns, which so have MySQL's own metadata, and then hidden
 * ones. The steps are: merge by {@code shardOrder}, combine groups, evaluate, remove duplicates,
 * sort by {@code finalOrder}, and apply the limit.
 *
 * @param shardSql the statement for each shard, up to its {@code LIMIT}
 * @param lockingSql what follows that {@code LIMIT}
 * @param grouping null unless a group can have rows of several shards
 * @param evaluation null unless there are expressions of such groups' aggregates
 * @param distinctKeys empty unless groups can give equal rows under {@code DISTINCT}
 * @param finalOrder empty if {@code shardOrder} is the result's
 * @param offset a literal or a parameter, as is {@code count}; null if the query has none
 * @param needsEqualColumns whether omitting a column that some shards lack could leave duplicates
 * @param summary null unless the client gets one value about the rows, instead of them
 */
public record MergePlan(
    Sql shardSql,
    Sql lockingSql,
    int hiddenCount,
    List<SortKey> shardOrder,
    @Nullable Grouping grouping,
    @Nullable Evaluation evaluation,
    List<RowKey> distinctKeys,
    List<SortKey> finalOrder,
    @Nullable Expression offset,
    @Nullable Expression count,
    boolean needsEqualColumns,
    @Nullable Summary summary) {
  /** The alias of a hidden column is this and its index. */
  static final String HIDDEN_PREFIX = "_schemalog_";

  /** The name of an {@link Operand} is this and its index. */
  public static final String OPERAND_PREFIX = "_schemalog_operand_";

  /** Returns whether no shard has to return more rows than the offset and the count together. */
  public boolean limitsShards() {
    return finalOrder.isEmpty()
        && distinctKeys.isEmpty()
        && shardOrder.stream().noneMatch(key -> key.key().type().equals(RowKey.LOCAL_TIMESTAMP))
        && (evaluation == null || evaluation.condition() == null)
        && (grouping == null
            || grouping.aggregates().stream().allMatch(value -> value.distinctKeys().isEmpty()));
  }

  /**
   * The result of {@code SELECT COUNT(*) FROM (query)} or {@code SELECT EXISTS (query)}.
   *
   * @param label one character for each byte
   * @param counted null, or the field without which a row does not count
   */
  public record Summary(String label, boolean testsExistence, @Nullable Field counted) {}

  MergePlan withSummary(Summary added) {
    return new MergePlan(
        shardSql,
        lockingSql,
        hiddenCount,
        shardOrder,
        grouping,
        evaluation,
        distinctKeys,
        finalOrder,
        offset,
        count,
        needsEqualColumns,
        added);
  }

  /** One value of a row. */
  public record Field(Area area, int index) {}

  /** A range of a row's values. */
  public enum Area {
    /** The client's columns, counted from the first. */
    LEADING,
    /** The client's columns, counted from the last, since a {@code *} precedes them. */
    TRAILING,
    HIDDEN,
    /** The columns of the {@link Evaluation}. */
    EVALUATED
  }

  /**
   * A value that rows are compared by. Text is compared by the weights that MySQL gives it.
   *
   * @param weight null if {@code value} is known not to be text
   * @param padding the weight of a space, or no bytes in a {@code NO PAD} collation; null if that
   *     is known to be so
   * @param collation the name of its collation; null if the definitions give that
   * @param type what the definitions say about its order, which all shards must agree on
   */
  public record RowKey(
      Field value,
      @Nullable Field weight,
      @Nullable Field padding,
      @Nullable Field collation,
      String type) {
    /** The type of an {@code ENUM} or a {@code SET} that is compared as text. */
    public static final String LABEL_TEXT = "label text";

    /**
     * The type of a {@code TIMESTAMP} that is compared by its local time. A shard that groups by an
     * index returns two rows for a time that the end of daylight saving time repeats.
     */
    static final String LOCAL_TIMESTAMP = "local timestamp";
  }

  /** An element of an order. */
  public record SortKey(RowKey key, boolean isDescending) {}

  /**
   * How adjacent rows are combined.
   *
   * @param keyCount how many of {@link #shardOrder} identify a group
   * @param rowCount null with {@code GROUP BY}. Without it there is always one group, and this
   *     counts the rows of a shard.
   */
  public record Grouping(int keyCount, @Nullable Field rowCount, List<Aggregate> aggregates) {}

  /** The aggregate functions that can be combined. */
  public enum Function {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    BIT_AND,
    BIT_OR,
    BIT_XOR
  }

  /**
   * A partial aggregate of each row, which the group's replaces.
   *
   * @param precise null, or {@code value} with the digits that MySQL keeps and does not show
   * @param key only for {@code MIN} and {@code MAX}
   * @param inputs only for {@code AVG}: its sum and its count
   * @param distinctKeys with {@code DISTINCT}, the arguments, which the shards group by too
   */
  public record Aggregate(
      Function function,
      Field value,
      @Nullable Field precise,
      @Nullable RowKey key,
      List<Aggregate> inputs,
      List<RowKey> distinctKeys) {}

  /**
   * A value of a group that the {@link Evaluation} uses.
   *
   * @param precise as in an {@link Aggregate}
   * @param collation null if {@code value} is known not to be text
   */
  public record Operand(Field value, @Nullable Field precise, @Nullable Field collation) {}

  /** The client's column {@code target} gets the evaluated value {@code source}. */
  public record Assignment(Field source, Field target) {}

  /**
   * The expressions of aggregates, which one MySQL server computes from the combined groups.
   *
   * @param selectList uses each operand as a column, named with {@link #OPERAND_PREFIX}
   * @param condition null, or the field that is 1 if the group satisfies {@code HAVING}
   */
  public record Evaluation(
      List<Operand> operands,
      Sql selectList,
      int columnCount,
      List<Assignment> assignments,
      @Nullable Field condition) {}
}
