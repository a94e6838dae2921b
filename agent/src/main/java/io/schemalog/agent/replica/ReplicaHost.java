package io.schemalog.agent.replica;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.member.MemberConfig;
import io.schemalog.replication.member.MemberEnvironment;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SharedLogs;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One server's member of its shard's log. Owned by the event loop after construction. */
public final class ReplicaHost {
  public static final Protocol<Envelope> PROTOCOL =
      new Protocol<>(Service.REPLICATION, Envelope.CODEC);

  /** These servers store no rows, so replaying 16 MiB costs less than encoding a long history. */
  private static final int MYSQL_CHECKPOINT_INTERVAL_BYTES = 128 << 20;

  private static final long MAX_STALL_MILLIS = 5000;

  private final EventLoop loop;
  private final Executor syncExecutor;
  private final Executor backgroundExecutor;
  private final Disk disk;
  private final SharedLogs sharedLogs;
  private final Member member;
  private final PeerConnections connections;
  private final ShardClock clock =
      new ShardClock(
          System::currentTimeMillis,
          () -> Math.floorDiv(System.nanoTime(), 1_000_000),
          this::onClockStep);
  private EventLoop.@Nullable Timer timer;

  /**
   * Opens the files of {@code disk}, which it then owns. Each executor must be a single thread,
   * which several servers may share.
   *
   * @throws IllegalStateException if the files belong to another server or an unknown format
   */
  public ReplicaHost(
      EventLoop loop,
      ClusterConfig cluster,
      NodeName name,
      Disk disk,
      SharedLogs sharedLogs,
      Executor syncExecutor,
      Executor backgroundExecutor) {
    this.loop = loop;
    this.syncExecutor = syncExecutor;
    this.backgroundExecutor = backgroundExecutor;
    MemberConfig config = createMemberConfig(cluster, name);
    this.disk = disk;
    this.sharedLogs = sharedLogs;
    try {
      member = new Member(config, disk, new Environment());
    } catch (RuntimeException e) {
      disk.close();
      throw e;
    }
    connections = new PeerConnections(loop, name, config, member, clock);
  }

  private void onClockStep() {
    loop.execute(connections::onClockStep);
  }

  /** Returns a log's id. The cluster id is random, and each shard's log is created only once. */
  public static long computeLogId(ClusterConfig cluster, int shard) {
    // An added shard must not take the log of a retired one with its number.
    long addedVersion = cluster.revision().shards().getAddedVersion(shard);
    return ((long) cluster.clusterId().hashCode() << Integer.SIZE | shard)
        ^ (addedVersion << Integer.SIZE);
  }

  /** Makes a copy of the shard's files the data directory of server {@code name}. */
  public static void adoptCopy(ClusterConfig cluster, NodeName name, Disk copy) {
    MemberConfig config = createMemberConfig(cluster, name);
    var _ = new MemberFile(copy, config.logId(), config.member(), config.generations());
  }

  public RpcProtocol.Handler<BackupRequest, BackupResponse> createBackupService() {
    return new BackupService(member, connections, loop, backgroundExecutor);
  }

  /** Describes why the log makes no progress although its members answer, as with a hung disk. */
  public Optional<String> findStall() {
    if (member.getCommitStallMillis() > MAX_STALL_MILLIS) {
      return Optional.of(
          "no write has been committed for " + member.getCommitStallMillis() / 1000 + " s");
    }
    return member.getSyncStallMillis() > MAX_STALL_MILLIS
        ? Optional.of(
            "the disk has not finished a sync for " + member.getSyncStallMillis() / 1000 + " s")
        : Optional.empty();
  }

  public ReplicatedLog log() {
    return member;
  }

  /** {@code listener} runs once, when handshakes have shown that both peers list as many shards. */
  public void setAgreementListener(Runnable listener) {
    connections.setAgreementListener(listener);
  }

  /** Restores the checkpoint, connects to the peers and begins to recover. */
  public void start(StateMachine stateMachine) {
    start(stateMachine, loop);
  }

  /**
   * Like {@link #start(StateMachine)}, where the peers accept the connections of {@code connector}.
   */
  public void start(StateMachine stateMachine, Connector connector) {
    member.start(stateMachine);
    connections.start(connector);
  }

  /** Returns whether this replica, as the leader, would lose a follower that the leader has. */
  public boolean isCutOffFromReplica() {
    return connections.isCutOffFromFollower(member.leader());
  }

  /** Returns the handler for one accepted connection of {@link #PROTOCOL}. */
  public ConnectionHandler<Envelope> newConnectionHandler() {
    return connections.createHandler();
  }

  /** Implements {@link Member#stopCleanly}. */
  public void stopCleanly(Runnable listener) {
    member.stopCleanly(listener);
    connections.listDisconnectedPeers().forEach(member::onPeerDisconnected);
  }

  /** Stops. The directory is unlocked once the background thread has finished its current task. */
  public void close() {
    member.close();
    connections.close();
    backgroundExecutor.execute(disk::close);
  }

  private static MemberConfig createMemberConfig(ClusterConfig cluster, NodeName name) {
    int[] generations = new int[MEMBER_COUNT];
    Arrays.setAll(
        generations, peer -> cluster.getNode(NodeName.server(name.shard(), peer)).generation());
    ReplicationSettings settings =
        ReplicationSettings.withTimeouts(
                cluster.settings().get(Settings.ELECTION_TIMEOUT),
                cluster.settings().get(Settings.REPLICATION_HEDGE_DELAY))
            .withLeaseDuration(
                Settings.computeLeaseDuration(cluster.settings().get(Settings.QUERY_TIMEOUT)));
    return new MemberConfig(
        computeLogId(cluster, name.shard()),
        name.member(),
        new Generations(generations[0], generations[1], generations[2]),
        cluster.findMysql() == null
            ? settings
            : settings.withCheckpointInterval(MYSQL_CHECKPOINT_INTERVAL_BYTES));
  }

  private final class Environment implements MemberEnvironment {
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    @Override
    public long monotonicMillis() {
      return Math.floorDiv(loop.nanoTime(), 1_000_000);
    }

    @Override
    public long wallClockMillis() {
      return clock.readMillis();
    }

    @Override
    public boolean isClockUncertain() {
      return clock.isUncertain();
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void setTimer(long delayMillis, Runnable task) {
      if (timer != null) {
        timer.cancel();
      }
      timer = loop.schedule(Duration.ofMillis(delayMillis), task);
    }

    @Override
    public Executor syncExecutor() {
      return syncExecutor;
    }

    @Override
    public Executor fileExecutor() {
      return syncExecutor;
    }

    @Override
    public Executor backgroundExecutor() {
      return backgroundExecutor;
    }

    @Override
    public SharedLogs sharedLogs() {
      return sharedLogs;
    }

    @Override
    public void send(int peer, Envelope envelope) {
      if (!FaultHooks.INSTANCE.dropsOutgoingReplication()) {
        connections.send(peer, envelope);
      }
    }
  }
}
