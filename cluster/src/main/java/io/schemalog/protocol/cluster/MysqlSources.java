package io.schemalog.protocol.cluster;

import java.util.List;

/**
 * The MySQL servers that a cluster follows.
 *
 * @param shards the three servers of each shard, any of which may be its primary
 */
public record MysqlSources(String database, String user, List<List<Address>> shards) {
  public static final int SERVER_COUNT = 3;

  /** Returns the message that refuses an {@code option} which needs a router's queries. */
  public static String describeQueryOption(String option) {
    return option
        + " is not supported on a cluster that follows MySQL, whose queries do not pass through routers";
  }

  /** Returns the message that refuses {@code feature}, a plural, on such a cluster. */
  public static String describeRefusal(String feature) {
    return feature + " are not supported on a cluster that follows MySQL; use MySQL directly";
  }
}
