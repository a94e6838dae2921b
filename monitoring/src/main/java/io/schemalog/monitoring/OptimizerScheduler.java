package io.schemalog.monitoring;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.schemalog.protocol.rpc.Futures;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the optimizing compiler only the cores that queries leave idle, since in a new process it
 * needs more CPU than they do. A machine's processes need no coordination: each starts optimizing
 * at a random time, sooner on an idler machine, and all stop when it is busy. See
 * journal/cold-start.md.
 */
public final class OptimizerScheduler {
  private static final Path PROC_DIRECTORY = Path.of("/proc");
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A process without load only checks its own CPU time, this often. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

  /** The cores that a process uses, below which it has no load. */
  private static final double IDLE_CORE_COUNT = 0.02;

  private static final double MIN_IDLE_SHARE = 0.2;
  private static final int RAMP_INTERVAL_COUNT = 180;

  /**
   * This many schema changes in an interval close the gate. A migration's step would otherwise cost
   * a server as much compile time as it lasts; see journal/whole-schema-migration.md.
   */
  private static final int MIGRATION_CHANGE_COUNT = 16;

  private static final Duration FAILOVER_PAUSE = Duration.ofSeconds(5);

  private static volatile long pauseEndNanos = System.nanoTime();
  private static final AtomicInteger SCHEMA_CHANGE_COUNT = new AtomicInteger();
  private static volatile @Nullable OptimizerGate processGate;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final OptimizerGate gate;

  private final boolean isEager;

  private OptimizerScheduler(OptimizerGate gate, boolean isEager) {
    this.gate = gate;
    this.isEager = isEager;
  }

  /** Called once, by a process that answers queries. */
  public static void start() {
    JvmFlags.runIfSupported(() -> start(PROC_DIRECTORY, /* isEager= */ false));
  }

  /**
   * Like {@link #start()}, but optimizes on a busy machine too, and pauses only for a migration. In
   * one of a few large processes, unoptimized code is what keeps the machine busy.
   */
  public static void startEagerly() {
    JvmFlags.runIfSupported(() -> start(PROC_DIRECTORY, /* isEager= */ true));
  }

  /** Throws, and leaves the gate open, if {@code procDirectory} hides the cores' times. */
  static void start(Path procDirectory, boolean isEager) {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    // Without C1, a closed gate would leave all code to the interpreter.
    if (jvm.getVMOption("TieredCompilation").getValue().equals("false")
        || jvm.getVMOption("CompilationMode").getValue().startsWith("high-only")) {
      return;
    }
    var _ = CpuTicks.read(procDirectory, CpuTicks.readAllowedCores(PROC_DIRECTORY));
    OptimizerGate gate = new OptimizerGate();
    gate.setOpen(isEager);
    processGate = gate;
    Thread.ofPlatform()
        .name("optimizer")
        .daemon()
        .start(() -> new OptimizerScheduler(gate, isEager).run());
  }

  /** Counts changes that a server applies or a router checks; the gate closes at once for many. */
  public static void recordSchemaChanges(int count) {
    OptimizerGate gate = processGate;
    if (gate != null && SCHEMA_CHANGE_COUNT.addAndGet(count) >= MIGRATION_CHANGE_COUNT) {
      gate.setOpen(false);
    }
  }

  /**
   * Closes the gate for a few seconds. Every server that takes over a lost machine's work runs new
   * code at the same moment; see journal/failover-stalls.md.
   */
  public static void pauseForFailover() {
    OptimizerGate gate = processGate;
    if (gate != null) {
      pauseEndNanos = System.nanoTime() + FAILOVER_PAUSE.toNanos();
      gate.setOpen(false);
    }
  }

  /**
   * Returns whether to optimize in the next interval. A machine that stays busy needs optimized
   * code most, so a process then optimizes in proportion to its share of the cores. One of many
   * small processes does so only gradually, since the machine may be busy only while all are cold.
   *
   * @param random uniform in [0, 1)
   */
  static boolean shouldOpen(
      boolean isOpen, double idleShare, double ownShare, int loadedIntervalCount, double random) {
    double weight = Math.min(1, 2 * ownShare + (double) loadedIntervalCount / RAMP_INTERVAL_COUNT);
    return (isOpen && idleShare >= MIN_IDLE_SHARE)
        || random < Math.max(weight * ownShare, idleShare * idleShare / 2);
  }

  private void run() {
    while (true) {
      if (measureUsedCores(IDLE_INTERVAL) > IDLE_CORE_COUNT) {
        try {
          scheduleWhileLoaded(CpuTicks.readAllowedCores(PROC_DIRECTORY));
        } catch (UncheckedIOException _) {
          // For example, the process has no free file descriptor.
        }
        gate.setOpen(isEager);
      }
    }
  }

  private void scheduleWhileLoaded(IntPredicate allowedCores) {
    CpuTicks previous = CpuTicks.read(PROC_DIRECTORY, allowedCores);
    boolean isOpen = false;
    int intervalCount = 0;
    for (double usedCores; (usedCores = measureUsedCores(INTERVAL)) > IDLE_CORE_COUNT; ) {
      CpuTicks current = CpuTicks.read(PROC_DIRECTORY, allowedCores);
      CpuTicks elapsed = current.minus(previous);
      previous = current;
      isOpen =
          SCHEMA_CHANGE_COUNT.getAndSet(0) < MIGRATION_CHANGE_COUNT
              && System.nanoTime() - pauseEndNanos >= 0
              && (isEager
                  || shouldOpen(
                      isOpen,
                      (double) elapsed.idle() / Math.max(1, elapsed.total()),
                      usedCores / system.getAvailableProcessors(),
                      intervalCount,
                      ThreadLocalRandom.current().nextDouble()));
      gate.setOpen(isOpen);
      intervalCount++;
    }
  }

  /** Sleeps for {@code interval}, and returns how many cores the process used meanwhile. */
  private double measureUsedCores(Duration interval) {
    long startNanos = system.getProcessCpuTime();
    Futures.sleep(interval);
    return (double) (system.getProcessCpuTime() - startNanos) / interval.toNanos();
  }
}
