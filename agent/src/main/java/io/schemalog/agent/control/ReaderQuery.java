package io.schemalog.agent.control;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.state.TimedChange;
import io.schemalog.agent.state.Timeline;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderProgress;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.replication.LogReader;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares readers' positions with the log at one moment. Immutable and thread-safe. */
record ReaderQuery(
    SchemaHistory history,
    Timeline timeline,
    long floorIndex,
    long lastEventIndex,
    long lastAtRiskIndex,
    long atRiskLagMillis,
    long nowMillis,
    List<SystemRecord> stored,
    List<ReaderRecord> observed) {
  static ReaderQuery capture(AgentContext context, Collection<ReaderRecord> observed) {
    ShardState state = context.state();
    LogReader log = context.log().reader();
    long excessIndex = log.findPruneIndexForSize(context.options().logSizeLimit() / 4 * 3);
    return new ReaderQuery(
        state.getHistory(),
        state.getTimeline(),
        state.getPruneFloor().index(),
        state.getLastEventIndex(),
        excessIndex > log.baseIndex() ? excessIndex : -1,
        context.options().logRetention().toMillis() / 4 * 3,
        System.currentTimeMillis(),
        state.getSystemRecords().findByPrefix(ReaderRecord.KEY_PREFIX),
        List.copyOf(observed));
  }

  /** Returns the lag of a reader that has taken nothing since {@code record} was made. */
  static long computeLagMillis(ReaderRecord record, long lastEventIndex, long nowMillis) {
    return record.index() >= lastEventIndex
        ? 0
        : record.lagMillis() + Math.max(0, nowMillis - record.seenMillis());
  }

  ControlResponse listReaders() {
    return new ControlResponse.Readers(
        history.knownIndex(),
        lastEventIndex,
        stored.stream()
            .map(record -> evaluateRecord(ReaderRecord.fromRecord(record).withConnected(false)))
            .toList(),
        observed.stream().map(this::evaluateRecord).toList());
  }

  private ReaderProgress evaluateRecord(ReaderRecord record) {
    long lagMillis =
        record.isConnected()
            ? record.lagMillis()
            : computeLagMillis(record, lastEventIndex, nowMillis);
    ReaderProgress.Retention retention = ReaderProgress.Retention.RETAINED;
    if (record.index() < floorIndex) {
      retention = ReaderProgress.Retention.PRUNED;
    } else if (record.index() <= lastAtRiskIndex || lagMillis > atRiskLagMillis) {
      retention = ReaderProgress.Retention.AT_RISK;
    }
    return new ReaderProgress(record, lagMillis, retention, findUnpassedChange(record));
  }

  private @Nullable String findUnpassedChange(ReaderRecord record) {
    for (TimedChange change : timeline.getChangesAfter(history, record.index())) {
      if (change.tables().stream().anyMatch(table -> record.filter().matches(table.name()))) {
        String rolloutId = change.origin().rolloutId();
        return rolloutId != null ? rolloutId : change.position().toString();
      }
    }
    return null;
  }
}
