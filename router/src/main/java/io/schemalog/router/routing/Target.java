package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.routing.shard.RoutingSettings;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a session's database name selects: {@code orders}, {@code orders:17}, {@code orders@replica}
 * or {@code orders:17@replica}.
 *
 * @param shard a shard, or {@link #ALL_SHARDS}
 */
public record Target(int shard, boolean replica) {
  public static final int ALL_SHARDS = -1;
  public static final Target DEFAULT = new Target(ALL_SHARDS, false);

  private static final Pattern SUFFIX = Pattern.compile("(?::(\\d{1,6}))?(?:@(replica|primary))?");

  /** Parses a database name, or throws error 1049. */
  public static Target parse(String name, RoutingSettings settings) {
    String database = settings.database();
    Matcher matcher = SUFFIX.matcher(name);
    if (name.startsWith(database) && matcher.region(database.length(), name.length()).matches()) {
      int shard = matcher.group(1) == null ? ALL_SHARDS : Integer.parseInt(matcher.group(1));
      if (shard < settings.getJoinedShardCount()) {
        return new Target(shard, "replica".equals(matcher.group(2)));
      }
    }
    throw new SqlException(
        SqlError.UNKNOWN_DATABASE,
        "Unknown database '%s'; expected %s[:SHARD][@replica], with a shard from 0 to %d"
            .formatted(name, database, settings.getJoinedShardCount() - 1));
  }

  /** Returns the target of a table that is qualified with {@code database}, or not at all. */
  public Target resolve(@Nullable String database, RoutingSettings settings) {
    return database == null || database.equals(settings.database())
        ? this
        : parse(database, settings);
  }

  public boolean isOneShard() {
    return shard != ALL_SHARDS;
  }

  public List<Integer> listShards(int shardCount) {
    return isOneShard() ? List.of(shard) : IntStream.range(0, shardCount).boxed().toList();
  }

  /**
   * Returns the name that {@link #parse} reads, in a cluster whose database is {@code database}.
   */
  public String formatName(String database) {
    return database + (isOneShard() ? ":" + shard : "") + (replica ? "@replica" : "");
  }
}
