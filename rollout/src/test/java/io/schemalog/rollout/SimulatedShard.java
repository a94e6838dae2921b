package io.schemalog.rollout;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.control.VersionReference;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard's control service, without rows, replication or threads. */
public final class SimulatedShard {
  /** A defect that the simulation's checks must detect. */
  public enum Defect {
    NONE,
    IGNORES_FENCES,
    PRUNES_WITHOUT_ARCHIVE,
    IGNORES_EXPECTED_VERSION_OF_DROP
  }

  private final int shard;
  private final Defect defect;
  private final Map<String, SystemRecord> records = new TreeMap<>();
  private final Map<String, Long> fences = new HashMap<>();
  private final List<SavedChange> savedChanges = new ArrayList<>();
  private SchemaHistory history;
  private RolloutArchive archive = RolloutArchive.EMPTY;
  private long lastIndex;

  TableLineages lineages = TableLineages.EMPTY;

  SimulatedShard(int shard, Defect defect) {
    this.shard = shard;
    this.defect = defect;
    this.history = SchemaHistory.empty(shard);
  }

  /** Gives it the lineages of an upgrade after an eviction, which finds only rollouts' changes. */
  void replayLineages() {
    lineages = TableLineages.createUnknown(1);
    for (SavedChange change : savedChanges) {
      lineages = change.rolloutId() == null ? lineages : lineages.apply(change, 1);
    }
  }

  /** Returns the ids of the changes that the rollout has ever saved here, in order. */
  List<String> listSavedIds(String rolloutId) {
    return savedChanges.stream()
        .filter(change -> rolloutId.equals(change.rolloutId()))
        .map(SavedChange::changeId)
        .toList();
  }

  List<String> listArchivedIds() {
    return archive.listRolloutIds();
  }

  Map<String, TableVersion> getTables() {
    return history.getVersionsAt(history.knownIndex());
  }

  @Nullable TableDefinition findDefinition(Fingerprint fingerprint) {
    return history.findDefinition(fingerprint);
  }

  /** Runs a statement outside any rollout. */
  void execute(String sql) {
    List<TableChange> tables =
        DdlResolver.parse(sql, DdlRules.forCluster(2)).resolve(getTables(), Instant.EPOCH);
    applyChange(new SchemaChange("direct" + lastIndex, sql, null, tables), 0, false);
  }

  void prune() {
    if (defect != Defect.PRUNES_WITHOUT_ARCHIVE) {
      archive = archive.addThrough(history, lastIndex);
    }
    history = history.pruneThrough(lastIndex);
  }

  public ControlResponse handleRequest(ControlRequest request) {
    LogPosition position = new LogPosition(shard, 1, lastIndex);
    return switch (request) {
      case ControlRequest.DescribeTables(List<String> names) ->
          ControlResponse.Tables.of(history, names, position);
      case ControlRequest.DescribeVersions(List<String> names) ->
          new ControlResponse.Versions(position, VersionReference.listCurrent(history, names));
      case ControlRequest.DescribeAliasedTables _ ->
          ControlResponse.Tables.ofAliased(history, position);
      case ControlRequest.GetRolloutChanges(String id) ->
          ControlResponse.RolloutChanges.of(id, history, archive, position);
      case ControlRequest.GetChangeStatus(List<String> ids) ->
          new ControlResponse.ChangeOutcomes(ids.stream().map(this::getStatus).toList());
      case ControlRequest.ApplySchemaChanges batch ->
          new ControlResponse.ChangeOutcomes(
              batch.encodedChanges().stream()
                  .map(bytes -> SchemaChange.decode(new ByteReader(bytes)))
                  .map(change -> applyChange(change, batch.epoch(), batch.validateOnly()))
                  .toList());
      case ControlRequest.FenceRollout(String id, long epoch) -> {
        fences.merge(id, defect == Defect.IGNORES_FENCES ? 0 : epoch, Math::max);
        yield new ControlResponse.Done();
      }
      case ControlRequest.GetLineages(List<String> names) ->
          ControlResponse.Lineages.of(history, lineages, names);
      case ControlRequest.AlignLineages(
              String id,
              List<ControlRequest.AlignLineages.Table> tables) -> {
        for (ControlRequest.AlignLineages.Table table : tables) {
          TableVersion current = history.findCurrent(table.name());
          if (current != null && current.index() == table.expectedIndex()) {
            lineages = lineages.align(table.name(), id, table.nameKeys());
          }
        }
        yield new ControlResponse.Done();
      }
      case ControlRequest.ListArchivedRollouts _ ->
          new ControlResponse.RolloutIds(listArchivedIds());
      case ControlRequest.ReleaseRollouts(List<String> ids) -> {
        archive = archive.release(ids);
        yield new ControlResponse.Done();
      }
      case ControlRequest.ReadRecords(String prefix) ->
          new ControlResponse.Records(
              records.values().stream().filter(record -> record.key().startsWith(prefix)).toList());
      case ControlRequest.WriteRecords writes -> writeRecords(writes);
      default -> throw new AssertionError("unexpected request " + request);
    };
  }

  private ChangeOutcome getStatus(String changeId) {
    LogPosition position = archive.findChangePosition(history, changeId);
    return position == null ? new ChangeOutcome.Absent() : new ChangeOutcome.Saved(position);
  }

  private ChangeOutcome applyChange(SchemaChange requested, long epoch, boolean validateOnly) {
    SchemaChange change =
        defect == Defect.IGNORES_EXPECTED_VERSION_OF_DROP ? retargetDrop(requested) : requested;
    if (getStatus(change.changeId()) instanceof ChangeOutcome.Saved saved) {
      return saved;
    }
    ChangeCheck check = history.check(change);
    if (check instanceof ChangeCheck.Conflict(String table)) {
      return new ChangeOutcome.Stale(table);
    }
    long fenceEpoch = fences.getOrDefault(change.rolloutId(), 0L);
    if (epoch < fenceEpoch) {
      return new ChangeOutcome.Fenced(fenceEpoch);
    }
    if (validateOnly || check instanceof ChangeCheck.NoEffect) {
      return new ChangeOutcome.NoEffect();
    }
    history = history.apply(change, new LogPosition(shard, 1, ++lastIndex));
    savedChanges.add(history.findChange(lastIndex));
    lineages = lineages.apply(savedChanges.getLast(), 1);
    return getStatus(change.changeId());
  }

  private SchemaChange retargetDrop(SchemaChange change) {
    if (change.tables().size() == 1
        && change.tables().getFirst() instanceof TableChange.Drop drop
        && getTables().containsKey(drop.name())) {
      List<TableChange> tables =
          List.of(new TableChange.Drop(drop.name(), getTables().get(drop.name()).index()));
      return new SchemaChange(change.changeId(), change.ddl(), change.rolloutId(), tables);
    }
    return change;
  }

  private ControlResponse writeRecords(ControlRequest.WriteRecords writes) {
    ControlRequest.WriteRecord guard = writes.guard();
    SystemRecord current = records.get(guard.key());
    if (guard.expectedVersion() != (current == null ? SystemRecord.ABSENT : current.version())) {
      return new ControlResponse.RecordConflict(current);
    }
    lastIndex++;
    updateRecord(new RecordUpdate(guard.key(), guard.value()));
    writes.updates().forEach(this::updateRecord);
    return new ControlResponse.RecordWritten(lastIndex);
  }

  private void updateRecord(RecordUpdate update) {
    records.compute(
        update.key(),
        (key, _) ->
            update.value() == null ? null : new SystemRecord(key, lastIndex, update.value()));
  }
}
