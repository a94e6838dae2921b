package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits the reads that need more than one step. Scans that all share the processor all finish
 * late, so those of one table and of similar cost run one after another, and are refused when they
 * have waited too long. Other tables and other costs have queues of their own. See
 * journal/server-admission.md. Owned by the event loop.
 */
final class ScanQueue {
  static final int MAX_WAITING_SCANS = 1024;

  /** This many waiting scans of a table are a burst, which only the deadline limits. */
  static final int MAX_BURST_SIZE = 16;

  /** With more, a scan should end within this time, or within four times its cost. */
  private static final long TARGET_LATENCY_NANOS = 850_000_000;

  /** The cheapest class has the costs below this, and each further class twice the last's. */
  private static final long FIRST_CLASS_NANOS = 1 << 20;

  /** With more, a scan would take over four times its cost: two for the wait and two for itself. */
  private static final int MAX_RUNNING_TABLES = 2;

  /** A pause or one unusual argument raises the estimate of a plan's cost by at most this. */
  private static final int MAX_ESTIMATE_GROWTH = 4;

  private static final int ESTIMATE_SLOT_COUNT = 512;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final Map<Integer, CostClass> classes = new HashMap<>();

  /** The latest cost of each plan, direct-mapped by a hash of the plan and its table. */
  private final long[] estimateNanos = new long[ESTIMATE_SLOT_COUNT];

  private final int[] estimateHashes = new int[ESTIMATE_SLOT_COUNT];

  /** {@code timeoutNanos} is the time after which a statement fails even if it is running. */
  ScanQueue(EventLoop loop, long timeoutNanos) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
  }

  private static int computeCostClass(long costNanos) {
    return Long.SIZE - Long.numberOfLeadingZeros(costNanos / FIRST_CLASS_NANOS);
  }

  /** One execution that runs in slices. */
  final class Scan {
    private final String table;
    private final int planHash;
    private final long deadlineNanos;
    private final Runnable onAdmitted;
    private final Runnable onRefused;
    private long spentNanos;
    private long waitedNanos;
    private long waitStartNanos;

    /** Whether it has ever waited among more than a burst of scans. */
    private boolean isInOverload;

    /** The class in which it runs or waits. */
    private @Nullable CostClass costClass;

    /** Null unless it waits. */
    private EventLoop.@Nullable Timer timer;

    Scan(String table, byte[] plan, long deadlineNanos, Runnable onAdmitted, Runnable onRefused) {
      this.table = table;
      this.planHash = 31 * table.hashCode() + Arrays.hashCode(plan);
      this.deadlineNanos = deadlineNanos;
      this.onAdmitted = onAdmitted;
      this.onRefused = onRefused;
    }

    /** Returns the plan's usual cost, or what this execution has spent if that is more. */
    long estimateCostNanos() {
      int slot = Math.floorMod(planHash, ESTIMATE_SLOT_COUNT);
      return Math.max(spentNanos, estimateHashes[slot] == planHash ? estimateNanos[slot] : 0);
    }

    void addCost(long nanos) {
      spentNanos += nanos;
    }

    /**
     * Corrects its plan's estimate by what this finished execution has spent, unless that is close:
     * a plan that alternates between two classes would run twice at once, and differently on each
     * shard.
     */
    void recordCost() {
      int slot = Math.floorMod(planHash, ESTIMATE_SLOT_COUNT);
      long previousNanos = estimateNanos[slot];
      if (estimateHashes[slot] != planHash) {
        estimateHashes[slot] = planHash;
        estimateNanos[slot] = spentNanos;
      } else if (3 * Math.min(spentNanos, previousNanos)
          < 2 * Math.max(spentNanos, previousNanos)) {
        estimateNanos[slot] =
            Math.min(
                spentNanos, MAX_ESTIMATE_GROWTH * Math.max(FIRST_CLASS_NANOS / 2, previousNanos));
      }
    }

    /** Returns whether a step may run now. If not, one of the two callbacks runs, now or later. */
    boolean tryAdmit() {
      // A lookup needs only its first step. One class of slack keeps a scan from being queued
      // again just before its end.
      if (spentNanos == 0
          || (costClass != null && computeCostClass(spentNanos) <= costClass.number + 1)) {
        return true;
      }
      leave();
      long costNanos = estimateCostNanos();
      CostClass target = classes.computeIfAbsent(computeCostClass(costNanos), CostClass::new);
      if (target.hasRoomFor(table)) {
        costClass = target;
        target.runningTables.add(table);
        return true;
      }
      waitStartNanos = loop.nanoTime();
      long targetWaitNanos =
          Math.max(TARGET_LATENCY_NANOS - 2 * costNanos, 3 * costNanos / 2) - waitedNanos;
      if (getRemainingWaitNanos() > 0 && target.tryAddWaiter(this)) {
        costClass = target;
        scheduleTimeout(Math.max(0, targetWaitNanos));
      } else {
        onRefused.run();
      }
      return false;
    }

    /** Returns the longest further wait after which the scan can still meet its deadline. */
    private long getRemainingWaitNanos() {
      return deadlineNanos - loop.nanoTime() - estimateCostNanos();
    }

    private void scheduleTimeout(long waitNanos) {
      timer =
          loop.schedule(
              Duration.ofNanos(Math.min(waitNanos, getRemainingWaitNanos())),
              () -> {
                if (!isInOverload && getRemainingWaitNanos() > 0) {
                  scheduleTimeout(TARGET_LATENCY_NANOS / 8);
                } else {
                  refuseIfWaiting();
                }
              });
    }

    void refuseIfWaiting() {
      if (timer != null) {
        leave();
        onRefused.run();
      }
    }

    /** Stops running or waiting, until the next {@link #tryAdmit}. */
    void leave() {
      CostClass previous = costClass;
      costClass = null;
      if (previous != null && timer != null) {
        stopWaiting(previous);
      } else if (previous != null) {
        previous.runningTables.remove(table);
        previous.admitWaiter();
      }
    }

    private void stopWaiting(CostClass current) {
      requireNonNull(timer).cancel();
      timer = null;
      waitedNanos += loop.nanoTime() - waitStartNanos;
      current.waiters.computeIfPresent(
          table, (_, scans) -> scans.remove(this) && scans.isEmpty() ? null : scans);
    }
  }

  /** The scans whose estimated costs are within a factor of two. */
  private final class CostClass {
    private final int number;
    private final List<String> runningTables = new ArrayList<>();

    /** The table that was served last is last. */
    private final LinkedHashMap<String, LinkedHashSet<Scan>> waiters = new LinkedHashMap<>();

    CostClass(int number) {
      this.number = number;
    }

    boolean hasRoomFor(String table) {
      long maxCostNanos = FIRST_CLASS_NANOS << number;
      return runningTables.size() < Math.clamp(timeoutNanos / maxCostNanos, 1, MAX_RUNNING_TABLES)
          && !runningTables.contains(table);
    }

    boolean tryAddWaiter(Scan scan) {
      LinkedHashSet<Scan> scans = waiters.computeIfAbsent(scan.table, _ -> new LinkedHashSet<>());
      if (scans.size() == MAX_BURST_SIZE) {
        scans.forEach(waiter -> waiter.isInOverload = true);
      }
      scan.isInOverload |= scans.size() >= MAX_BURST_SIZE;
      return scans.size() < MAX_WAITING_SCANS && scans.add(scan);
    }

    void admitWaiter() {
      String table = waiters.keySet().stream().filter(this::hasRoomFor).findFirst().orElse(null);
      if (table != null) {
        LinkedHashSet<Scan> scans = requireNonNull(waiters.get(table));
        waiters.putLast(table, scans);
        admit(scans.getFirst());
      }
    }

    void admit(Scan waiter) {
      waiter.stopWaiting(this);
      runningTables.add(waiter.table);
      waiter.onAdmitted.run();
    }
  }
}
