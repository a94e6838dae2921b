package io.schemalog.monitoring;

import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a process's busy event loops poll at intervals while their machine is short of CPU time.
 * That saves up to a third of their time, and adds about 2.5 intervals to a read. With idle cores
 * it would only add latency. Thread-safe. See journal/polling-under-load.md.
 */
public final class PollScheduler {
  static final Duration MAX_INTERVAL = Duration.ofNanos(700_000);

  /** A shorter sleep is mostly the kernel's timer slack. */
  private static final Duration MIN_INTERVAL = Duration.ofNanos(100_000);

  // The interval grows from 0 to its maximum between each pair of busy shares.
  private static final double MIN_MACHINE_SHARE = 0.5;
  private static final double FULL_MACHINE_SHARE = 0.75;
  private static final double MIN_LOOP_SHARE = 0.35;
  private static final double FULL_LOOP_SHARE = 0.6;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  /** A longer interval lowers the load that set it, so following each sample would oscillate. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private static final Path PROC_DIRECTORY = Path.of("/proc");
  private static final PollScheduler INSTANCE = new PollScheduler();

  private static final class LoopState {
    final long threadId = Thread.currentThread().threadId();
    long cpuNanos;
    double busyShare;
    double intervalNanos;
  }

  private final Map<IoThread, LoopState> loops = new ConcurrentHashMap<>();
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private IntPredicate allowedCores = _ -> true;
  private @Nullable CpuTicks previousTicks;
  private volatile long longestIntervalNanos;

  private PollScheduler() {}

  /** Adds the thread of {@code loop}, unless {@code router_poll_batching} is {@code never}. */
  public static void addLoop(NettyEventLoop loop) {
    Settings settings = loop.getDirectory().config().settings();
    if (settings.get(Settings.ROUTER_POLL_BATCHING) == Settings.PollBatchingMode.AUTO) {
      addThread(loop.getThread());
    }
  }

  public static void addThread(IoThread thread) {
    thread.getNettyLoop().execute(() -> INSTANCE.loops.putIfAbsent(thread, new LoopState()));
    thread.getNettyLoop().terminationFuture().addListener(_ -> INSTANCE.loops.remove(thread));
    if (!INSTANCE.isStarted.getAndSet(true)) {
      Thread.ofPlatform().name("poll-scheduler").daemon().start(INSTANCE::run);
    }
  }

  /** Returns the longest interval of this process's loops, which is 0 while cores are idle. */
  public static long getLongestIntervalNanos() {
    return INSTANCE.longestIntervalNanos;
  }

  /** Returns the interval for the busy shares of a loop's time and of its process's cores. */
  static double computeIntervalNanos(double loopShare, double machineShare) {
    double weight =
        Math.min(
            (loopShare - MIN_LOOP_SHARE) / (FULL_LOOP_SHARE - MIN_LOOP_SHARE),
            (machineShare - MIN_MACHINE_SHARE) / (FULL_MACHINE_SHARE - MIN_MACHINE_SHARE));
    return Math.clamp(weight, 0, 1) * MAX_INTERVAL.toNanos();
  }

  private void run() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long previousNanos = System.nanoTime();
    while (true) {
      Futures.sleep(SAMPLE_INTERVAL);
      long elapsedNanos = System.nanoTime() - previousNanos;
      previousNanos += elapsedNanos;
      boolean hasBusyLoop = false;
      for (LoopState loop : loops.values()) {
        long cpuNanos = threads.getThreadCpuTime(loop.threadId);
        loop.busyShare = (double) (cpuNanos - loop.cpuNanos) / elapsedNanos;
        loop.cpuNanos = cpuNanos;
        hasBusyLoop |= loop.busyShare > MIN_LOOP_SHARE;
      }
      if (!hasBusyLoop) {
        previousTicks = null;
      }
      updateIntervals(hasBusyLoop ? measureMachineShare() : 0);
    }
  }

  private void updateIntervals(double machineShare) {
    long longestNanos = 0;
    for (Map.Entry<IoThread, LoopState> entry : loops.entrySet()) {
      LoopState loop = entry.getValue();
      loop.intervalNanos +=
          SAMPLE_WEIGHT * (computeIntervalNanos(loop.busyShare, machineShare) - loop.intervalNanos);
      long nanos = loop.intervalNanos < MIN_INTERVAL.toNanos() ? 0 : (long) loop.intervalNanos;
      entry.getKey().setLoadIntervalNanos(nanos);
      longestNanos = Math.max(longestNanos, nanos);
    }
    longestIntervalNanos = longestNanos;
  }

  /** Returns the busy share of this process's cores since the previous sample, or 0 if unknown. */
  private double measureMachineShare() {
    CpuTicks previous = previousTicks;
    try {
      if (previous == null) {
        allowedCores = CpuTicks.readAllowedCores(PROC_DIRECTORY);
      }
      previousTicks = CpuTicks.read(PROC_DIRECTORY, allowedCores);
    } catch (UncheckedIOException _) {
      // The system is not Linux, or the process has no free file descriptor.
      return 0;
    }
    CpuTicks elapsed = previous == null ? null : previousTicks.minus(previous);
    return elapsed == null || elapsed.total() <= 0
        ? 0
        : 1 - (double) elapsed.idle() / elapsed.total();
  }
}
