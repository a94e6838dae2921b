package io.schemalog.rollout.store;

import static io.schemalog.rollout.store.RolloutRecords.decode;
import static io.schemalog.rollout.store.RolloutRecords.decodeVersioned;
import static io.schemalog.rollout.store.RolloutRecords.encode;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.rollout.audit.MysqlBaseline;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.Mutex;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.rollout.script.RolloutCheck;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.script.ShardAgreement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of all rollouts, in shard 0's log. Each step of a rollout is one log entry: a
 * compare-and-set, with the other records that depend on it.
 *
 * <p>A rollout has a {@code spec}, a {@code state}, a {@code floors} record once it has started,
 * and an {@code active} record until it is final. The versions of the {@code active} records are
 * log indexes, so they order the queue. Thread-safe.
 */
public final class RolloutStore {
  private static final int SHARD = 0;

  private static final int RETAINED_FINAL_ROLLOUTS = 200;
  private static final int MAX_QUEUE_ENTRY_TABLES = 16;
  private static final String COUNTER_KEY = "rollout/counter";
  private static final String REQUESTS_KEY = "rollout/requests";
  private static final int RETAINED_REQUESTS = 200;

  /** A rollout's state, with the version that the next write must name. */
  public record Stored(Rollout rollout, long version) {}

  /** A new rollout or, if {@code isRepeated}, the one that the same request created before. */
  public record Creation(Stored stored, boolean isRepeated) {}

  private record CompletedRequest(long requestId, String rolloutId) {
    void encode(ByteWriter writer) {
      writer.writeLong(requestId);
      writer.writeString(rolloutId);
    }

    static CompletedRequest decode(ByteReader reader) {
      return new CompletedRequest(reader.readLong(), reader.readString());
    }
  }

  /**
   * A rollout that is not final.
   *
   * @param tables the tables that it touches, or none if only its spec lists them
   * @param scriptSize as {@link ScriptBudget} counts it; null if a release before 0.4.1 stored it
   */
  public record QueueEntry(String id, List<String> tables, @Nullable Long scriptSize) {}

  private final LeaderCaller control;

  /** Guards {@link #knownCounter}: concurrent creations would only conflict with each other. */
  private final Mutex creationLock;

  private SystemRecord knownCounter =
      new SystemRecord(COUNTER_KEY, SystemRecord.ABSENT, encode(writer -> writer.writeVarLong(0)));

  public RolloutStore(RolloutContext context) {
    this(context.control(), context.scheduler());
  }

  public RolloutStore(LeaderCaller control, Scheduler scheduler) {
    this.control = control;
    this.creationLock = new Mutex(scheduler);
  }

  /**
   * Stores and queues a new rollout, under an id that no rollout has had. Creations are serialized
   * by the counter, so at most one revert of a rollout is created, and at most one rollout for a
   * {@code requestId}; and none is created between {@code precondition}, which may throw, and this.
   */
  public Creation create(
      Function<String, Rollout> factory,
      RolloutPlan plan,
      @Nullable Long requestId,
      @Nullable Migration migration,
      Runnable precondition) {
    RolloutSpec spec = plan.spec();
    byte[] specValue = SpecFormat.encodeSpec(plan.spec());
    List<String> queueTables =
        spec.tables().size() <= MAX_QUEUE_ENTRY_TABLES ? spec.tables() : List.of();
    byte[] queueValue =
        encode(writer -> {
          writer.writeStrings(queueTables);
          writer.writeVarLong(ScriptBudget.computeSize(spec));
        });
    String revertedId = spec.revertedId();
    return creationLock.callExclusively(() -> {
      while (true) {
        long number = decode(knownCounter, ByteReader::readVarLong) + 1;
        String id = "r" + number;
        Rollout rollout = factory.apply(id);
        List<RecordUpdate> updates = new ArrayList<>();
        updates.add(RecordKind.SPEC.createUpdate(id, specValue));
        updates.add(RecordKind.STATE.createUpdate(id, RolloutRecords.encodeState(rollout)));
        updates.add(RecordKind.ACTIVE.createUpdate(id, queueValue));
        if (revertedId != null) {
          requireNotReverted(revertedId);
          updates.add(
              RecordKind.REVERTED.createUpdate(
                  revertedId, encode(writer -> writer.writeString(id))));
        }
        if (requestId != null) {
          List<CompletedRequest> requests = listCompletedRequests();
          for (CompletedRequest request : requests) {
            if (request.requestId() == requestId) {
              return new Creation(getCreatedBy(request), true);
            }
          }
          List<CompletedRequest> retained =
              Stream.concat(Stream.of(new CompletedRequest(requestId, id)), requests.stream())
                  .limit(RETAINED_REQUESTS)
                  .toList();
          updates.add(
              new RecordUpdate(
                  REQUESTS_KEY,
                  encode(writer -> writer.writeList(retained, CompletedRequest::encode))));
        }
        if (migration != null) {
          Stored started = findEarlierRollout(migration).flatMap(this::find).orElse(null);
          if (started != null) {
            return new Creation(started, true);
          }
          updates.add(migration.createUpdate(id));
        }
        precondition.run();
        byte[] counter = encode(writer -> writer.writeVarLong(number));
        ControlResponse response = write(COUNTER_KEY, knownCounter.version(), counter, updates);
        if (response instanceof ControlResponse.RecordWritten written) {
          knownCounter = new SystemRecord(COUNTER_KEY, written.version(), counter);
          return new Creation(new Stored(rollout, written.version()), false);
        }
        knownCounter = requireNonNull(((ControlResponse.RecordConflict) response).current());
        // A write that was resent after a failover conflicts with itself.
        SystemRecord existing = findRecord(RecordKind.SPEC, id).orElse(null);
        if (existing != null && Arrays.equals(existing.value(), specValue)) {
          return new Creation(new Stored(rollout, existing.version()), false);
        }
      }
    });
  }

  /** Returns the latest rollout with the {@code name}, which may no longer be retained. */
  public Optional<Migration.Stored> findMigration(String name) {
    return findRecord(Migration.getKey(name)).map(Migration.Stored::decode);
  }

  /**
   * Returns the id of the rollout that already applies {@code migration}.
   *
   * @throws RolloutException if its name is in use for other statements or shards
   */
  public Optional<String> findEarlierRollout(Migration migration) {
    return findMigration(migration.name())
        .filter(earlier -> !isAbandoned(earlier.rolloutId()))
        .map(earlier -> {
          if (!earlier.digest().equals(migration.digest())) {
            throw new RolloutException(
                "rollout %s has the name %s, but other statements or shards; choose another name"
                    .formatted(earlier.rolloutId(), migration.name()));
          }
          return earlier.rolloutId();
        });
  }

  /** Returns whether retained rollout {@code id} was rejected, cancelled or wholly reverted. */
  private boolean isAbandoned(String id) {
    RolloutStatus status = find(id).map(stored -> stored.rollout().status()).orElse(null);
    return status == RolloutStatus.REJECTED
        || status == RolloutStatus.CANCELLED
        || findRevert(id)
            .filter(revert -> revert.status() == RolloutStatus.DONE && !isAbandoned(revert.id()))
            .isPresent();
  }

  /** Returns the latest requests that created a rollout, newest first. */
  private List<CompletedRequest> listCompletedRequests() {
    return findRecord(REQUESTS_KEY)
        .map(record -> decode(record, reader -> reader.readList(CompletedRequest::decode)))
        .orElse(List.of());
  }

  private Stored getCreatedBy(CompletedRequest request) {
    return find(request.rolloutId())
        .orElseThrow(() ->
            new RolloutException(
                "an earlier attempt created rollout "
                    + request.rolloutId()
                    + ", which was rejected or is no longer retained; --dry-run repeats its check"));
  }

  /**
   * Replaces the state, unless another write has done so since {@code expected} was read. A final
   * state also leaves the queue.
   */
  public Optional<Stored> update(Stored expected, Rollout rollout) {
    return update(expected, rollout, List.of());
  }

  /** Like {@link #update}, and replaces the plot. */
  public Optional<Stored> updatePlot(Stored expected, Rollout rollout, TrafficPlot plot) {
    return update(expected, rollout, List.of(createPlotUpdate(rollout.id(), plot)));
  }

  /** Like {@link #updatePlot}, and adds {@code symptoms} to the accepted ones. */
  public Optional<Stored> updateSymptoms(
      Stored expected, Rollout rollout, TrafficPlot plot, List<Integer> symptoms) {
    Set<Integer> accepted = new TreeSet<>(getAcceptedSymptoms(rollout.id()));
    accepted.addAll(symptoms);
    byte[] value =
        encode(writer -> writer.writeList(accepted, (symptom, _) -> writer.writeVarInt(symptom)));
    return update(
        expected,
        rollout,
        List.of(
            createPlotUpdate(rollout.id(), plot),
            RecordKind.SYMPTOMS.createUpdate(rollout.id(), value)));
  }

  private static RecordUpdate createPlotUpdate(String id, TrafficPlot plot) {
    return RecordKind.TRAFFIC.createUpdate(id, encode(plot::encode));
  }

  public TrafficPlot getTrafficPlot(String id) {
    return findRecord(RecordKind.TRAFFIC, id)
        .map(record -> decode(record, TrafficPlot::decode))
        .orElse(TrafficPlot.EMPTY);
  }

  public Set<Integer> getAcceptedSymptoms(String id) {
    return findRecord(RecordKind.SYMPTOMS, id)
        .map(
            record -> Set.copyOf(decode(record, reader -> reader.readList(ByteReader::readVarInt))))
        .orElse(Set.of());
  }

  /** Like {@link #update}, and stores the check's results, which a superseded driver cannot. */
  public Optional<Stored> start(
      Stored expected, Rollout rollout, RolloutCheck check, MysqlBaseline baseline) {
    byte[] results =
        encode(writer -> {
          check.alignment().encode(writer);
          baseline.encode(writer);
        });
    return update(
        expected,
        rollout,
        List.of(
            RecordKind.FLOORS.createUpdate(rollout.id(), results),
            RecordKind.AGREEMENT.createUpdate(rollout.id(), encode(check.agreement()::encode))));
  }

  /** Like {@link #update}, and replaces the pace. */
  public Optional<Stored> updatePace(Stored expected, Rollout rollout, RolloutPace pace) {
    return update(
        expected,
        rollout,
        List.of(RecordKind.PACE.createUpdate(rollout.id(), encode(pace::encode))));
  }

  public RolloutPace getPace(String id, RolloutSpec spec) {
    return findRecord(RecordKind.PACE, id)
        .map(record -> RolloutRecords.decodeVersioned(record, RolloutPace::decode))
        .orElse(spec.pace());
  }

  private Optional<Stored> update(Stored expected, Rollout rollout, List<RecordUpdate> others) {
    List<RecordUpdate> updates = new ArrayList<>(others);
    if (rollout.status().isFinal()) {
      updates.add(RecordKind.ACTIVE.createUpdate(rollout.id(), null));
    }
    byte[] value = RolloutRecords.encodeState(rollout);
    ControlResponse response =
        write(RecordKind.STATE.getKey(rollout.id()), expected.version(), value, updates);
    if (response instanceof ControlResponse.RecordWritten written) {
      return Optional.of(new Stored(rollout, written.version()));
    }
    // A write that was resent after a failover conflicts with itself.
    return Optional.ofNullable(((ControlResponse.RecordConflict) response).current())
        .filter(current -> Arrays.equals(current.value(), value))
        .map(current -> new Stored(rollout, current.version()));
  }

  /**
   * Cancels a stopped and fenced rollout for its revert, which was checked in {@code epoch}.
   *
   * @throws SqlException if it has been resumed since, so that the check may have missed a shard
   */
  public void cancelForRevert(String id, long epoch) {
    while (true) {
      Stored stored = get(id);
      Rollout rollout = stored.rollout();
      boolean isCancelled =
          rollout.status() == RolloutStatus.CANCELLED
              || rollout.status() == RolloutStatus.CANCELLING;
      if (rollout.epoch() == epoch
          ? rollout.status().isFinal()
          : isCancelled && rollout.epoch() == epoch + 1) {
        return;
      } else if (rollout.epoch() != epoch) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "rollout "
                + id
                + " was resumed or cancelled while its revert was checked; nothing was reverted, so repeat 'rollout revert'");
      }
      update(
          stored, rollout.withStatus(RolloutStatus.CANCELLED, null).withDriver(rollout.driver()));
    }
  }

  public Optional<Stored> find(String id) {
    return findRecord(RecordKind.STATE, id)
        .map(record -> new Stored(decode(record, Rollout::decode), record.version()));
  }

  public Stored get(String id) {
    return find(id).orElseThrow(() -> RolloutException.createUnknown(id));
  }

  public RolloutSpec getSpec(String id) {
    return findSpec(id).orElseThrow(() -> RolloutException.createUnknown(id));
  }

  public Optional<RolloutSpec> findSpec(String id) {
    return findRecord(RecordKind.SPEC, id)
        .map(record -> decodeVersioned(record, SpecFormat::decodeSpec));
  }

  /** Returns what a {@code resume} must check, unless rollout {@code id} cannot be resumed. */
  public Optional<UsageRequirement> findUsageRequirement(String id) {
    return findRecord(RecordKind.ACTIVE, id)
        .flatMap(_ -> findSpec(id))
        .map(RolloutSpec::usageRequirement);
  }

  /** Returns the rollouts that are not final, in queue order. */
  public List<QueueEntry> listQueue() {
    return readRecords(RecordKind.ACTIVE.getPrefix()).stream()
        .sorted(Comparator.comparingLong(SystemRecord::version))
        .map(record ->
            decode(
                record,
                reader ->
                    new QueueEntry(
                        RecordKind.ACTIVE.parseId(record),
                        reader.readStrings(),
                        reader.remaining() == 0 ? null : reader.readVarLong())))
        .toList();
  }

  /** Returns all rollouts, oldest first. */
  public List<Rollout> list() {
    return listTimed().stream().map(TimedRollout::rollout).toList();
  }

  public List<TimedRollout> listTimed() {
    return readRecords(RecordKind.STATE.getPrefix()).stream()
        .map(RolloutRecords::decodeState)
        .sorted(
            Comparator.comparingLong(timed -> Long.parseLong(timed.rollout().id().substring(1))))
        .toList();
  }

  /** Returns whether rollout {@code id} started when pruning still discarded its changes. */
  public boolean predatesArchive(String id) {
    return findRecord(RecordKind.UNDO, id).isPresent();
  }

  public Optional<ShardAgreement> findAgreement(String id) {
    return findRecord(RecordKind.AGREEMENT, id)
        .map(record -> decode(record, ShardAgreement::decode));
  }

  public ColumnAlignment getColumnAlignment(String id) {
    return findRecord(RecordKind.FLOORS, id)
        .map(record -> decode(record, ColumnAlignment::decode))
        .orElse(ColumnAlignment.NONE);
  }

  public MysqlBaseline getMysqlBaseline(String id) {
    return findRecord(RecordKind.FLOORS, id)
        .map(record ->
            decodeVersioned(
                record,
                (reader, formatVersion) -> {
                  var _ = ColumnAlignment.decode(reader);
                  return MysqlBaseline.decode(reader, formatVersion);
                }))
        .orElse(MysqlBaseline.UNKNOWN);
  }

  /** Returns the latest revert of rollout {@code id}. */
  public Optional<Rollout> findRevert(String id) {
    return findRecord(RecordKind.REVERTED, id)
        .flatMap(record -> find(decode(record, ByteReader::readString)))
        .map(Stored::rollout);
  }

  /** Returns the id of the latest revert of each rollout that has one. */
  public Map<String, String> mapRevertIds() {
    return readRecords(RecordKind.REVERTED.getPrefix()).stream()
        .collect(
            Collectors.toMap(
                record -> RecordKind.REVERTED.parseId(record),
                record -> decode(record, ByteReader::readString)));
  }

  /** Throws a {@link RolloutException} if rollout {@code id} has a revert that was not given up. */
  public void requireNotReverted(String id) {
    findRevert(id)
        .filter(revert ->
            revert.status() != RolloutStatus.REJECTED && revert.status() != RolloutStatus.CANCELLED)
        .ifPresent(revert -> {
          throw new RolloutException("rollout " + id + " is already reverted by " + revert.id());
        });
  }

  /** Deletes a final rollout. */
  public void delete(String id) {
    findRecord(RecordKind.STATE, id).ifPresent(state -> deleteAll(List.of(state)));
  }

  /** Deletes the final rollouts other than those that finished last. */
  void deleteOldRollouts() {
    deleteAll(
        readRecords(RecordKind.STATE.getPrefix()).stream()
            .filter(state -> decode(state, Rollout::decode).status().isFinal())
            .sorted(Comparator.comparingLong(SystemRecord::version).reversed())
            .skip(RETAINED_FINAL_ROLLOUTS)
            .toList());
  }

  /** A conflict means that another router deletes the same rollouts. */
  private void deleteAll(List<SystemRecord> states) {
    if (states.isEmpty()) {
      return;
    }
    List<String> ids = states.stream().map(RecordKind.STATE::parseId).toList();
    List<RecordUpdate> deletions = new ArrayList<>();
    for (String id : ids) {
      for (RecordKind kind : RecordKind.values()) {
        deletions.add(kind.createUpdate(id, null));
      }
    }
    readRecords(Migration.KEY_PREFIX).stream()
        .map(Migration.Stored::decode)
        .filter(named -> ids.contains(named.rolloutId()) && isAbandoned(named.rolloutId()))
        .forEach(named -> deletions.add(new RecordUpdate(named.key(), null)));
    write(states.getFirst().key(), states.getFirst().version(), null, deletions);
  }

  private ControlResponse write(
      String key, long expectedVersion, byte @Nullable [] value, List<RecordUpdate> updates) {
    return control.callLeader(
        SHARD,
        new ControlRequest.WriteRecords(
            new ControlRequest.WriteRecord(key, expectedVersion, value), updates));
  }

  private Optional<SystemRecord> findRecord(RecordKind kind, String id) {
    return findRecord(kind.getKey(id));
  }

  private Optional<SystemRecord> findRecord(String key) {
    return readRecords(key).stream().findFirst();
  }

  private List<SystemRecord> readRecords(String keyPrefix) {
    return control
        .callLeader(SHARD, new ControlRequest.ReadRecords(keyPrefix), ControlResponse.Records.class)
        .records();
  }
}
