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
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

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

  /** Throws unless the primary, which has purged {@code purged}, continues {@code state}. */
  void checkAnchors(SourceState state, GtidSet purged)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    checkKnownFork(purged);
    Gtid last = state.lastGtid();
    if (last != null && purged.contains(last)) {
      checkPurgedAnchor(state, state.getLastAnchor());
    }
    for (Anchor anchor : state.anchors().transactions()) {
      if (!anchor.gtid().equals(last) && !purged.contains(anchor.gtid())) {
        checkAnchor(source, state, anchor);
      }
    }
    if (last != null
        && !purged.contains(last)
        && guard.checkSource().servers().get(source).record().getUntrustedSet().contains(last)) {
      // A reused GTID has the more exact cause.
      checkRetainedAnchors(state);
    }
    new PromotionCheck(context, source, guard.checkSource()).checkSavedChanges(state, purged);
  }

  /** Throws if the server's binary log has another transaction under the GTID of an anchor. */
  void checkRetainedAnchors(SourceState state)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    GtidSet retained;
    try (MysqlSession session = context.openSession(source)) {
      retained = session.queryExecutedSet().subtract(session.queryPurgedSet());
    }
    for (Anchor anchor : state.anchors().transactions()) {
      if (retained.contains(anchor.gtid())) {
        checkAnchor(source, state, anchor);
      }
    }
  }

  /** Purging a reused GTID does not repair the primary. Rebuilding it does. */
  private void checkKnownFork(GtidSet purged) throws SQLException, UnfollowableException {
    String stopReason = context.applied().get().stopReason();
    GtidSet reused = ResumeCheck.parseReusedSet(context.shard().getAddress(source), stopReason);
    if (!reused.intersect(purged).isEmpty()) {
      try (MysqlSession session = context.openSession(source)) {
        if (!BinlogFiles.queryFiles(session).hasFirstFile()) {
          throw new UnfollowableException(requireNonNull(stopReason));
        }
      }
    }
  }

  /**
   * A restored server can reuse its first lost GTIDs and then replicate the later ones, among them
   * {@code anchor}. Its last local transaction before that is then newer than the anchor.
   */
  void checkLocalPredecessors(GtidEvent anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    if (!anchor.isReplicated()) {
      return;
    }
    GtidSet retained;
    try (MysqlSession session = context.openSession(source)) {
      ServerState server = ServerState.query(session);
      retained = server.getOwnTransactions().subtract(server.purged());
    }
    // Bisects the server's own GTIDs: purged ones, then local ones, then replicated ones.
    long low = 1;
    long high = retained.contains(anchor.gtid()) ? anchor.gtid().number() : low;
    while (low < high) {
      Gtid middle = new Gtid(anchor.gtid().source(), (low + high) >>> 1);
      GtidEvent header =
          retained.contains(middle) ? readTransaction(source, middle, (event, _) -> event) : null;
      if (header != null && header.isReplicated()) {
        high = middle.number();
      } else if (header != null && header.commitMicros() > anchor.commitMicros()) {
        throw ResumeCheck.createReuseError(context.shard().getAddress(source), middle);
      } else {
        low = middle.number() + 1;
      }
    }
    Gtid predecessor = new Gtid(anchor.gtid().source(), Math.max(1, low - 1));
    if (low > 1
        && !retained.contains(predecessor)
        && new PurgeCheck(context, source).hasPurgedUnobservedFiles()) {
      throw new UnfollowableException(
          "the primary %s was restored, and has purged the binary log of its transaction %s, whose GTID it may have reused, so a fork cannot be excluded"
              .formatted(context.shard().getAddress(source), predecessor));
    }
  }

  /** A server with the same transaction can stand in for the primary. */
  private void checkPurgedAnchor(SourceState state, Anchor last)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    List<Integer> servers = findOtherServers(last.gtid());
    for (int server : servers) {
      checkAnchor(server, state, last);
    }
    if (servers.isEmpty()
        && !new PurgeCheck(context, source)
            .excludesRestore(last, !state.anchors().isLastRetained())) {
      throw new UnfollowableException(
          "the primary %s may have been restored, and has purged the binary log of the last saved transaction %s, which no other server can send either, so a fork cannot be excluded"
              .formatted(context.shard().getAddress(source), last.gtid()));
    }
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
          && !observation.record().filtered().contains(gtid)
          && other.executed().contains(gtid)
          && !other.purged().contains(gtid)) {
        servers.add(server);
      }
    }
    return servers;
  }

  /**
   * Two transactions without an effect may share a GTID, as an errant one does with the empty
   * transaction that an operator has injected for it.
   */
  void checkAnchor(int server, SourceState state, Anchor anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    GtidEvent event =
        readTransaction(
                server,
                anchor.gtid(),
                (header, dump) ->
                    header.commitMicros() == anchor.commitMicros()
                            || (!anchor.hasEffect() && !hasEffect(dump, state))
                        ? Optional.of(header)
                        : Optional.<GtidEvent>empty())
            .orElse(null);
    if (event == null && !isAppliedSeparately(server, anchor)) {
      throw createReuseError(server, anchor.gtid());
    } else if (event != null && server == source) {
      checkLocalPredecessors(event);
    }
  }

  /**
   * Returns whether {@code server} has skipped {@code anchor}, and has its effect according to a
   * server that logged it.
   */
  boolean isAppliedSeparately(int server, Anchor anchor)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    ServerState state = guard.checkSource().findState(server);
    if (state != null
        && context.monitor().getRecords().isSeparateDdl(state.uuid(), anchor.gtid())) {
      SourceState saved = requireNonNull(context.applied().get().state());
      if (!readTransaction(server, anchor.gtid(), (_, dump) -> hasEffect(dump, saved))) {
        return true;
      }
    }
    for (int other : findOtherServers(anchor.gtid())) {
      if (state != null
          && readTransaction(
              other,
              anchor.gtid(),
              (header, _) -> header.commitMicros() == anchor.commitMicros())) {
        return new ReplicaComparison(context, server, state.uuid(), other)
            .isAppliedSeparately(anchor.gtid());
      }
    }
    return false;
  }

  private UnfollowableException createReuseError(int server, Gtid gtid) {
    UnfollowableException error =
        ResumeCheck.createReuseError(context.shard().getAddress(source), gtid);
    return server == source
        ? error
        : new UnfollowableException(
            error.getMessage() + ", according to " + context.shard().getAddress(server));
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
