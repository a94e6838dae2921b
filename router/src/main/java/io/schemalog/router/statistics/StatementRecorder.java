package io.schemalog.router.statistics;

import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.sql.parser.StatementDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Collects the statements of one event loop's connections in batches. Owned by that loop. */
public final class StatementRecorder {
  /** A batch is passed on at the latest this long after its first statement. */
  static final Duration MAX_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ErrorMetrics errors;
  private final UnaryOperator<SampleBatch> exchanger;
  private final Set<StatementTrace> traces = new HashSet<>();
  private final KeywordDigests keywordDigests = new KeywordDigests();
  private SampleBatch batch = new SampleBatch();
  private boolean isFlushScheduled;

  /** {@code exchanger} takes a filled batch, and returns an empty one. */
  StatementRecorder(EventLoop loop, ErrorMetrics errors, UnaryOperator<SampleBatch> exchanger) {
    this.loop = loop;
    this.errors = errors;
    this.exchanger = exchanger;
  }

  /** Returns a recorder for the router's own sessions, which only counts their errors. */
  public StatementRecorder withoutStatistics() {
    return new StatementRecorder(
        loop,
        errors,
        filled -> {
          filled.clear();
          return filled;
        });
  }

  /** Returns the trace of a new session, which must close it. */
  public StatementTrace createTrace(ClientConnection connection, StatementTrace.Digester digester) {
    StatementTrace trace = new StatementTrace(this, connection, digester);
    traces.add(trace);
    return trace;
  }

  void removeTrace(StatementTrace trace) {
    traces.remove(trace);
  }

  EventLoop getLoop() {
    return loop;
  }

  KeywordDigests getKeywordDigests() {
    return keywordDigests;
  }

  long readClock() {
    return loop.nanoTime();
  }

  void countError(int number, List<String> tables) {
    errors.countError(number, tables);
  }

  /** Returns a batch with room for one sample. */
  SampleBatch getBatch() {
    if (batch.size == SampleBatch.CAPACITY) {
      flush();
    }
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.schedule(
          MAX_DELAY,
          () -> {
            isFlushScheduled = false;
            flush();
          });
    }
    return batch;
  }

  void flush() {
    if (batch.size > 0) {
      batch = exchanger.apply(batch);
    }
  }

  /** Counts the long-running statements on {@code tables}, or on any table if that is empty. */
  int countLongRunning(Set<String> tables) {
    long latestNanos = readClock() - ShardTraffic.LONG_RUNNING_TIME.toNanos();
    return (int)
        traces.stream()
            .filter(trace -> trace.isRunning() && trace.getStartNanos() - latestNanos < 0)
            .map(trace -> trace.getRunningDigest().tables())
            .filter(
                named -> named.stream().anyMatch(name -> tables.isEmpty() || tables.contains(name)))
            .count();
  }

  /** Returns the oldest of the unfinished statements that {@code query} asks for. */
  List<Execution> listRunning(StatementQuery query, String router) {
    List<Execution> running = new ArrayList<>();
    if (query.limit() == 0) {
      return running;
    }
    long nowNanos = readClock();
    long nowMillis = System.currentTimeMillis();
    for (StatementTrace trace :
        traces.stream()
            .filter(StatementTrace::isRunning)
            .sorted(Comparator.comparingLong(each -> each.getStartNanos() - nowNanos))
            .toList()) {
      StatementDigest digest = trace.getRunningDigest();
      if (query.table() == null || digest.tables().contains(query.table())) {
        long micros = (nowNanos - trace.getStartNanos()) / 1000;
        running.add(
            new Execution(
                digest.text(),
                router,
                trace.getClient().connectionId(),
                trace.getClient().description(),
                trace.getShard(),
                nowMillis - micros / 1000,
                micros,
                0));
      }
      if (running.size() == query.limit()) {
        break;
      }
    }
    return running;
  }
}
