package io.schemalog.agent.control;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.state.SystemRecords;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ControlResponse.Done;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the control requests of one server. Owned by the event loop. */
public final class ControlService implements RpcProtocol.Handler<ControlRequest, ControlResponse> {
  /** A rollout's batch. The background thread may be writing a checkpoint. */
  private static final int MAX_TABLES_DESCRIBED_ON_LOOP = 256;

  /** What the service needs from the server that hosts it. */
  public interface Host {
    ControlResponse.Status getStatus();

    /** Returns the connected readers, and those whose exit is not logged yet. */
    Collection<ReaderRecord> listObservedReaders();

    /** Returns the times that identify no position. Called on a confirmed leader. */
    ClockIntervals checkClock();

    void setApplyDelay(Duration delay);

    /** Lets open transactions finish, then transfers leadership as the log does. */
    void handOver(int member, ReplicatedLog.Completion completion);
  }

  private static final Duration COVERAGE_WAIT = Duration.ofMillis(100);
  private static final int MAX_COVERAGE_WAITS = 15;

  private final AgentContext context;
  private final Host host;
  private final ShardBackend backend;
  private @Nullable LeaderTerm leaderTerm;

  public ControlService(AgentContext context, ShardBackend backend, Host host) {
    this.backend = backend;
    this.context = context;
    this.host = host;
  }

  /** Starts a term as the leader, or ends it if {@code term} is null. */
  public void setLeaderTerm(@Nullable LeaderTerm term) {
    leaderTerm = term;
    if (term != null) {
      new RetentionPolicy(context, term).scheduleCheck();
    }
  }

  @Override
  public @Nullable ControlResponse findSizeRefusal(int length) {
    long maxBytes = 2L * context.memory().getLimits().statementBytes();
    return length > maxBytes
        ? new ControlResponse.Failed(createSizeError("request", maxBytes))
        : null;
  }

  @Override
  public void handleRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    dispatch(
        request,
        response -> {
          try {
            responder.accept(response);
          } catch (IllegalArgumentException e) {
            // The transport refuses a response that exceeds its message limit.
            responder.accept(
                new ControlResponse.Failed(
                    new SqlException(
                        SqlError.LIMIT_EXCEEDED, "Cannot send the response: " + e.getMessage())));
          }
        });
  }

  public static SqlException createSizeError(String subject, long maxBytes) {
    return new SqlException(
        SqlError.LIMIT_EXCEEDED, "The " + subject + " exceeds the limit of " + maxBytes + " bytes");
  }

  private void dispatch(ControlRequest request, Consumer<ControlResponse> responder) {
    ShardState state = context.state();
    switch (request) {
      case ControlRequest.GetStatus _ -> responder.accept(host.getStatus());
      case ControlRequest.GetStall _ ->
          responder.accept(
              new ControlResponse.Stall(
                  context.log().getCommitStallMillis(), context.log().getSyncStallMillis()));
      case ControlRequest.GetClock _ ->
          responder.accept(new ControlResponse.Clock(context.loop().getDeadlineClockNanos()));
      case ControlRequest.SetApplyDelay(long delayMillis) -> {
        host.setApplyDelay(Duration.ofMillis(delayMillis));
        responder.accept(new Done());
      }
      case ControlRequest.ListTables _ -> queryInBackground(HistoryQueries::listTables, responder);
      case ControlRequest.GetHistory page ->
          queryInBackground(
              queries -> queries.getHistoryPage(page, context.log().reader()), responder);
      case ControlRequest.GetDefinitionAtTime lookup -> lookUpTime(lookup, 0, responder);
      case ControlRequest.ListReaders _ -> {
        ReaderQuery query = ReaderQuery.capture(context, host.listObservedReaders());
        queryInBackground(_ -> query.listReaders(), responder);
      }
      case ControlRequest.DescribeTables(List<String> tables) ->
          read(
              responder,
              _ -> responder.accept(HistoryQueries.capture(state).describeTables(tables)));
      case ControlRequest.DescribeVersions(List<String> tables) ->
          read(responder, _ -> describeVersions(tables, responder));
      case ControlRequest.DescribeAliasedTables _ ->
          read(
              responder,
              _ ->
                  responder.accept(
                      ControlResponse.Tables.ofAliased(
                          state.getHistory(), state.getAppliedPosition())));
      case ControlRequest.GetDefinition lookup ->
          read(
              responder,
              _ ->
                  responder.accept(
                      HistoryQueries.capture(state).getDefinition(lookup, context.log().reader())));
      case ControlRequest.ReadRecords(String keyPrefix) ->
          read(
              responder,
              _ ->
                  responder.accept(
                      new ControlResponse.Records(
                          state.getSystemRecords().findByPrefix(keyPrefix))));
      case ControlRequest.GetChangeStatus(List<String> changeIds) ->
          read(
              responder,
              _ ->
                  responder.accept(
                      new ControlResponse.ChangeOutcomes(
                          changeIds.stream().map(this::getChangeStatus).toList())));
      case ControlRequest.ApplySchemaChanges batch ->
          write(
              responder,
              _ -> backend.executeChanges(batch, outcomes -> respondToBatch(outcomes, responder)));
      case ControlRequest.FenceRollout(String rolloutId, long epoch) ->
          write(
              responder,
              primary ->
                  primary.fenceRollout(
                      rolloutId,
                      epoch,
                      applied ->
                          responder.accept(
                              applied ? describeFence(rolloutId) : createNotLeader())));
      case ControlRequest.GetRolloutChanges(String rolloutId) ->
          read(
              responder,
              _ -> queryInBackground(queries -> queries.getRolloutChanges(rolloutId), responder));
      case ControlRequest.GetLineages(List<String> tables) ->
          read(
              responder,
              _ -> {
                SchemaHistory history = state.getHistory();
                TableLineages lineages = state.getLineages();
                queryInBackground(
                    _ -> ControlResponse.Lineages.of(history, lineages, tables), responder);
              });
      case ControlRequest.AlignLineages alignment ->
          write(
              responder,
              primary ->
                  primary.propose(
                      new LogRecord.LineagesAligned(alignment), respondWhenDone(responder)));
      case ControlRequest.ListArchivedRollouts _ ->
          read(responder, _ -> listArchivedRollouts(responder));
      case ControlRequest.ReleaseRollouts(List<String> ids) ->
          write(
              responder,
              primary ->
                  primary.propose(new LogRecord.RolloutsReleased(ids), respondWhenDone(responder)));
      case ControlRequest.WriteRecord write ->
          writeRecords(new LogRecord.RecordWrite(write), write.key(), responder);
      case ControlRequest.WriteRecords writes ->
          writeRecords(new LogRecord.RecordWrites(writes), writes.guard().key(), responder);
      case ControlRequest.TextRequest texts ->
          read(responder, _ -> backend.queryTexts(texts, responder));
      case ControlRequest.InspectTables inspection ->
          read(responder, _ -> backend.inspectTables(inspection, responder));
      case ControlRequest.ServerQuery query ->
          read(responder, _ -> backend.queryServer(query, responder));
      case ControlRequest.SourceRequest source ->
          read(responder, _ -> responder.accept(backend.handleSourceRequest(source)));
      case ControlRequest.Prune(LogPosition through) ->
          read(responder, _ -> prune(through, responder));
      case ControlRequest.TransferLeadership(int member) ->
          write(responder, _ -> transferLeadership(member, responder));
    }
  }

  private void listArchivedRollouts(Consumer<ControlResponse> responder) {
    SystemRecords records = context.state().getSystemRecords();
    queryInBackground(
        queries ->
            new ControlResponse.RolloutIds(
                Stream.of(queries.archive().listRolloutIds(), records.listRolloutsWithTexts())
                    .flatMap(List::stream)
                    .distinct()
                    .toList()),
        responder);
  }

  private void describeVersions(List<String> tables, Consumer<ControlResponse> responder) {
    if (tables.size() <= MAX_TABLES_DESCRIBED_ON_LOOP) {
      responder.accept(HistoryQueries.capture(context.state()).describeVersions(tables));
    } else {
      queryInBackground(queries -> queries.describeVersions(tables), responder);
    }
  }

  /** Runs {@code action} as a linearizable read on the leader. */
  private void read(Consumer<ControlResponse> responder, Consumer<LeaderTerm> action) {
    LeaderTerm primary = leaderTerm;
    if (primary == null) {
      responder.accept(createNotLeader());
      return;
    }
    primary.confirm(confirmed -> {
      if (confirmed) {
        action.accept(primary);
      } else {
        responder.accept(createNotLeader());
      }
    });
  }

  /** Also waits for the uncommitted entries, whose times are already in the past. */
  private void readLogged(Consumer<ControlResponse> responder, Runnable action) {
    read(
        responder,
        primary ->
            primary.awaitLogged(applied -> {
              if (applied) {
                action.run();
              } else {
                responder.accept(createNotLeader());
              }
            }));
  }

  /** Runs {@code action} on a leader that accepts proposals. */
  private void write(Consumer<ControlResponse> responder, Consumer<LeaderTerm> action) {
    if (leaderTerm == null || !leaderTerm.isActive()) {
      responder.accept(createNotLeader());
    } else if (!leaderTerm.waitUnlessProposable(() -> write(responder, action))) {
      action.accept(leaderTerm);
    }
  }

  private ChangeOutcome getChangeStatus(String changeId) {
    LogPosition position = context.state().findChangePosition(changeId);
    if (position != null) {
      return new ChangeOutcome.Saved(position);
    }
    if (backend.isChangePending(changeId)) {
      return new ChangeOutcome.Pending();
    }
    SqlException error = backend.findUnknownOutcome(changeId);
    return error == null ? new ChangeOutcome.Absent() : new ChangeOutcome.Rejected(error);
  }

  private ControlResponse describeFence(String rolloutId) {
    String reason = backend.findPendingReason(rolloutId);
    return reason == null
        ? new Done()
        : new ControlResponse.ChangeOutcomes(List.of(new ChangeOutcome.Waiting(reason)));
  }

  private void respondToBatch(
      @Nullable List<ChangeOutcome> outcomes, Consumer<ControlResponse> responder) {
    if (outcomes == null) {
      responder.accept(createNotLeader());
    } else if (outcomes.stream().allMatch(ChangeOutcome.Saved.class::isInstance)) {
      responder.accept(new ControlResponse.ChangeOutcomes(outcomes));
    } else {
      // A deposed leader may have refused a change that its successor has saved.
      read(responder, _ -> responder.accept(new ControlResponse.ChangeOutcomes(outcomes)));
    }
  }

  private void writeRecords(
      LogRecord record, String guardKey, Consumer<ControlResponse> responder) {
    int length = LogRecord.CODEC.toBytes(record).length;
    int maxBytes = context.memory().getLimits().statementBytes();
    if (length > maxBytes) {
      responder.accept(new ControlResponse.Failed(createSizeError("system record", maxBytes)));
      return;
    } else if (!backend.admitSystemRecord(
        length,
        () -> writeRecords(record, guardKey, responder),
        error -> responder.accept(new ControlResponse.Failed(error)))) {
      return;
    }
    write(
        responder,
        primary ->
            primary.propose(
                record,
                applied -> {
                  SystemRecords records = context.state().getSystemRecords();
                  long index = context.state().getAppliedIndex();
                  if (!applied) {
                    responder.accept(createNotLeader());
                  } else if (records.wasWrittenAt(index)) {
                    responder.accept(new ControlResponse.RecordWritten(index));
                  } else {
                    responder.accept(new ControlResponse.RecordConflict(records.find(guardKey)));
                  }
                }));
  }

  private void prune(LogPosition through, Consumer<ControlResponse> responder) {
    switch (HistoryQueries.capture(context.state()).findRefusal(through, context.log().reader())) {
      case null ->
          write(responder, primary -> primary.raisePruneFloor(through, respondWhenDone(responder)));
      case ControlResponse.PositionPruned _ -> responder.accept(new Done());
      case ControlResponse refusal -> responder.accept(refusal);
    }
  }

  private void transferLeadership(int member, Consumer<ControlResponse> responder) {
    if (member >= ReplicatedLog.MEMBER_COUNT) {
      responder.accept(
          new ControlResponse.Failed(
              new SqlException(SqlError.WRONG_ARGUMENTS, "Member " + member + " is outside 0..2")));
    } else if (member == context.log().leader()) {
      responder.accept(new Done());
    } else {
      host.handOver(
          member,
          succeeded ->
              responder.accept(
                  succeeded
                      ? new Done()
                      : new ControlResponse.Failed(
                          new SqlException(
                              SqlError.NO_PRIMARY,
                              "No replica took over as the primary within the election timeout"))));
    }
  }

  /** Waits briefly for an external database's changes before the requested time. */
  private void lookUpTime(
      ControlRequest.GetDefinitionAtTime lookup,
      int waitCount,
      Consumer<ControlResponse> responder) {
    readLogged(
        responder,
        () -> {
          TimeCoverage coverage = backend.findTimeCoverage();
          LogReader reader = context.log().reader();
          ClockInterval interval =
              host.checkClock()
                  .findOverlap(new ClockInterval(lookup.timeMillis(), lookup.timeMillis()));
          if (interval != null) {
            queryInBackground(queries -> queries.refuseTime(interval, reader), responder);
          } else if (coverage == null || coverage.coversTime(lookup.timeMillis())) {
            queryInBackground(
                queries -> queries.getDefinitionAtTime(lookup, coverage, reader), responder);
          } else if (lookup.timeMillis() > coverage.throughMillis()
              && waitCount < MAX_COVERAGE_WAITS) {
            context
                .loop()
                .schedule(COVERAGE_WAIT, () -> lookUpTime(lookup, waitCount + 1, responder));
          } else {
            responder.accept(new ControlResponse.PositionPruned(context.state().getPruneFloor()));
          }
        });
  }

  private void queryInBackground(
      Function<HistoryQueries, ControlResponse> query, Consumer<ControlResponse> responder) {
    if (context.log().role() == Role.RECOVERING) {
      responder.accept(
          new ControlResponse.Failed(
              new SqlException(SqlError.NO_PRIMARY, "The server is recovering")));
      return;
    }
    HistoryQueries queries = HistoryQueries.capture(context.state());
    context
        .background()
        .execute(() -> {
          ControlResponse response = query.apply(queries);
          context.loop().execute(() -> responder.accept(response));
        });
  }

  private ReplicatedLog.Completion respondWhenDone(Consumer<ControlResponse> responder) {
    return applied -> responder.accept(applied ? new Done() : createNotLeader());
  }

  private ControlResponse createNotLeader() {
    return new ControlResponse.NotLeader(context.log().term(), context.log().leader());
  }
}
