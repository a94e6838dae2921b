package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.source.Anchors.Anchor;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecords;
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
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads single saved transactions from binary logs. Their commit times tie a server to the shard's
 * log, where {@link PromotionCheck} ties it to other servers. Each read makes MySQL scan one file.
 * Used by the tailer's thread.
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
    try (MysqlSession session = context.openSession(source)) {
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

  /**
   * Passes an {@code XA PREPARE} that the primary has purged to {@code translator}, from another
   * server. If none has it, a later {@code XA COMMIT} stops the shard.
   */
  void readPreparedXa(Gtid gtid, BinlogTranslator translator)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    List<Integer> servers = findOtherServers(gtid);
    if (!servers.isEmpty()) {
      var _ =
          readTransaction(
              servers.getFirst(),
              gtid,
              (header, dump) -> {
                // A transaction that is saved already has no result.
                var _ = translator.acceptEvent(dump.getEvent());
                while (translator.isInsideTransaction()) {
                  if (dump.readEvent()) {
                    var _ = translator.acceptEvent(dump.getEvent());
                  }
                }
                dump.finishEvent();
                return header;
              });
    }
  }

  /** Returns the servers besides the primary that can send {@code gtid}. */
  private List<Integer> findOtherServers(Gtid gtid)
      throws IOException, UnfollowableException, InterruptedException {
    Topology topology = guard.checkSource();
    List<Integer> servers = new ArrayList<>();
    for (int server = 0; server < topology.servers().size(); server++) {
      Topology.Observation observation = topology.servers().get(server);
      ServerState other = observation.state();
      if (server != source
          && other != null
          && !other.isRefusedBySource()
          && observation.problem() == null
          && !observation.record().missing().contains(gtid)
          && other.executed().contains(gtid)
          && !other.purged().contains(gtid)) {
        servers.add(server);
      }
    }
    return servers;
  }

  /**
   * Throws if the server retains another transaction under an anchor's GTID but {@code excluded}.
   */
  void checkAnchors(SourceState state, @Nullable Gtid excluded)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    GtidSet retained;
    try (MysqlSession session = context.openSession(source)) {
      retained = session.queryExecutedSet().subtract(session.queryPurgedSet());
    }
    for (Anchor anchor : state.anchors().transactions()) {
      if (retained.contains(anchor.gtid()) && !anchor.gtid().equals(excluded)) {
        checkAnchor(state, anchor);
      }
    }
  }

  void checkAnchor(SourceState state, Anchor anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    Optional<Boolean> hasOtherEffect =
        readTransaction(
            source,
            anchor.gtid(),
            (header, dump) ->
                header.commitMicros() == anchor.commitMicros()
                    ? Optional.<Boolean>empty()
                    : Optional.of(hasEffect(dump, state)));
    if (hasOtherEffect.isPresent()) {
      checkSubstitute(state, anchor, hasOtherEffect.get());
    }
  }

  /**
   * Throws unless the server's transaction, which is another commit than {@code anchor}, leaves the
   * same tables. So does an errant one for which an empty one was injected, if it changes nothing,
   * or an empty one in place of DDL that was applied separately.
   */
  void checkSubstitute(SourceState state, Anchor anchor, boolean hasEffect)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    ServerState server = guard.checkSource().findState(source);
    if (server == null) {
      throw new IOException(context.shard().getAddress(source) + " does not answer");
    }
    ServerRecords records = context.monitor().getRecords();
    Gtid gtid = anchor.gtid();
    boolean isAccepted = !hasEffect && !anchor.hasEffect();
    if (hasEffect != anchor.hasEffect()) {
      isAccepted =
          state.context().attachedSet().contains(gtid)
              ? isEqualToSavedCopy(anchor)
              : records.getRecord(server.uuid()).getVerifiedSet().contains(gtid);
    }
    if (!isAccepted) {
      // Purging the transaction must not end the stop.
      records.updateRecord(server.uuid(), record -> Verdict.MISSING.updateRecord(record, gtid));
      throw ResumeCheck.createReuseError(
          context.shard().getAddress(source), GtidSet.EMPTY.add(gtid));
    }
  }

  /** No auditor has compared an anchor that precedes the first definitions. */
  private boolean isEqualToSavedCopy(Anchor anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    List<Verdict> verdicts = new ArrayList<>();
    for (int other : findOtherServers(anchor.gtid())) {
      if (readTransaction(
          other, anchor.gtid(), (header, _) -> header.commitMicros() == anchor.commitMicros())) {
        LogComparison.compareTransactions(
            context,
            source,
            other,
            GtidSet.EMPTY.add(anchor.gtid()),
            Thread.currentThread()::isInterrupted,
            result -> verdicts.add(result.verdict()));
        break;
      }
    }
    return verdicts.contains(Verdict.EQUAL);
  }

  /** Reads the transaction at which {@code dump} is. An untranslatable one counts as an effect. */
  boolean hasEffect(EventStream dump, SourceState state) throws IOException {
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
    MysqlSession session = context.openSession(server);
    try {
      GtidSet executed = session.queryExecutedAndOwnedSet();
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
}
