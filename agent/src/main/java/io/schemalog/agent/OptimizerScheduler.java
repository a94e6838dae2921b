package io.schemalog.agent;

import com.sun.management.OperatingSystemMXBean;
import io.schemalog.protocol.rpc.Futures;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives the optimizing compiler only the cores that queries leave idle, since in a new server it
 * needs more CPU than they do. A machine's servers need no coordination: each starts optimizing at
 * a random time, sooner on an idler machine, and all stop when it is busy. See
 * journal/cold-start.md.
 */
public final class OptimizerScheduler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** CPU time in an interval, below which a process has no load. */
  private static final long IDLE_PROCESS_NANOS = INTERVAL.toNanos() / 50;

  /** The first intervals of a load do not yet show how busy it makes the machine. */
  private static final int MIN_LOADED_INTERVAL_COUNT = 3;

  private static final double MIN_IDLE_SHARE = 0.2;

  /** A machine that stays busy needs optimized code most, so it still gets some. */
  private static final double MIN_OPEN_PROBABILITY = 0.02;

  private int loadedIntervalCount;
  private boolean isOpen;

  /** Called once, by a process that answers queries. */
  public static void start() {
    OptimizerGate gate = new OptimizerGate();
    gate.setOpen(false);
    Thread.ofPlatform()
        .name("optimizer")
        .daemon()
        .start(() -> {
          OptimizerScheduler scheduler = new OptimizerScheduler();
          OperatingSystemMXBean system =
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
          IdleCores cores = new IdleCores();
          while (true) {
            long startNanos = system.getProcessCpuTime();
            Futures.sleep(INTERVAL);
            boolean hasLoad = system.getProcessCpuTime() - startNanos > IDLE_PROCESS_NANOS;
            gate.setOpen(
                scheduler.update(
                    hasLoad, cores.measureIdleShare(), ThreadLocalRandom.current().nextDouble()));
          }
        });
  }

  /** Returns whether to optimize in the next interval. {@code random} is uniform in [0, 1). */
  boolean update(boolean hasLoad, double idleShare, double random) {
    loadedIntervalCount = hasLoad ? loadedIntervalCount + 1 : 0;
    isOpen =
        loadedIntervalCount >= MIN_LOADED_INTERVAL_COUNT
            && ((isOpen && idleShare >= MIN_IDLE_SHARE)
                || random < Math.max(MIN_OPEN_PROBABILITY, idleShare * idleShare / 2));
    return isOpen;
  }
}
