package io.schemalog.agent.control;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.AmbiguousTimes;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.state.TimedChange;
import io.schemalog.agent.state.Timeline;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.VersionReference;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers questions about the history. Each instance is immutable and thread-safe. */
record HistoryQueries(
    SchemaHistory history,
    RolloutArchive archive,
    Timeline timeline,
    LogPosition appliedPosition,
    LogPosition pruneFloor) {
  private static final int PAGE_ITEMS = 2_000;
  private static final int PAGE_DDL_CHARACTERS = 4 << 20;

  static HistoryQueries capture(ShardState state) {
    return new HistoryQueries(
        state.getHistory(),
        state.getRolloutArchive(),
        state.getTimeline(),
        state.getAppliedPosition(),
        state.getPruneFloor());
  }

  ControlResponse listTables() {
    return new ControlResponse.Tables(
        appliedPosition, history.getVersionsAt(appliedPosition.index()));
  }

  ControlResponse describeTables(List<String> names) {
    return ControlResponse.Tables.of(history, names, appliedPosition);
  }

  ControlResponse describeVersions(List<String> names) {
    return new ControlResponse.Versions(
        appliedPosition, VersionReference.listCurrent(history, names));
  }

  ControlResponse getRolloutChanges(String rolloutId) {
    return ControlResponse.RolloutChanges.of(rolloutId, history, archive, appliedPosition);
  }

  ControlResponse getHistoryPage(ControlRequest.GetHistory request, LogReader reader) {
    List<HistoryItem> items = new ArrayList<>();
    long characterCount = 0;
    for (TimedChange change : timeline.getChangesAfter(history, request.afterIndex())) {
      if (items.size() >= PAGE_ITEMS || characterCount >= PAGE_DDL_CHARACTERS) {
        return new ControlResponse.History(items, true, timeline.findLastEvicted());
      }
      for (TimedChange.Table table : change.tables()) {
        if (request.table() == null || request.table().equals(table.name())) {
          long timeMillis =
              change.timeMillis() != Timeline.UNKNOWN_TIME
                  ? change.timeMillis()
                  : readEntryTime(reader, change.position().index());
          items.add(
              new HistoryItem(
                  change.position(),
                  timeMillis,
                  table.name(),
                  table.after(),
                  change.ddl(),
                  change.origin()));
          characterCount += change.ddl().length();
        }
      }
    }
    return new ControlResponse.History(items, false, timeline.findLastEvicted());
  }

  ControlResponse getDefinitionAtTime(
      ControlRequest.GetDefinitionAtTime request,
      @Nullable TimeCoverage coverage,
      LogReader reader) {
    long savingTimeIndex = coverage == null ? 0 : coverage.savingTimeIndex();
    if (coverage != null
        && coverage.attachedIndex() > 0
        && coverage.attachedIndex() <= savingTimeIndex
        && request.timeMillis() < readEntryTime(reader, coverage.attachedIndex())) {
      return new ControlResponse.PositionPruned(pruneFloor);
    }
    VersionLookup lookup =
        timeline.findVersion(
            history,
            request.table(),
            request.timeMillis(),
            index -> readEntryTime(reader, index),
            savingTimeIndex);
    return switch (lookup) {
      case VersionLookup.Found(TableVersion version) ->
          new ControlResponse.Tables(appliedPosition, Map.of(request.table(), version));
      case VersionLookup.Absent _ -> new ControlResponse.Tables(appliedPosition, Map.of());
      case VersionLookup.Pruned _, VersionLookup.NotYetKnown _ ->
          new ControlResponse.PositionPruned(pruneFloor);
    };
  }

  ControlResponse refuseTime(ClockInterval interval, LogReader reader) {
    try {
      return new ControlResponse.Failed(
          new SqlException(
              SqlError.WRONG_ARGUMENTS,
              "The time is ambiguous: "
                  + AmbiguousTimes.describeInterval(
                      interval, reader, pruneFloor, appliedPosition)));
    } catch (LogReadException _) {
      return new ControlResponse.PositionPruned(pruneFloor);
    }
  }

  private static long readEntryTime(LogReader reader, long index) {
    try {
      List<LogEntry> entries = reader.openCursor(index).read(index, 1);
      if (entries.isEmpty()) {
        return Timeline.UNKNOWN_TIME;
      }
      LogEntry entry = entries.getFirst();
      return LogRecord.getCommitMillis(LogRecord.decode(entry.payload()), entry.timestampMillis());
    } catch (LogReadException _) {
      return Timeline.UNKNOWN_TIME;
    }
  }

  ControlResponse getDefinition(ControlRequest.GetDefinition request, LogReader reader) {
    LogPosition position = request.position();
    ControlResponse refusal = findRefusal(position, reader);
    if (refusal != null) {
      return refusal;
    }
    return switch (history.findVersion(request.table(), position.index())) {
      case VersionLookup.Found(TableVersion version) ->
          new ControlResponse.Tables(position, Map.of(request.table(), version));
      case VersionLookup.Absent _ -> new ControlResponse.Tables(position, Map.of());
      case VersionLookup.Pruned _, VersionLookup.NotYetKnown _ ->
          throw new IllegalStateException(
              "the history does not cover retained position " + position);
    };
  }

  /** Returns why {@code position} is not a retained one of the confirmed leader's log, or null. */
  @Nullable ControlResponse findRefusal(LogPosition position, LogReader reader) {
    if (position.shard() != appliedPosition.shard()) {
      return new ControlResponse.ForeignPosition(
          "position " + position + " is not of shard " + appliedPosition.shard());
    }
    if (position.index() < pruneFloor.index()) {
      return new ControlResponse.PositionPruned(pruneFloor);
    }
    if (position.index() > appliedPosition.index()) {
      return new ControlResponse.ForeignPosition(
          "position " + position + " is past the end of the log, " + appliedPosition);
    }
    long term =
        position.index() == appliedPosition.index()
            ? appliedPosition.term()
            : reader.findTerm(position.index());
    if (term == ReplicatedLog.NO_TERM) {
      return new ControlResponse.Failed(
          new SqlException(
              SqlError.NO_PRIMARY,
              "The primary is still copying its log, and cannot check position " + position));
    }
    return term == position.term()
        ? null
        : new ControlResponse.ForeignPosition(
            "position " + position + " is not in this log, whose entry has term " + term);
  }
}
