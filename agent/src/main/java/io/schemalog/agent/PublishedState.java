package io.schemalog.agent;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderClock;
import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.EndCheck;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.state.TimedChange;
import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.tracker.Heartbeat;
import io.schemalog.tracker.PublisherHost;
import io.schemalog.tracker.TableLineage;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The applied state as the schema publisher and the stream service see it. */
record PublishedState(
    AgentContext context,
    ShardBackend backend,
    BooleanSupplier applyDelayed,
    LongSupplier proposalLagMillis,
    Supplier<LeaderClock> leaderClock)
    implements PublisherHost, StreamSource {
  static ServerRole toServerRole(Role role) {
    return switch (role) {
      case RECOVERING -> ServerRole.RECOVERING;
      case REPLICA -> ServerRole.REPLICA;
      case PRIMARY -> ServerRole.PRIMARY;
    };
  }

  @Override
  public SchemaHistory getHistory() {
    return context.state().getHistory();
  }

  @Override
  public TableLineage getLineage(String table) {
    return context.state().getTimeline().getLineage(getHistory(), table);
  }

  @Override
  public Map<String, String> mapMisplacedTables() {
    Placement placement = backend.findPlacement();
    if (placement == null) {
      return Map.of();
    }
    TableLineages lineages = context.state().getLineages();
    Map<String, String> formerNames = new HashMap<>();
    for (String table : lineages.listRenamedTables()) {
      String name = placement.findConflictingName(table, lineages.listFormerNames(table));
      if (name != null) {
        formerNames.put(table, name);
      }
    }
    return formerNames;
  }

  @Override
  public Iterable<TimedChange> getTimedChanges() {
    return context.state().getTimeline().getChangesAfter(getHistory(), 0);
  }

  @Override
  public Optional<Boolean> containsPosition(LogPosition position) {
    long index = position.index();
    long term = context.log().reader().findTerm(index);
    if (term == ReplicatedLog.NO_TERM && index <= context.state().getAppliedIndex()) {
      term = context.state().getTerms().findTerm(index);
    }
    return term == ReplicatedLog.NO_TERM ? Optional.empty() : Optional.of(term == position.term());
  }

  @Override
  public Heartbeat getHeartbeat() {
    ReplicatedLog log = context.log();
    return new Heartbeat(
        log.term(),
        toServerRole(log.role()),
        context.state().getAppliedIndex(),
        context.state().getSchemaIndex(),
        Math.max(log.lagMillis(), proposalLagMillis.getAsLong()));
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    context.log().confirmLeadership(callback::accept);
  }

  @Override
  public LogPosition getAppliedPosition() {
    return context.state().getAppliedPosition();
  }

  @Override
  public LogPosition getPruneFloor() {
    return context.state().getPruneFloor();
  }

  @Override
  public boolean hasApplyDelay() {
    return applyDelayed.getAsBoolean();
  }

  @Override
  public @Nullable String findStopAfter(long index) {
    String reason = backend.findStopReason();
    return reason == null || index < context.state().getLastEventIndex()
        ? null
        : "the shard is stopped: " + reason;
  }

  @Override
  public MemoryBudget getMemory() {
    return context.memory();
  }

  @Override
  public Instant getTime() {
    return Instant.ofEpochMilli(context.log().readClockMillis());
  }

  @Override
  public ClockIntervals checkClock() {
    return leaderClock.get().checkClock();
  }

  @Override
  public OptionalLong findCommitIndex(long ageMillis) {
    return leaderClock.get().findCommitIndex(ageMillis);
  }

  @Override
  public void openRowSnapshot(
      TableFilter filter, Consumer<RowSnapshot> onOpened, Consumer<String> onFailed) {
    backend.openRowSnapshot(filter, onOpened, onFailed);
  }

  @Override
  public @Nullable TimeCoverage findTimeCoverage() {
    return backend.findTimeCoverage();
  }

  @Override
  public EndCheck createEndCheck() {
    return backend.createEndCheck();
  }

  @Override
  public @Nullable TableFilter findRecordedFilter(String name) {
    var record = context.state().getSystemRecords().find(ReaderRecord.getKey(name));
    return record == null ? null : ReaderRecord.fromRecord(record).filter();
  }

  @Override
  public boolean hasForeignKeys() {
    return backend.hasForeignKeys();
  }
}
