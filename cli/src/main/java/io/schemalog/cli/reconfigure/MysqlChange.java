package io.schemalog.cli.reconfigure;

import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Makes a running cluster's stored configuration equal to the file of {@code --mysql}. Each step is
 * stored, so a repeated command continues where an earlier one has stopped.
 */
public final class MysqlChange {
  @Option(
      names = "--pause",
      description =
          "Stops before new placement rules apply, and refuses the statements that they affect, so that you can move rows.")
  private boolean pauses;

  @Option(
      names = "--retire-shards",
      description =
          "Confirms that the last shards, which the file of --mysql lacks, are to be retired.")
  private boolean retiresShards;

  @Option(
      names = "--shard-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines for the servers of added shards (default: those of the others).")
  private @Nullable List<String> shardHosts;

  @Option(
      names = "--shard-port",
      paramLabel = "P",
      description = "Their first port (default: after each machine's other nodes).")
  private int shardPort;

  public boolean hasOptions() {
    return pauses || retiresShards || shardHosts != null || shardPort != 0;
  }

  /** Returns whether {@code config} has {@code sources}, and no unfinished change. */
  public static boolean isApplied(ClusterConfig config, MysqlSources sources) {
    return sources.equals(config.findMysql())
        && config.revision().transition() == null
        && config.getJoinedShardCount() == sources.shards().size();
  }

  /**
   * Throws if the shards of {@code sources} cannot follow those of {@code config}. Needs no node.
   */
  public void checkShardList(ClusterConfig config, MysqlSources existing, MysqlSources sources) {
    List<MysqlSources.Shard> shards = existing.shards().subList(0, config.shardCount());
    for (int shard = 0; shard < sources.shards().size(); shard++) {
      MysqlSources.Shard listed = sources.shards().get(shard);
      for (int other = 0; other < shards.size(); other++) {
        if (other != shard
            && listed.database().equals(shards.get(other).database())
            && !Collections.disjoint(listed.servers(), shards.get(other).servers())) {
          throw new IllegalArgumentException(
              "the file lists a server of shard %d as shard %d; shards keep their numbers, so only the last can be added or retired"
                  .formatted(other, shard));
        }
      }
      if (shard < shards.size() && !listed.database().equals(shards.get(shard).database())) {
        throw new IllegalArgumentException(
            "shard %d follows the database '%s', which cannot change"
                .formatted(shard, shards.get(shard).database()));
      }
    }
    if (sources.shards().size() < config.getJoinedShardCount() && !retiresShards) {
      throw new IllegalArgumentException(
          "the cluster has %d shards, and the file lists %d; use the current file, or pass --retire-shards"
              .formatted(config.getJoinedShardCount(), sources.shards().size()));
    }
  }

  /**
   * Returns whether there was a difference. Needs a leader of shard 0, and for new rules one of
   * every shard.
   */
  public boolean apply(NettyEventLoop loop, MysqlFile.Content file) {
    MysqlSources sources = file.sources();
    MysqlLogin login =
        new MysqlLogin(sources.user(), file.password(), file.authority(), file.sslMode());
    ChangeContext context = new ChangeContext(loop, login);
    if (context.getConfig().revision().version() == 0 && !isApplied(context.getConfig(), sources)) {
      storeFirstConfig(context);
      context = new ChangeContext(loop, login);
    }
    if (!isApplied(context.getConfig(), sources)) {
      checkShardList(context.getConfig(), context.getSources(), sources);
      applySteps(context, sources);
      return true;
    } else if (context.getConfig().revision().version() > 0) {
      // An earlier command may not have reached every shard.
      var _ = context.store.copyToShards(context.getConfig());
    }
    return false;
  }

  private static void storeFirstConfig(ChangeContext context) {
    try {
      context.storeConfig(context.getConfig());
    } catch (ClusterConfigException _) {
      // A router has stored its own file meanwhile.
    }
  }

  private void applySteps(ChangeContext context, MysqlSources sources) {
    PlacementChange placement = new PlacementChange(context, sources.placement());
    placement.requireAllowed();
    ShardRetirement retirement = new ShardRetirement(context);
    int shardCount = sources.shards().size();
    int keptCount = Math.max(shardCount, context.getConfig().getJoinedShardCount());
    if (keptCount < context.getConfig().shardCount()) {
      retirement.removeShards(keptCount, context.getConfig().revision().shards().retirements());
    }
    if (shardCount > context.getConfig().getPlacement().shardCount()) {
      retirement.cancelRetirements();
    }
    storeServersAndAccounts(context, sources);
    ShardAddition addition = new ShardAddition(context);
    if (shardCount > context.getConfig().shardCount()) {
      addition.listServers(sources.shards(), shardHosts, shardPort);
    }
    if (shardCount > context.getConfig().getJoinedShardCount()) {
      addition.joinShards(sources.placement());
    }
    if (!placement.apply(pauses)) {
      System.out.println(
          "Paused: routers refuse the statements whose shards change. Move the rows, directly or through sessions that name a shard, and repeat the command without --pause.");
      return;
    }
    if (shardCount < context.getConfig().shardCount()) {
      retirement.retireShards(shardCount);
    }
    context.awaitRouters();
    System.out.println(
        "The cluster has stored version "
            + context.getConfig().revision().version()
            + " of its configuration.");
  }

  /** These change no statement's shard, so nodes may learn of them at different times. */
  private static void storeServersAndAccounts(ChangeContext context, MysqlSources sources) {
    MysqlSources existing = context.getSources();
    List<MysqlSources.Shard> shards = new ArrayList<>(existing.shards());
    for (int shard = 0; shard < Math.min(shards.size(), sources.shards().size()); shard++) {
      shards.set(shard, sources.shards().get(shard));
    }
    MysqlSources changed = sources.withShards(shards).withPlacement(existing.placement());
    if (!changed.equals(existing)) {
      List<Integer> unreachedShards = context.storeConfig(context.getConfig().withMysql(changed));
      if (!unreachedShards.isEmpty()) {
        System.err.println(
            "warning: the shards "
                + unreachedShards
                + " have no leader in reach; repeat the command when they have");
      }
    }
  }
}
