package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.Gtid;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the binary logs of a server and of a reference server side by side. It compares sizes and
 * table maps, and reads rows only from the first transaction in which those differ. Used by one
 * thread.
 */
final class LogComparison implements AutoCloseable {
  record Result(Gtid gtid, Verdict verdict) {}

  private final TailerContext context;
  private final int server;
  private final int reference;
  private final BooleanSupplier isCancelled;
  private final ServerFacts referenceFacts;
  private final TransactionJudge judge;

  /** Two servers can log concurrent transactions in different orders. */
  private final Map<Gtid, TransactionSummary> unmatched = new HashMap<>();

  /** What is not compared, or has a result. */
  private GtidSet skipped;

  /** What the reference server could send when it was last asked. */
  private GtidSet sendable = GtidSet.EMPTY;

  private boolean readsRows;
  private @Nullable SummaryReader serverLog;
  private @Nullable SummaryReader referenceLog;

  /** Compares all of {@code server}'s present and future transactions but {@code skipped}. */
  LogComparison(
      TailerContext context,
      int server,
      int reference,
      GtidSet skipped,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.server = server;
    this.reference = reference;
    this.skipped = skipped;
    this.isCancelled = isCancelled;
    this.referenceFacts = context.createFacts(reference);
    this.judge = new TransactionJudge(context, context.createFacts(server), referenceFacts);
  }

  /** Passes {@code consumer} a result for each of {@code selected} that both servers retain. */
  static void compareTransactions(
      TailerContext context,
      int server,
      int reference,
      GtidSet selected,
      BooleanSupplier isCancelled,
      Consumer<Result> consumer)
      throws IOException, SQLException, UnfollowableException {
    GtidSet executed = GtidSet.EMPTY;
    GtidSet remaining = selected;
    for (int index : List.of(server, reference)) {
      try (MysqlSession session = context.openSession(index)) {
        GtidSet set = session.queryExecutedSet();
        executed = executed.addAll(set);
        remaining = remaining.intersect(set).subtract(session.queryPurgedSet());
      }
    }
    try (LogComparison comparison =
        new LogComparison(context, server, reference, executed.subtract(remaining), isCancelled)) {
      while (!remaining.isEmpty()) {
        Result result = comparison.compareNext();
        if (result == null) {
          // The server does not send what it has purged since.
          remaining = remaining.subtract(context.findPurgedSet(server));
        } else if (remaining.contains(result.gtid())) {
          remaining = remaining.remove(result.gtid());
          consumer.accept(result);
        }
      }
    }
  }

  /** Returns null if the server has sent no transaction to compare for about a heartbeat. */
  @Nullable Result compareNext() throws IOException, SQLException, UnfollowableException {
    if (serverLog == null || referenceLog == null) {
      close();
      serverLog = openLog(server);
      referenceLog = openLog(reference);
    }
    TransactionSummary actual = serverLog.readSummary();
    if (actual == null) {
      if (unmatched.isEmpty()) {
        // Unread heartbeats would fill the connection.
        readReference();
      }
      return null;
    } else if (skipped.contains(actual.getGtid())) {
      return null;
    }
    TransactionSummary expected = findExpected(actual.getGtid());
    if (expected != null
        && !readsRows
        && expected.hasSameTables(actual)
        && !expected.hasSameImages(actual)) {
      readsRows = true;
      close();
      return null;
    }
    skipped = skipped.add(actual.getGtid());
    return new Result(
        actual.getGtid(),
        expected == null ? Verdict.UNKNOWN : judge.judgeTransaction(expected, actual));
  }

  @Override
  public void close() {
    if (serverLog != null) {
      serverLog.close();
    }
    if (referenceLog != null) {
      referenceLog.close();
    }
    serverLog = null;
    referenceLog = null;
    unmatched.clear();
  }

  /** The reference server is asked for its GTID sets only if it sends something else first. */
  private @Nullable TransactionSummary findExpected(Gtid gtid)
      throws IOException, SQLException, UnfollowableException {
    for (boolean isFirstRead = true; !unmatched.containsKey(gtid); isFirstRead = false) {
      if (!isFirstRead && !isSendable(gtid)) {
        return null;
      }
      readReference();
    }
    return unmatched.remove(gtid);
  }

  private boolean isSendable(Gtid gtid) throws SQLException {
    if (sendable.contains(gtid) && !context.findPurgedSet(reference).contains(gtid)) {
      return true;
    }
    try (MysqlSession session = context.openSession(reference)) {
      GtidSet started = session.queryExecutedAndOwnedSet();
      GtidSet purged = session.queryPurgedSet();
      sendable = session.queryExecutedSet().subtract(purged);
      return started.contains(gtid) && !purged.contains(gtid);
    }
  }

  private void readReference() throws IOException, UnfollowableException {
    TransactionSummary summary = requireNonNull(referenceLog).readSummary();
    if (summary != null && !skipped.contains(summary.getGtid())) {
      unmatched.put(summary.getGtid(), summary);
    }
  }

  private SummaryReader openLog(int index) throws SQLException {
    return new SummaryReader(
        context.openSession(index),
        context.createOpener(index),
        referenceFacts,
        context.shard().getDatabase(),
        skipped,
        readsRows,
        isCancelled);
  }
}
