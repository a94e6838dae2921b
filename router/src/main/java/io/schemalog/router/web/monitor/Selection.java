package io.schemalog.router.web.monitor;

import io.schemalog.protocol.statistics.StatementQuery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a browser asks to see: the parameters of the page's address.
 *
 * @param shownTable a table that the page has shown as differing, which stays until another is
 *     selected or a rollout starts
 * @param knownRollout the latest rollout when the page last showed {@code shownTable}
 * @param search a part of a table name, or empty for all tables
 * @param expandedLists the names of the lists to send in full
 */
public record Selection(
    @Nullable String table,
    @Nullable String shownTable,
    @Nullable String knownRollout,
    int shard,
    @Nullable String rollout,
    String search,
    StatementQuery.Order order,
    Set<String> expandedLists) {
  private static final int COLLAPSED_LENGTH = 8;

  /** A list with all its {@code count} items, or only the first of them. */
  public record Listing<T>(String name, int count, List<T> items) {
    public <R> Listing<R> mapItems(Function<T, R> mapper) {
      return new Listing<>(name, count, items.stream().map(mapper).toList());
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} unless {@code shard} is below {@code shardCount}.
   */
  public static Selection parse(Map<String, String> parameters, int shardCount) {
    String shard = parameters.getOrDefault("shard", "0");
    if (!shard.matches("[0-9]{1,6}") || Integer.parseInt(shard) >= shardCount) {
      throw new IllegalArgumentException(
          "shard '" + shard + "' does not exist: expected 0 to " + (shardCount - 1));
    }
    return new Selection(
        parameters.get("table"),
        parameters.get("shown"),
        parameters.get("known"),
        Integer.parseInt(shard),
        parameters.get("rollout"),
        parameters.getOrDefault("search", ""),
        parseOrder(parameters.getOrDefault("sort", "time")),
        Set.copyOf(List.of(parameters.getOrDefault("all", "").split(",", -1))));
  }

  private static StatementQuery.Order parseOrder(String name) {
    return Stream.of(StatementQuery.Order.values())
        .filter(order -> order.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "sort '" + name + "' does not exist: expected time, count, errors or p99"));
  }

  public <T> Listing<T> createListing(String name, List<T> items) {
    int length =
        expandedLists.contains(name) ? items.size() : Math.min(items.size(), COLLAPSED_LENGTH);
    return new Listing<>(name, items.size(), items.subList(0, length));
  }
}
