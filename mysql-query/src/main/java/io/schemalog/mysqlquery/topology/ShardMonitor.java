package io.schemalog.mysqlquery.topology;

import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Observes the MySQL servers of one shard. The observations only choose a server; what makes its
 * answer valid is a confirmation by the replicas. Owned by the event loop.
 */
public final class ShardMonitor {
  /** A server whose poll is older gets no new statement. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(2);

  private static final int PROGRESS_SAMPLE_COUNT = 20;
  private static final long MAX_POLL_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** A server that may run a statement. */
  public record Server(Address address, String uuid) {}

  /**
   * A condition that enough replicas must report.
   *
   * @param number only a poll with a higher one counts
   * @param isHopeless whether the reports so far end the wait
   */
  private record Confirmation(
      Predicate<ServerReport> condition,
      Predicate<Confirmation> isHopeless,
      long number,
      long startNanos,
      Listener listener) {}

  /** Receives the outcome of a confirmation, in a later task. */
  public interface Listener {
    void onConfirmation(boolean isConfirmed);
  }

  /** What the primary had executed at {@code nanos}. */
  private record Progress(long nanos, Map<String, Long> lastTransactions) {}

  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Duration timeout;
  private final BiConsumer<Address, IOException> onServerSilent;
  private final Duration maxReplicaLag;

  /** Within the last {@code maxReplicaLag}, oldest first. */
  private final Deque<Progress> primaryProgress = new ArrayDeque<>();

  private List<Server> replicas = List.of();
  private List<ServerProbe> probes = List.of();
  private List<Confirmation> confirmations = new ArrayList<>();
  private int confirmationCount;
  private long eventCount;
  private boolean isPollScheduled;
  private int replicaRotation;
  private @Nullable Server primary;

  /** {@code onServerSilent} is called when a server has not answered for {@code timeout}. */
  public ShardMonitor(
      EventLoop loop,
      MysqlDialer dialer,
      Duration timeout,
      Duration maxReplicaLag,
      BiConsumer<Address, IOException> onServerSilent) {
    this.loop = loop;
    this.dialer = dialer;
    this.timeout = timeout;
    this.maxReplicaLag = maxReplicaLag;
    this.onServerSilent = onServerSilent;
  }

  /** Polls {@code servers}, and ends overdue polls and confirmations. Called periodically. */
  public void refresh(List<Address> servers, int newConfirmationCount) {
    confirmationCount = newConfirmationCount;
    if (!servers.equals(probes.stream().map(probe -> probe.address).toList())) {
      probes.forEach(ServerProbe::close);
      probes =
          servers.stream()
              .map(address ->
                  new ServerProbe(address, loop, dialer, () -> ++eventCount, this::onPolled))
              .toList();
    }
    for (ServerProbe probe : probes) {
      if (probe.isSilentFor(timeout)) {
        IOException cause = new IOException(probe.address + " has not answered for " + timeout);
        probe.disconnect(cause);
        onServerSilent.accept(probe.address, cause);
      }
      probe.startPoll();
    }
    primary = selectPrimary();
    recordProgress();
    replicas = selectReplicas();
    settleConfirmations();
  }

  /** Returns the writable server from which enough replicas received at their latest poll. */
  public @Nullable Server findPrimary() {
    return primary;
  }

  /** Returns the replicas that may serve reads, beginning with another each time. */
  public List<Server> listReplicas() {
    List<Server> rotated = new ArrayList<>(replicas);
    Collections.rotate(rotated, replicaRotation++);
    return rotated;
  }

  /** Explains a null from {@link #findPrimary}. */
  public String describeServers() {
    return probes.stream()
        .map(probe -> probe.address + ": " + describeServer(probe))
        .collect(
            Collectors.joining(
                "; ",
                "no writable MySQL server has %d receiving replica(s) ("
                    .formatted(confirmationCount),
                ")"));
  }

  /**
   * Confirms that replicas still receive from {@code uuid}, by polls that begin after this call. A
   * failover stops one of those receivers first, so no successor had been promoted before.
   */
  public void confirmPrimary(String uuid, Listener listener) {
    addConfirmation(
        report -> report.receivesFrom(uuid),
        confirmation ->
            probes.stream().noneMatch(probe -> mayConfirm(probe, uuid, confirmation.number)),
        listener);
  }

  /** Confirms that replicas have saved {@code gtid}, so that a failover keeps it. */
  public void confirmSaved(String gtid, Listener listener) {
    String uuid = gtid.substring(0, gtid.indexOf(':'));
    long number = Long.parseLong(gtid.substring(uuid.length() + 1));
    addConfirmation(
        report -> !report.getUuid().equals(uuid) && report.hasSaved(uuid, number),
        _ -> isLostInFailover(uuid, number),
        listener);
  }

  public void close() {
    probes.forEach(ServerProbe::close);
    probes = List.of();
  }

  /** Returns whether {@code probe} is a replica whose answer to a later poll is outstanding. */
  private static boolean mayConfirm(ServerProbe probe, String uuid, long number) {
    ServerReport report = findFreshReport(probe);
    return report != null && !report.getUuid().equals(uuid) && probe.getReportNumber() < number;
  }

  private boolean isLostInFailover(String uuid, long number) {
    Server successor = primary;
    return successor != null
        && !successor.uuid.equals(uuid)
        && probes.stream()
            .map(ServerProbe::findReport)
            .noneMatch(report ->
                report != null
                    && report.getUuid().equals(successor.uuid)
                    && report.hasSaved(uuid, number));
  }

  private void addConfirmation(
      Predicate<ServerReport> condition, Predicate<Confirmation> isHopeless, Listener listener) {
    if (confirmationCount == 0) {
      loop.execute(() -> listener.onConfirmation(true));
      return;
    }
    confirmations.add(
        new Confirmation(condition, isHopeless, ++eventCount, loop.nanoTime(), listener));
    pollReplicas();
  }

  private void pollReplicas() {
    for (ServerProbe probe : probes) {
      if (primary == null || !probe.address.equals(primary.address)) {
        probe.startPoll();
      }
    }
  }

  private void onPolled(ServerProbe probe) {
    primary = selectPrimary();
    settleConfirmations();
    if (confirmations.isEmpty()) {
      return;
    }
    Confirmation newest = confirmations.getLast();
    if (newest.number > probe.getReportNumber() && probe.findReport() != null) {
      pollReplicas();
    } else if (!isPollScheduled) {
      // The longer the replicas take, the less often they are asked.
      isPollScheduled = true;
      long delayNanos = Math.min((loop.nanoTime() - newest.startNanos) / 4, MAX_POLL_DELAY_NANOS);
      loop.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            isPollScheduled = false;
            pollReplicas();
          });
    }
  }

  private void settleConfirmations() {
    List<Confirmation> waiting = confirmations;
    confirmations = new ArrayList<>();
    List<Runnable> outcomes = new ArrayList<>();
    long now = loop.nanoTime();
    for (Confirmation confirmation : waiting) {
      boolean isConfirmed = countConfirming(confirmation) >= confirmationCount;
      if (isConfirmed
          || confirmation.isHopeless.test(confirmation)
          || now - confirmation.startNanos > timeout.toNanos()) {
        outcomes.add(() -> confirmation.listener.onConfirmation(isConfirmed));
      } else {
        confirmations.add(confirmation);
      }
    }
    outcomes.forEach(Runnable::run);
  }

  private int countConfirming(Confirmation confirmation) {
    // Two addresses of one server count once.
    return (int)
        probes.stream()
            .filter(probe -> probe.getReportNumber() > confirmation.number)
            .map(ServerProbe::findReport)
            .filter(report -> report != null && confirmation.condition.test(report))
            .map(ServerReport::getUuid)
            .distinct()
            .count();
  }

  private @Nullable Server selectPrimary() {
    List<Server> followed = new ArrayList<>();
    List<Server> standalone = new ArrayList<>();
    for (ServerProbe probe : probes) {
      ServerReport report = findFreshReport(probe);
      if (report != null && report.isWritable()) {
        long replicaCount = countReplicas(report.getUuid());
        Server server = new Server(probe.address, report.getUuid());
        if (replicaCount >= Math.max(1, confirmationCount)) {
          followed.add(server);
        } else if (confirmationCount == 0 && !report.hasRunningReceiver()) {
          standalone.add(server);
        }
      }
    }
    List<Server> candidates = followed.isEmpty() ? standalone : followed;
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  private void recordProgress() {
    long now = loop.nanoTime();
    primaryProgress.removeIf(progress -> now - progress.nanos > maxReplicaLag.toNanos());
    if (!primaryProgress.isEmpty()
        && now - primaryProgress.getLast().nanos
            < maxReplicaLag.toNanos() / PROGRESS_SAMPLE_COUNT) {
      return;
    }
    for (ServerProbe probe : probes) {
      ServerReport report = findFreshReport(probe);
      if (report != null && primary != null && probe.address.equals(primary.address)) {
        primaryProgress.add(new Progress(now, report.listLastTransactions()));
      }
    }
  }

  /** MySQL's own figure for the lag is 0 on an empty replica whose applier has not begun. */
  private List<Server> selectReplicas() {
    List<Server> selected = new ArrayList<>();
    for (ServerProbe probe : probes) {
      ServerReport report = findFreshReport(probe);
      if (report != null
          && !primaryProgress.isEmpty()
          && report.appliesEverything()
          && report.hasExecuted(primaryProgress.getFirst().lastTransactions)
          && (primary == null || report.receivesFrom(primary.uuid))) {
        selected.add(new Server(probe.address, report.getUuid()));
      }
    }
    return selected;
  }

  private long countReplicas(String uuid) {
    return probes.stream()
        .map(ShardMonitor::findFreshReport)
        .filter(report -> report != null && report.receivesFrom(uuid))
        .count();
  }

  private static @Nullable ServerReport findFreshReport(ServerProbe probe) {
    return probe.isSilentFor(MAX_SILENCE) ? null : probe.findReport();
  }

  private static String describeServer(ServerProbe probe) {
    ServerReport report = findFreshReport(probe);
    if (report == null) {
      return probe.findReport() == null ? probe.getProblem() : "it does not answer";
    }
    return (report.isWritable() ? "writable" : "read-only")
        + (report.hasRunningReceiver() ? ", with a receiver" : ", without a receiver");
  }
}
