package io.schemalog.mysqlquery.topology;

import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Asks one MySQL server for its state, one poll at a time. Owned by the event loop. */
final class ServerProbe {
  /** Settings change rarely, so frequent polls read only the replication status. */
  private static final Duration MAX_VARIABLES_AGE = Duration.ofMillis(50);

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

  /** Called after each poll, whether it has succeeded or not. */
  interface Listener {
    void onPolled(ServerProbe probe);
  }

  final Address address;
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
  private long pollStartNanos;
  private long variablesNanos;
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

  /** Returns the latest report, or null if the latest poll has failed. */
  @Nullable ServerReport findReport() {
    return report;
  }

  /** Returns the number that was taken before the latest report was requested. */
  long getReportNumber() {
    return reportNumber;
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
    long now = loop.nanoTime();
    if (isPolling
        || isClosed
        || (hasBeenPolled && channel == null && now - pollStartNanos < RECONNECT_DELAY.toNanos())) {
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
        access -> new ClientLogin.Options(access.user(), access.password(), "", 0, Map.of()),
        opened -> {
          channel = opened;
          variables = Map.of();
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
    if (channel != null) {
      channel.quit();
    }
  }

  private void sendPoll(MysqlChannel target) {
    long number = pollNumbers.getAsLong();
    if (variables.isEmpty() || pollStartNanos - variablesNanos > MAX_VARIABLES_AGE.toNanos()) {
      variablesNanos = pollStartNanos;
      target.sendQuery(
          ServerReport.VARIABLES_QUERY,
          reply -> {
            if (reply.findFailure() == null) {
              variables = reply.decodeRows().getFirst();
            } else {
              target.close(reply.findFailure());
            }
          });
    }
    target.sendQuery("SHOW REPLICA STATUS", reply -> finishPoll(reply, number));
    target.flush();
  }

  private void finishPoll(Reply reply, long number) {
    IOException failure = reply.findFailure();
    if (failure != null) {
      failPoll(failure);
      return;
    }
    report = new ServerReport(variables, reply.decodeRows());
    reportNumber = number;
    endPoll();
  }

  private void failPoll(IOException failure) {
    disconnect(failure);
    channel = null;
    report = null;
    problem = String.valueOf(failure.getMessage());
    endPoll();
  }

  private void endPoll() {
    isPolling = false;
    hasBeenPolled = true;
    if (!isClosed) {
      listener.onPolled(this);
    }
  }
}
