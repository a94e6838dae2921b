package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records of all rollouts, in shard 0's log. Every write is a compare-and-set.
 *
 * <p>A rollout has a {@code spec}, a {@code state}, an {@code undo} record once it has started, and
 * an empty {@code active} record until it is final. The versions of the {@code active} records are
 * log indexes, so they order the queue. Thread-safe.
 */
final class RolloutStore {
  private static final int SHARD = 0;
  private static final int FORMAT_VERSION = 1;
  private static final int RETAINED_FINAL_ROLLOUTS = 200;
  private static final String COUNTER_KEY = "rollout/counter";

  private enum Kind {
    ACTIVE,
    SPEC,
    UNDO,
    FLOORS,
    REVERTED,
    STATE
  }

  /** A rollout's state, with the version that the next write must name. */
  record Stored(Rollout rollout, long version) {}

  private final ControlClient control;
  private volatile SystemRecord knownCounter =
      new SystemRecord(COUNTER_KEY, SystemRecord.ABSENT, encode(writer -> writer.writeVarLong(0)));

  RolloutStore(ControlClient control) {
    this.control = control;
  }

  /** Returns a number that no rollout has had. A lost response skips one. */
  long allocateNumber() {
    while (true) {
      SystemRecord counter = knownCounter;
      long number = decode(counter, ByteReader::readVarLong) + 1;
      byte[] value = encode(writer -> writer.writeVarLong(number));
      ControlResponse response =
          control.callPrimary(
              SHARD, new ControlRequest.WriteRecord(COUNTER_KEY, counter.version(), value));
      if (response instanceof ControlResponse.RecordWritten written) {
        knownCounter = new SystemRecord(COUNTER_KEY, written.version(), value);
        return number;
      }
      knownCounter = requireNonNull(((ControlResponse.RecordConflict) response).current());
    }
  }

  /** Stores a new rollout. It enters the queue last, when its other records exist. */
  Stored create(Rollout rollout, RolloutSpec spec) {
    put(Kind.SPEC, rollout.id(), encode(spec::encode));
    Stored stored = new Stored(rollout, put(Kind.STATE, rollout.id(), encode(rollout::encode)));
    put(Kind.ACTIVE, rollout.id(), encode(_ -> {}));
    return stored;
  }

  /** Replaces the state, unless another write has done so since {@code expected} was read. */
  Optional<Stored> update(Stored expected, Rollout rollout) {
    byte[] value = encode(rollout::encode);
    ControlResponse response =
        control.callPrimary(
            SHARD,
            new ControlRequest.WriteRecord(
                getKey(Kind.STATE, rollout.id()), expected.version(), value));
    if (response instanceof ControlResponse.RecordWritten written) {
      return Optional.of(new Stored(rollout, written.version()));
    }
    // A write that was resent after a failover conflicts with itself.
    return Optional.ofNullable(((ControlResponse.RecordConflict) response).current())
        .filter(current -> Arrays.equals(current.value(), value))
        .map(current -> new Stored(rollout, current.version()));
  }

  Optional<Stored> find(String id) {
    return findRecord(Kind.STATE, id)
        .map(record -> new Stored(decode(record, Rollout::decode), record.version()));
  }

  Stored get(String id) {
    return find(id).orElseThrow(() -> createUnknownError(id));
  }

  RolloutSpec getSpec(String id) {
    return findSpec(id).orElseThrow(() -> createUnknownError(id));
  }

  Optional<RolloutSpec> findSpec(String id) {
    return findRecord(Kind.SPEC, id).map(record -> decode(record, RolloutSpec::decode));
  }

  /** Returns the ids of the rollouts that are not final, in queue order. */
  List<String> listActiveIds() {
    return readRecords(getPrefix(Kind.ACTIVE)).stream()
        .sorted(Comparator.comparingLong(SystemRecord::version))
        .map(record ->
            record.key().substring(getPrefix(Kind.ACTIVE).length(), record.key().length() - 1))
        .toList();
  }

  /** Returns all rollouts, oldest first, except those whose creator failed before queueing them. */
  List<Rollout> list() {
    List<String> activeIds = listActiveIds();
    return readRecords(getPrefix(Kind.STATE)).stream()
        .map(record -> decode(record, Rollout::decode))
        .filter(
            rollout -> rollout.status() != RolloutStatus.QUEUED || activeIds.contains(rollout.id()))
        .sorted(Comparator.comparingLong(rollout -> Long.parseLong(rollout.id().substring(1))))
        .toList();
  }

  void putUndoScripts(String id, List<UndoScript> scripts) {
    put(Kind.UNDO, id, encode(writer -> writer.writeList(scripts, UndoScript::encode)));
  }

  List<UndoScript> getUndoScripts(String id) {
    return decode(
        findRecord(Kind.UNDO, id).orElseThrow(() -> createUnknownError(id)),
        reader -> reader.readList(UndoScript::decode));
  }

  /** Most rollouts have no floors, and then no record. */
  void putColumnIdFloors(String id, ColumnIdFloors floors) {
    if (!floors.equals(ColumnIdFloors.NONE)) {
      put(Kind.FLOORS, id, encode(floors::encode));
    }
  }

  ColumnIdFloors getColumnIdFloors(String id) {
    return findRecord(Kind.FLOORS, id)
        .map(record -> decode(record, ColumnIdFloors::decode))
        .orElse(ColumnIdFloors.NONE);
  }

  void putRevertId(String id, String revertId) {
    put(Kind.REVERTED, id, encode(writer -> writer.writeString(revertId)));
  }

  Optional<String> findRevertId(String id) {
    return findRecord(Kind.REVERTED, id).map(record -> decode(record, ByteReader::readString));
  }

  /** Lets the rollouts that queue behind a final one start. */
  void leaveQueue(String id) {
    put(Kind.ACTIVE, id, null);
  }

  void delete(String id) {
    for (Kind kind : Kind.values()) {
      put(kind, id, null);
    }
  }

  void deleteOldRollouts() {
    list().reversed().stream()
        .filter(rollout -> rollout.status().isFinal())
        .skip(RETAINED_FINAL_ROLLOUTS)
        .forEach(rollout -> delete(rollout.id()));
  }

  /** Writes or deletes a record whatever its version, and returns the new version. */
  private long put(Kind kind, String id, byte @Nullable [] value) {
    long version = SystemRecord.ABSENT;
    while (true) {
      ControlResponse response =
          control.callPrimary(
              SHARD, new ControlRequest.WriteRecord(getKey(kind, id), version, value));
      if (response instanceof ControlResponse.RecordWritten written) {
        return written.version();
      }
      SystemRecord current = ((ControlResponse.RecordConflict) response).current();
      if (current != null && Arrays.equals(current.value(), value)) {
        return current.version();
      }
      version = current == null ? SystemRecord.ABSENT : current.version();
    }
  }

  private Optional<SystemRecord> findRecord(Kind kind, String id) {
    return readRecords(getKey(kind, id)).stream().findFirst();
  }

  private List<SystemRecord> readRecords(String keyPrefix) {
    return control
        .callPrimary(
            SHARD, new ControlRequest.ReadRecords(keyPrefix), ControlResponse.Records.class)
        .records();
  }

  private static String getPrefix(Kind kind) {
    return "rollout/" + kind.name().toLowerCase(Locale.ROOT) + "/";
  }

  /** The final slash keeps the key of r1 from being a prefix of the key of r10. */
  private static String getKey(Kind kind, String id) {
    return getPrefix(kind) + id + "/";
  }

  private static RolloutException createUnknownError(String id) {
    return new RolloutException("there is no rollout '" + id + "'; see 'rollout list'");
  }

  private static byte[] encode(Consumer<ByteWriter> content) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    content.accept(writer);
    return writer.toByteArray();
  }

  private static <T> T decode(SystemRecord record, Function<ByteReader, T> decoder) {
    ByteReader reader = new ByteReader(record.value());
    int version = reader.readVarInt();
    if (version != FORMAT_VERSION) {
      throw new RolloutException(
          record.key()
              + " has format version "
              + version
              + "; this router reads "
              + FORMAT_VERSION);
    }
    return decoder.apply(reader);
  }
}
