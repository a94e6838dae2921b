package io.schemalog.protocol.cluster;

import io.schemalog.catalog.placement.Placement;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The MySQL servers that a cluster follows.
 *
 * @param database the name that clients and events use for the databases of all shards
 * @param accounts the MySQL accounts that routers accept
 * @param confirmationCount how many replicas confirm a saved change, which needs at least one, and
 *     a write or a leader read through a router
 * @param ignoredServers those that are never discovered
 * @param zones the labels of the servers' hosts; see {@link ClusterConfig#shareZone}
 */
public record MysqlSources(
    String database,
    String user,
    List<Shard> shards,
    Placement placement,
    List<String> accounts,
    int confirmationCount,
    List<Address> ignoredServers,
    Zones zones) {

  public static final int DEFAULT_CONFIRMATION_COUNT = 1;

  /**
   * One shard. Shards that share a server list the same servers, and have different databases.
   *
   * @param servers two or more, any of which may be its leader
   * @param database the name of its database on those servers
   */
  public record Shard(List<Address> servers, String database) {}

  /** Creates the sources of a cluster whose routers accept no MySQL account. */
  public MysqlSources(String database, String user, List<Shard> shards) {
    this(
        database,
        user,
        shards,
        new Placement(List.of(), shards.size()),
        List.of(),
        DEFAULT_CONFIRMATION_COUNT,
        List.of(),
        Zones.NONE);
  }

  public MysqlSources withShards(List<Shard> newShards) {
    return new MysqlSources(
        database,
        user,
        List.copyOf(newShards),
        placement,
        accounts,
        confirmationCount,
        ignoredServers,
        zones);
  }

  public MysqlSources withPlacement(Placement newPlacement) {
    return new MysqlSources(
        database, user, shards, newPlacement, accounts, confirmationCount, ignoredServers, zones);
  }

  /** Returns the listed servers of all shards, each once. */
  public List<Address> listServers() {
    return shards.stream().flatMap(shard -> shard.servers().stream()).distinct().toList();
  }

  /** Returns whether a replica set has several shards. */
  public boolean sharesServers() {
    return listServers().size() < shards.stream().mapToInt(shard -> shard.servers().size()).sum();
  }

  /** Returns the databases of the other shards on the servers of {@code shard}, in lower case. */
  public Set<String> listOtherDatabases(int shard) {
    Shard own = shards.get(shard);
    return listShardsOn(own.servers().getFirst()).stream()
        .filter(other -> !other.database().equals(own.database()))
        .map(other -> other.database().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  /** Returns the shards that list {@code server}. */
  public List<Shard> listShardsOn(Address server) {
    return shards.stream().filter(shard -> shard.servers().contains(server)).toList();
  }

  /** Returns whether {@code server} is neither listed under any shard nor ignored. */
  public boolean mayDiscover(Address server) {
    return !ignoredServers.contains(server) && listShardsOn(server).isEmpty();
  }

  /** Returns the message that refuses {@code feature}, a plural, on such a cluster. */
  public static String describeRefusal(String feature) {
    return feature + " are not supported on a cluster that follows MySQL; use MySQL directly";
  }
}
