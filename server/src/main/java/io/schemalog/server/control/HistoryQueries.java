package io.schemalog.server.control;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers questions about the retained history. Each instance is immutable and thread-safe. */
record HistoryQueries(
    SchemaHistory history,
    RolloutArchive archive,
    LogPosition appliedPosition,
    LogPosition pruneFloor) {
  private static final int PAGE_ITEMS = 2_000;
  private static final int PAGE_DDL_CHARACTERS = 4 << 20;

  static HistoryQueries capture(ShardState state) {
    return new HistoryQueries(
        state.getHistory(), state.getRolloutArchive(), state.appliedPosition(), state.pruneFloor());
  }

  ControlResponse listTables() {
    return new ControlResponse.Tables(
        appliedPosition, history.getVersionsAt(appliedPosition.index()));
  }

  ControlResponse describeTables(List<String> names) {
    return ControlResponse.Tables.of(history, names, appliedPosition);
  }

  ControlResponse getRolloutChanges(String rolloutId) {
    return ControlResponse.RolloutChanges.of(rolloutId, history, archive, appliedPosition);
  }

  ControlResponse listArchivedRollouts() {
    return new ControlResponse.RolloutIds(archive.listRolloutIds());
  }

  ControlResponse getHistoryPage(ControlRequest.GetHistory request) {
    List<HistoryItem> items = new ArrayList<>();
    long characterCount = 0;
    for (SavedChange change :
        history.getChangesAfter(Math.max(request.afterIndex(), pruneFloor.index()))) {
      if (items.size() >= PAGE_ITEMS || characterCount >= PAGE_DDL_CHARACTERS) {
        return new ControlResponse.History(items, true);
      }
      for (TableTransition table : change.tables()) {
        if (request.table() == null || request.table().equals(table.name())) {
          TableVersion version = table.after();
          items.add(
              new HistoryItem(
                  change.position(),
                  table.name(),
                  version == null ? null : version.fingerprint(),
                  change.ddl(),
                  change.rolloutId()));
          characterCount += change.ddl().length();
        }
      }
    }
    return new ControlResponse.History(items, false);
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

  /** Returns why {@code position} is not a retained one of the confirmed primary's log, or null. */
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
