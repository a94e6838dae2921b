package io.schemalog.sql.query;

import java.util.List;

/** The shards that a query runs on. */
public sealed interface Route {
  /** All the query's rows are on {@code shard}. */
  record OneShard(int shard) implements Route {}

  /**
   * Every shard gives a right answer: an INSERT's keys are generated or invalid, or no row can
   * match.
   */
  record AnyShard() implements Route {}

  /** Two or more shards, in ascending order. */
  record ManyShards(List<Part> parts) implements Route {}

  /** One shard's share of a query. That of an INSERT has only the rows that belong there. */
  record Part(int shard, Query query) {}
}
