package io.schemalog.mysqlquery.topology;

import io.schemalog.mysqlquery.topology.ShardMonitor.Listener;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one shard that wait for its replicas, and the polls that they share. See
 * journal/confirmations.md. Owned by the event loop.
 */
final class Confirmations {
  /** A poll that is older no longer spares a further replica its own. */
  private static final Duration HEDGE_DELAY = Duration.ofNanos(400_000);

  /** The longest time without a poll, if no new statement causes one. */
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(20);

  /** Only a poll with a higher {@code number} counts. */
  private record PrimaryCheck(
      String uuid, long number, boolean pollsAllServers, long startNanos, Listener listener) {}

  private record SaveCheck(String uuid, long sequence, long startNanos, Listener listener) {}

  private final EventLoop loop;
  private final Duration timeout;
  private final Deque<PrimaryCheck> primaryChecks = new ArrayDeque<>();
  private final List<SaveCheck> saveChecks = new ArrayList<>();
  private final Runnable pollTask = this::runScheduledPolls;

  /** In the order in which they are asked. */
  private final List<ServerProbe> probes = new ArrayList<>();

  private @Nullable ServerReport primary;
  private int requiredCount;
  private long eventCount;
  private long newestSaveNumber;
  private boolean isPollScheduled;
  private boolean isHedgeScheduled;
  private boolean isRepetitionScheduled;

  Confirmations(EventLoop loop, Duration timeout) {
    this.loop = loop;
    this.timeout = timeout;
  }

  /** Returns a number above those of all earlier polls and checks. */
  long createNumber() {
    return ++eventCount;
  }

  void setProbes(List<ServerProbe> newProbes) {
    probes.clear();
    probes.addAll(newProbes);
  }

  void setRequiredCount(int count) {
    requiredCount = count;
  }

  /**
   * {@code pollsAllServers} is for a quorum behind relays, and for a primary that replicates too,
   * whose role can end without a stopped receiver.
   */
  void confirmPrimary(String uuid, boolean pollsAllServers, Listener listener) {
    primaryChecks.add(
        new PrimaryCheck(uuid, createNumber(), pollsAllServers, loop.nanoTime(), listener));
    schedulePolls();
  }

  void confirmSaved(String uuid, long sequence, Listener listener) {
    if (hasQuorum(probe -> probe.hasSaved(uuid, sequence))) {
      // No poll would follow, as after a routine that has written nothing.
      loop.execute(() -> listener.onConfirmation(true));
      return;
    }
    newestSaveNumber = createNumber();
    saveChecks.add(new SaveCheck(uuid, sequence, loop.nanoTime(), listener));
    schedulePolls();
  }

  /** Ends the checks that the reports decide or that are overdue, and polls for the others. */
  void settleChecks(@Nullable ServerReport currentPrimary) {
    primary = currentPrimary;
    while (!primaryChecks.isEmpty()) {
      PrimaryCheck check = primaryChecks.element();
      boolean isConfirmed =
          check.pollsAllServers
              ? isConfirmedByAllServers(check)
              : hasQuorum(probe ->
                  probe.getReportNumber() > check.number && probe.receivesFrom(check.uuid));
      if (!isConfirmed && awaitsReport(check) && !isOverdue(check.startNanos)) {
        break;
      }
      primaryChecks.remove().listener.onConfirmation(isConfirmed);
    }
    for (int index = 0; index < saveChecks.size(); ) {
      SaveCheck check = saveChecks.get(index);
      boolean isSaved = hasQuorum(probe -> probe.hasSaved(check.uuid, check.sequence));
      if (isSaved || isLostInFailover(check) || isOverdue(check.startNanos)) {
        saveChecks.remove(index).listener.onConfirmation(isSaved);
      } else {
        index++;
      }
    }
    if (!primaryChecks.isEmpty() || !saveChecks.isEmpty()) {
      schedulePolls();
    }
  }

  /** Asks {@code probe} first from now on, if it is the first to confirm the oldest check. */
  void recordAnswer(ServerProbe probe) {
    if (!primaryChecks.isEmpty()
        && probe.getReportNumber() > primaryChecks.element().number
        && probe.receivesFrom(primaryChecks.element().uuid)
        && !probes.getFirst().equals(probe)
        && probes.remove(probe)) {
      probes.addFirst(probe);
    }
  }

  private boolean isConfirmedByAllServers(PrimaryCheck check) {
    ReplicationGraph graph =
        ServerProbe.createGraph(
            probes, probe -> probe.getVariablesNumber() > check.number ? probe.findReport() : null);
    return graph.findReplicas(check.uuid).size() >= requiredCount
        && graph.nodes().stream()
            .anyMatch(node -> node.uuid().equals(check.uuid) && node.isWritable());
  }

  /** Two addresses of one server count once. */
  private boolean hasQuorum(Predicate<ServerProbe> condition) {
    List<String> uuids = new ArrayList<>(requiredCount);
    for (int index = 0; index < probes.size() && uuids.size() < requiredCount; index++) {
      ServerReport report = probes.get(index).findReport();
      if (report != null
          && probes.get(index).isListed()
          && condition.test(probes.get(index))
          && !uuids.contains(report.getUuid())) {
        uuids.add(report.getUuid());
      }
    }
    return uuids.size() >= requiredCount;
  }

  private boolean awaitsReport(PrimaryCheck check) {
    for (ServerProbe probe : probes) {
      if (check.pollsAllServers
          ? probe.findFreshReport() != null && probe.getVariablesNumber() < check.number
          : isListedReplica(probe, check.uuid) && probe.getReportNumber() < check.number) {
        return true;
      }
    }
    return false;
  }

  private boolean isLostInFailover(SaveCheck check) {
    return primary != null
        && !primary.getUuid().equals(check.uuid)
        && !primary.hasSaved(check.uuid, check.sequence);
  }

  private boolean isOverdue(long startNanos) {
    return loop.nanoTime() - startNanos > timeout.toNanos();
  }

  private static boolean isListedReplica(ServerProbe probe, String uuid) {
    ServerReport report = probe.findFreshReport();
    return report != null && probe.isListed() && !report.getUuid().equals(uuid);
  }

  /** All statements that are ready now are sent first, and then share one poll. */
  private void schedulePolls() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.execute(pollTask);
    }
  }

  private void runScheduledPolls() {
    isPollScheduled = false;
    if (!primaryChecks.isEmpty()) {
      pollReceivers(primaryChecks.getLast());
    }
    if (!saveChecks.isEmpty()) {
      pollSavers(newestSaveNumber);
    }
  }

  private void pollReceivers(PrimaryCheck newest) {
    int promisingCount = 0;
    for (int index = 0; index < probes.size() && promisingCount < requiredCount; index++) {
      ServerProbe probe = probes.get(index);
      if (newest.pollsAllServers || primaryChecks.element().pollsAllServers) {
        if (probe.findFreshReport() != null && probe.getVariablesNumber() < newest.number) {
          probe.refresh();
        }
      } else if (isListedReplica(probe, newest.uuid)) {
        if (probe.getReportNumber() < newest.number) {
          probe.startPoll();
        }
        promisingCount +=
            probe.receivesFrom(newest.uuid) && !probe.isSilentFor(HEDGE_DELAY) ? 1 : 0;
      }
    }
    if (!awaitsReport(primaryChecks.element())) {
      settleChecks(primary);
    } else if (!isHedgeScheduled) {
      isHedgeScheduled = true;
      loop.schedule(
          MAX_POLL_DELAY,
          () -> {
            isHedgeScheduled = false;
            runScheduledPolls();
          });
    }
  }

  /** MySQL can wait for a transaction's execution, but its arrival has to be polled for. */
  private void pollSavers(long minReportNumber) {
    boolean needsRepetition = false;
    for (ServerProbe probe : probes) {
      ServerReport report = probe.findFreshReport();
      SaveCheck check = report == null ? null : findOldestUnsaved(probe, report);
      if (report == null || check == null || !probe.isListed()) {
        continue;
      }
      if (!report.keepsRelayLog()) {
        probe.awaitExecution(check.uuid + ":" + check.sequence);
      } else if (probe.getReportNumber() < minReportNumber) {
        probe.startPoll();
      } else {
        needsRepetition = true;
      }
    }
    if (needsRepetition && !isRepetitionScheduled) {
      // The longer the replicas take, the less often they are asked.
      isRepetitionScheduled = true;
      long delayNanos = (loop.nanoTime() - saveChecks.getLast().startNanos) / 4;
      loop.schedule(
          Duration.ofNanos(Math.min(delayNanos, MAX_POLL_DELAY.toNanos())),
          () -> {
            isRepetitionScheduled = false;
            pollSavers(Long.MAX_VALUE);
          });
    }
  }

  private @Nullable SaveCheck findOldestUnsaved(ServerProbe probe, ServerReport report) {
    for (SaveCheck check : saveChecks) {
      if (report.appliesEverything()
          && !report.getUuid().equals(check.uuid)
          && !probe.hasSaved(check.uuid, check.sequence)) {
        return check;
      }
    }
    return null;
  }
}
