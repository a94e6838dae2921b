package io.schemalog.acceptance;

import com.sun.management.OperatingSystemMXBean;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.SharedLogs;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;

/**
 * Measures the CPU time of a replicated, synced write in three processes, with a state machine that
 * does nothing. Arguments: the number of writes; either a Poisson rate per second or, if negative,
 * the number of writes to keep in flight; and the hedge delay.
 */
public final class ReplicationBenchmark implements StateMachine {
  private static final int WARM_UP_WRITE_COUNT = 20_000;
  private static final int WARM_UP_RATE = 800;
  private static final byte[] PAYLOAD = new byte[200];

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final long[] latenciesNanos;
  private final int rate;
  private final ArrayDeque<Long> proposalNanos = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom();
  private final CountDownLatch finished = new CountDownLatch(1);
  private int proposedCount;
  private int measuredCount = -WARM_UP_WRITE_COUNT;
  private long startCpuNanos;
  private long startNanos;
  private long startCompilationMillis;

  private ReplicationBenchmark(EventLoop loop, ReplicatedLog log, int writeCount, int rate) {
    this.loop = loop;
    this.log = log;
    this.latenciesNanos = new long[writeCount];
    this.rate = rate;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 3) {
      runShard(arguments[0], arguments[1], arguments[2]);
      return;
    }
    ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[2]));
    NodeName name = NodeName.parse(arguments[3]);
    NettyEventLoop loop = NettyEventLoop.start(directory, Credential.NODE, name.toString());
    ReplicaHost host =
        new ReplicaHost(
            loop,
            directory.config(),
            name,
            new LocalDisk(directory.getDataDirectory(name)),
            SharedLogs.NONE,
            Executors.newSingleThreadExecutor(),
            Executors.newSingleThreadExecutor());
    ReplicationBenchmark benchmark =
        new ReplicationBenchmark(
            loop, host.log(), Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    loop.execute(() -> host.start(benchmark));
    loop.listen(name, new ServiceRegistry().add(ReplicaHost.PROTOCOL, host::newConnectionHandler));
    benchmark.finished.await();
    // Lets the followers learn the last commit index.
    Thread.sleep(Duration.ofSeconds(1));
    System.exit(0);
  }

  private static void runShard(String writeCount, String rate, String hedgeDelay) throws Exception {
    Path path = Files.createTempDirectory("schemalog-benchmark");
    ClusterInitializer.create(
        path,
        FreePorts.createLayout(
            1, 1, Settings.DEFAULTS.with("replication_hedge_delay", hedgeDelay)));
    List<Process> processes = new ArrayList<>();
    try {
      for (NodeName name : NodeName.serversOf(0)) {
        processes.add(
            new ProcessBuilder(
                    JavaCommand.create(
                        List.of("-Xmn8m", "-Dio.netty.leakDetection.level=disabled"),
                        ReplicationBenchmark.class.getName(),
                        writeCount,
                        rate,
                        path.toString(),
                        name.toString()))
                .inheritIO()
                .start());
      }
      for (Process process : processes) {
        process.waitFor(Duration.ofMinutes(10));
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
      FileTrees.delete(path);
    }
  }

  @Override
  public boolean apply(LogEntry entry) {
    if (entry.payload().length == 0) {
      return true;
    }
    Long proposedNanos = proposalNanos.poll();
    if (proposedNanos != null && measuredCount >= 0) {
      latenciesNanos[measuredCount] = System.nanoTime() - proposedNanos;
    }
    if (++measuredCount == 0) {
      startCpuNanos = getCpuNanos();
      startNanos = System.nanoTime();
      startCompilationMillis = getCompilationMillis();
    } else if (measuredCount == latenciesNanos.length) {
      printResult();
    }
    return true;
  }

  @Override
  public void onBatchApplied() {
    while (log.canPropose() && proposalNanos.size() < -rate && hasWritesLeft()) {
      propose();
    }
  }

  @Override
  public void onRoleChanged(Role role, long term, int leader) {
    if (role == Role.PRIMARY && rate > 0) {
      proposePaced(System.nanoTime());
    }
    onBatchApplied();
  }

  @Override
  public Snapshot takeSnapshot() {
    return _ -> {};
  }

  @Override
  public Runnable readCheckpoint(long index, long term, InputStream input) {
    throw new IllegalStateException("the benchmark neither restarts nor prunes");
  }

  @Override
  public void onFailure(Exception cause) {
    System.err.println("failed: " + cause);
    finished.countDown();
  }

  private void proposePaced(long dueNanos) {
    if (hasWritesLeft()) {
      propose();
      long nextNanos =
          dueNanos
              + (long) (random.nextExponential() * 1e9 / (measuredCount < 0 ? WARM_UP_RATE : rate));
      loop.schedule(
          Duration.ofNanos(Math.max(0, nextNanos - System.nanoTime())),
          () -> proposePaced(nextNanos));
    }
  }

  private boolean hasWritesLeft() {
    return proposedCount < WARM_UP_WRITE_COUNT + latenciesNanos.length;
  }

  private void propose() {
    proposedCount++;
    proposalNanos.add(System.nanoTime());
    log.propose(PAYLOAD);
  }

  private void printResult() {
    int count = latenciesNanos.length;
    double cpuMicros = (getCpuNanos() - startCpuNanos) / 1e3 / count;
    double achievedRate = count * 1e9 / (System.nanoTime() - startNanos);
    Arrays.sort(latenciesNanos);
    System.out.print(
        String.format(
            Locale.ROOT,
            "%s: %.1f us CPU per write (JIT %.1f), %.0f writes/s%s%n",
            log.role(),
            cpuMicros,
            (getCompilationMillis() - startCompilationMillis) * 1e3 / count,
            achievedRate,
            log.role() == Role.PRIMARY
                ? ", commit p50 "
                    + latenciesNanos[count / 2] / 1000
                    + " us, p90 "
                    + latenciesNanos[count - count / 10 - 1] / 1000
                    + " us, p99 "
                    + latenciesNanos[count - count / 100 - 1] / 1000
                    + " us"
                : ""));
    finished.countDown();
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
