package io.schemalog.mysqlquery.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Asks one MySQL server for its state, one poll at a time. Owned by the event loop. */
final class ServerProbe {
  /** A server whose poll is older gets no new statement. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(2);

  private static final byte[] STATUS_QUERY = "SHOW REPLICA STATUS".getBytes(UTF_8);

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** Called after each poll, whether it has succeeded or not. */
  interface Listener {
    void onPolled(ServerProbe probe, boolean hasNewRole);
  }

  final Address address;

  /** The {@code server_uuid} that a server must have if it is not listed, or else null. */
  @Nullable String discoveredUuid;

  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final LongSupplier pollNumbers;
  private final Listener listener;
  private @Nullable MysqlChannel channel;
  private @Nullable ServerReport report;
  private String problem = "it has not answered yet";
  private boolean hasBeenPolled;
  private boolean isPolling;
  private boolean isClosed;
  private long reportNumber;
  private long variablesNumber;
  private long reportVariablesNumber;
  private long pollStartNanos;
  private boolean needsVariables;

  /** The columns of the replication status, which MySQL then sends without their definitions. */
  private List<@Nullable String> statusColumns = List.of();

  /** A second connection, whose polls first wait for a transaction. */
  private @Nullable ServerProbe waiter;

  private @Nullable String awaitedGtid;
  private Map<String, String> variables = Map.of();

  /** {@code pollNumbers} gives each poll a number above those of all earlier events. */
  ServerProbe(
      Address address,
      EventLoop loop,
      MysqlDialer dialer,
      LongSupplier pollNumbers,
      Listener listener) {
    this.address = address;
    this.loop = loop;
    this.dialer = dialer;
    this.pollNumbers = pollNumbers;
    this.listener = listener;
  }

  /** Returns the graph of the reports that {@code selector} gives for {@code probes}. */
  static ReplicationGraph createGraph(
      List<ServerProbe> probes, Function<ServerProbe, @Nullable ServerReport> selector) {
    List<ReplicationGraph.Node> nodes = new ArrayList<>();
    for (ServerProbe probe : probes) {
      ServerReport selected = selector.apply(probe);
      if (selected != null) {
        nodes.add(selected.toNode(probe.isListed()));
      }
    }
    return new ReplicationGraph(nodes);
  }

  boolean isListed() {
    return discoveredUuid == null;
  }

  /** Returns the latest report, or null if the latest poll has failed. */
  @Nullable ServerReport findReport() {
    return report;
  }

  /** Returns the latest report, unless the server has since been silent for long. */
  @Nullable ServerReport findFreshReport() {
    return isSilentFor(MAX_SILENCE) ? null : report;
  }

  /** Returns whether a poll has failed or is overdue. */
  boolean isUnreachable() {
    return isSilentFor(MAX_SILENCE) || (hasBeenPolled && report == null);
  }

  boolean receivesFrom(String sourceUuid) {
    return report != null && report.receivesFrom(sourceUuid);
  }

  /** Returns whether this server has saved the transaction {@code uuid:sequence} of another. */
  boolean hasSaved(String uuid, long sequence) {
    return report != null
        && !report.getUuid().equals(uuid)
        && (report.hasSaved(uuid, sequence)
            || (waiter != null
                && waiter.report != null
                && waiter.report.getUuid().equals(report.getUuid())
                && waiter.hasSaved(uuid, sequence)));
  }

  /** Starts a poll that also reads the server's settings. Called periodically. */
  void refresh() {
    needsVariables = true;
    startPoll();
    if (waiter != null) {
      waiter.needsVariables = true;
      if (waiter.isSilentFor(MAX_SILENCE.multipliedBy(2))) {
        waiter.disconnect(new IOException("it does not answer"));
      }
    }
  }

  /** Calls the listener once the server has executed {@code gtid}, or after about a second. */
  void awaitExecution(String gtid) {
    if (waiter == null) {
      waiter =
          new ServerProbe(
              address, loop, dialer, pollNumbers, (_, _) -> listener.onPolled(this, false));
    }
    waiter.awaitedGtid = gtid;
    waiter.startPoll();
  }

  /** Returns the number that was taken before the latest report was requested. */
  long getReportNumber() {
    return reportNumber;
  }

  /** Returns the same for the poll that has read the latest report's variables. */
  long getVariablesNumber() {
    return reportVariablesNumber;
  }

  String getProblem() {
    return problem;
  }

  /** Returns whether a poll has been unanswered for {@code timeout}. */
  boolean isSilentFor(Duration timeout) {
    return isPolling && loop.nanoTime() - pollStartNanos > timeout.toNanos();
  }

  /** Starts a poll, unless one is running or the server has just refused a connection. */
  void startPoll() {
    if (isPolling || isClosed) {
      return;
    }
    long now = loop.nanoTime();
    if (hasBeenPolled && channel == null && now - pollStartNanos < RECONNECT_DELAY.toNanos()) {
      return;
    }
    isPolling = true;
    pollStartNanos = now;
    if (channel != null) {
      sendPoll(channel);
      return;
    }
    dialer.connect(
        address,
        null,
        access ->
            new ClientLogin.Options(
                access.user(),
                access.password(),
                "",
                Capability.OPTIONAL_RESULTSET_METADATA,
                Map.of()),
        opened -> {
          channel = opened;
          needsVariables = true;
          statusColumns = List.of();
          if (isClosed) {
            opened.quit();
          }
          sendPoll(opened);
        },
        this::failPoll);
  }

  /** Fails the running poll, so that the next one uses a new connection. */
  void disconnect(IOException cause) {
    if (channel != null) {
      channel.close(cause);
    }
  }

  void close() {
    isClosed = true;
    if (waiter != null) {
      waiter.close();
    }
    if (channel != null) {
      channel.quit();
    }
  }

  private void sendPoll(MysqlChannel target) {
    long number = pollNumbers.getAsLong();
    if (awaitedGtid != null) {
      target.sendRequiredQuery("DO WAIT_FOR_EXECUTED_GTID_SET('" + awaitedGtid + "', 1)");
    }
    if (needsVariables) {
      needsVariables = false;
      target.sendQuery(
          ServerReport.VARIABLES_QUERY,
          reply -> {
            if (reply.findFailure() == null) {
              variables = reply.decodeRows(ServerReport.VARIABLE_NAMES).getFirst();
              variablesNumber = number;
            } else {
              target.close(reply.findFailure());
            }
          });
    }
    target.sendQuery(STATUS_QUERY, reply -> finishPoll(target, reply, number));
    target.flush();
  }

  private void finishPoll(MysqlChannel target, Reply reply, long number) {
    IOException failure = reply.findFailure();
    if (failure != null) {
      failPoll(failure);
      return;
    }
    if (discoveredUuid != null && !discoveredUuid.equals(variables.get("uuid"))) {
      failPoll(new IOException("it is no longer the discovered server " + discoveredUuid));
      return;
    }
    if (statusColumns.isEmpty()) {
      statusColumns = ServerReport.selectColumns(reply.decodeColumnNames());
      target.sendRequiredQuery("SET resultset_metadata = NONE");
    }
    ServerReport former = report;
    report = new ServerReport(variables, reply.decodeRows(statusColumns));
    reportNumber = number;
    reportVariablesNumber = variablesNumber;
    endPoll(former == null || !report.hasSameRole(former));
  }

  private void failPoll(IOException failure) {
    disconnect(failure);
    channel = null;
    report = null;
    problem = String.valueOf(failure.getMessage());
    endPoll(true);
  }

  private void endPoll(boolean hasNewRole) {
    isPolling = false;
    hasBeenPolled = true;
    if (!isClosed) {
      listener.onPolled(this, hasNewRole);
    }
  }
}
