package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.source.Anchors.Anchor;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.translate.BinlogTranslator;
import io.schemalog.binlog.translate.SourceTransaction;
import io.schemalog.protocol.change.Gtid;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Reads single saved transactions from binary logs, to detect the forks that the primary's last
 * saved transaction does not show. Each read makes MySQL scan one file. Used by the tailer's
 * thread.
 */
final class AnchorCheck {
  @FunctionalInterface
  private interface TransactionReader<T> {
    /** {@code dump} is at the transaction's first event, which is {@code header}. */
    T readTransaction(GtidEvent header, BinlogDump dump) throws IOException, UnfollowableException;
  }

  private final TailerContext context;
  private final int source;
  private final SourceGuard guard;

  AnchorCheck(TailerContext context, int source, SourceGuard guard) {
    this.context = context;
    this.source = source;
    this.guard = guard;
  }

  /** Returns the last transaction of each source in {@code state} that the primary can send. */
  List<Anchor> readAnchors(SourceState state)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    GtidSet attached = state.executed();
    GtidSet retained;
    try (MysqlSession session = openSession(source)) {
      // With binlog_order_commits=OFF, the set can have had gaps. No anchor may follow one.
      SortedMap<String, List<GtidSet.Interval>> later =
          new TreeMap<>(session.queryExecutedSet().subtract(attached).intervals());
      later.replaceAll((_, intervals) ->
          List.of(new GtidSet.Interval(intervals.getFirst().first(), Long.MAX_VALUE - 1)));
      retained = attached.subtract(new GtidSet(later)).subtract(session.queryPurgedSet());
    }
    List<Anchor> anchors = new ArrayList<>();
    for (Map.Entry<String, List<GtidSet.Interval>> entry : retained.intervals().entrySet()) {
      Gtid gtid = new Gtid(entry.getKey(), entry.getValue().getLast().last());
      anchors.add(
          readTransaction(
              source,
              gtid,
              (header, dump) -> new Anchor(gtid, header.commitMicros(), hasEffect(dump, state))));
    }
    return anchors;
  }

  /** Throws unless the primary, which has purged {@code purged}, continues {@code state}. */
  void checkAnchors(SourceState state, GtidSet purged)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    Gtid last = state.lastGtid();
    if (last != null && purged.contains(last)) {
      checkPurgedAnchor(state, new Anchor(last, state.lastCommitMicros(), true));
    }
    for (Anchor anchor : state.anchors().transactions()) {
      if (!anchor.gtid().equals(last) && !purged.contains(anchor.gtid())) {
        checkAnchor(source, state, anchor);
      }
    }
  }

  /** Throws if the server's binary log has another transaction under the GTID of an anchor. */
  void checkRetainedAnchors(SourceState state)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    GtidSet retained;
    try (MysqlSession session = openSession(source)) {
      retained = session.queryExecutedSet().subtract(session.queryPurgedSet());
    }
    for (Anchor anchor : state.anchors().transactions()) {
      if (retained.contains(anchor.gtid())) {
        checkAnchor(source, state, anchor);
      }
    }
  }

  /**
   * A server with the same transaction can stand in for the primary. If there is none, the purge
   * must have been observed, or the primary must not have restarted since that transaction.
   */
  private void checkPurgedAnchor(SourceState state, Anchor last)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    Topology topology = guard.checkSource();
    boolean isVerified = !state.anchors().isLastRetained();
    for (int server = 0; server < topology.servers().size(); server++) {
      ServerState other = topology.findState(server);
      if (server != source
          && other != null
          && !other.isRefusedBySource()
          && topology.servers().get(server).problem() == null
          && other.executed().contains(last.gtid())
          && !other.purged().contains(last.gtid())) {
        checkAnchor(server, state, last);
        isVerified = true;
      }
    }
    if (!isVerified && queryStartMicros() > last.commitMicros()) {
      throw new UnfollowableException(
          "the primary %s has restarted and purged the binary log of the last saved transaction %s, which no other server can send either, so a fork cannot be excluded"
              .formatted(context.shard().getAddress(source), last.gtid()));
    }
  }

  private long queryStartMicros() throws SQLException {
    try (MysqlSession session = openSession(source)) {
      long epochSecond = Long.parseLong(session.queryValue("SELECT UNIX_TIMESTAMP()"));
      String uptime = session.queryRows("SHOW GLOBAL STATUS LIKE 'Uptime'").getFirst().get(1);
      return TimeUnit.SECONDS.toMicros(epochSecond - Long.parseLong(uptime));
    }
  }

  /**
   * Two transactions without an effect may share a GTID, as an errant one does with the empty
   * transaction that an operator has injected for it.
   */
  private void checkAnchor(int server, SourceState state, Anchor anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    if (readTransaction(
        server,
        anchor.gtid(),
        (header, dump) ->
            header.commitMicros() != anchor.commitMicros()
                && (anchor.hasEffect() || hasEffect(dump, state)))) {
      throw ResumeCheck.createReuseError(context.shard().getAddress(source), anchor.gtid());
    }
  }

  /** Reads the transaction at which {@code dump} is. An untranslatable one counts as an effect. */
  boolean hasEffect(BinlogDump dump, SourceState state) throws IOException {
    try (BinlogTranslator translator = context.createTranslator(source, state)) {
      do {
        try (SourceTransaction transaction = translator.acceptEvent(dump.getEvent())) {
          if (transaction != null) {
            return transaction.change() != null
                || !requireNonNull(transaction.readRecord()).batches().isEmpty();
          }
        }
      } while (dump.readEvent());
      return true;
    } catch (UnfollowableException | RuntimeException _) {
      return true;
    }
  }

  private <T> T readTransaction(int server, Gtid gtid, TransactionReader<T> reader)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    MysqlSession session = openSession(server);
    try {
      GtidSet executed = session.queryExecutedSet();
      if (!executed.contains(gtid)) {
        throw new IOException(context.shard().getAddress(server) + " no longer has " + gtid);
      }
      BinlogDump dump = new BinlogDump(session, executed.remove(gtid));
      while (true) {
        GtidEvent header = dump.readEvent() ? dump.findGtidEvent() : null;
        if (header != null && header.gtid().equals(gtid)) {
          return reader.readTransaction(header, dump);
        }
        guard.checkSource();
      }
    } finally {
      session.abort();
    }
  }

  private MysqlSession openSession(int server) throws SQLException {
    return new MysqlSession(context.shard().getConnector(server, TailSession.SILENCE_TIMEOUT));
  }
}
