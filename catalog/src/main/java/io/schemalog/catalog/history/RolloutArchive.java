package io.schemalog.catalog.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The changes of rollouts that one shard has pruned from its history. They stay until their rollout
 * is released, so pruning affects neither the progress of a rollout nor its revert.
 *
 * <p>A revert follows table ids, which a TRUNCATE renews. So the archive also has the later
 * truncations of those tables, with consecutive ones merged. Immutable.
 */
public final class RolloutArchive {
  public static final RolloutArchive EMPTY = new RolloutArchive(0);

  private static final int MAX_DDL_CHARACTERS = 160;

  private record VersionKey(long tableId, long index) implements Comparable<VersionKey> {
    @Override
    public int compareTo(VersionKey other) {
      return tableId != other.tableId
          ? Long.compare(tableId, other.tableId)
          : Long.compare(index, other.index);
    }
  }

  private final PSortedMap<Long, SavedChange> changes;
  private final PSortedMap<VersionKey, SavedChange> changesByVersion;
  private final PMap<String, LogPosition> changePositions;
  private final long floorIndex;

  private RolloutArchive(long floorIndex) {
    this(TreePMap.empty(), TreePMap.empty(), HashTreePMap.empty(), floorIndex);
  }

  private RolloutArchive(
      PSortedMap<Long, SavedChange> changes,
      PSortedMap<VersionKey, SavedChange> changesByVersion,
      PMap<String, LogPosition> changePositions,
      long floorIndex) {
    this.changes = changes;
    this.changesByVersion = changesByVersion;
    this.changePositions = changePositions;
    this.floorIndex = floorIndex;
  }

  /** Adds the rollouts' changes through {@code index}. Precedes pruning {@code history} there. */
  public RolloutArchive addThrough(SchemaHistory history, long index) {
    RolloutArchive archive =
        new RolloutArchive(changes, changesByVersion, changePositions, Math.max(floorIndex, index));
    for (SavedChange change : history.getChangesAfter(floorIndex)) {
      if (change.index() > index) {
        break;
      }
      archive =
          change.rolloutId() != null
              ? archive.addAll(List.of(abbreviateDdl(change)))
              : archive.addIfTruncation(change);
    }
    return archive;
  }

  /** Adds the pruned {@code change} of no rollout if it truncates a table of an archived change. */
  public RolloutArchive addIfTruncation(SavedChange change) {
    TableTransition table = change.tables().getFirst();
    boolean isTruncation =
        change.tables().size() == 1
            && table.sourceName() == null
            && table.before() != null
            && table.after() != null
            && table.before().definition().equals(table.after().definition());
    SavedChange previous = isTruncation ? findPredecessor(change) : null;
    if (previous == null) {
      return this;
    } else if (previous.rolloutId() != null) {
      return addAll(List.of(abbreviateDdl(change)));
    }
    TableTransition merged =
        new TableTransition(
            table.name(), previous.tables().getFirst().before(), table.after(), null, List.of());
    return removeChange(previous)
        .addAll(
            List.of(
                abbreviateDdl(
                    new SavedChange(
                        change.position(),
                        change.changeId(),
                        change.ddl(),
                        null,
                        List.of(merged)))));
  }

  private @Nullable SavedChange findPredecessor(SavedChange truncation) {
    TableVersion before = truncation.tables().getFirst().before();
    return before == null ? null : findLatestChange(before);
  }

  private RolloutArchive removeChange(SavedChange change) {
    return new RolloutArchive(
        changes.minus(change.index()),
        changesByVersion.minusAll(listVersionKeys(change)),
        change.position().equals(changePositions.get(change.requestedId()))
            ? changePositions.minus(change.requestedId())
            : changePositions,
        floorIndex);
  }

  /** Removes the changes of {@code rolloutIds}, which can no longer be resumed or reverted. */
  public RolloutArchive release(Collection<String> rolloutIds) {
    Set<String> released = new HashSet<>(rolloutIds);
    RolloutArchive archive = this;
    for (SavedChange change : changes.values()) {
      if (change.rolloutId() == null
          ? archive.findPredecessor(change) == null
          : released.contains(change.rolloutId())) {
        archive = archive.removeChange(change);
      }
    }
    return archive;
  }

  public Collection<SavedChange> getChanges() {
    return changes.values();
  }

  public List<String> listRolloutIds() {
    return changes.values().stream()
        .map(SavedChange::rolloutId)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Returns where the change was saved, whether this archive or {@code history} has it. */
  public @Nullable LogPosition findChangePosition(SchemaHistory history, String changeId) {
    LogPosition position = history.findChangePosition(changeId);
    return position != null ? position : changePositions.get(changeId);
  }

  /**
   * Returns the changes of rollout {@code rolloutId} and the later changes of the table names that
   * it touched, oldest first and with abbreviated DDL. Of the pruned changes of no rollout, only
   * truncations remain.
   */
  public List<SavedChange> listChangesSince(SchemaHistory history, String rolloutId) {
    List<SavedChange> known =
        Stream.concat(changes.values().stream(), history.getChangesAfter(floorIndex).stream())
            .dropWhile(change -> !rolloutId.equals(change.rolloutId()))
            .toList();
    Set<String> names =
        known.stream()
            .filter(change -> rolloutId.equals(change.rolloutId()))
            .flatMap(change -> change.tables().stream())
            .map(TableTransition::name)
            .collect(Collectors.toSet());
    return known.stream()
        .filter(change -> change.tables().stream().anyMatch(table -> names.contains(table.name())))
        .map(RolloutArchive::abbreviateDdl)
        .toList();
  }

  /** Returns the latest change that made {@code version} or an earlier one with its table id. */
  @Nullable SavedChange findLatestChange(TableVersion version) {
    Map.Entry<VersionKey, SavedChange> entry =
        changesByVersion.floorEntry(new VersionKey(version.tableId(), version.index()));
    return entry != null && entry.getKey().tableId() == version.tableId() ? entry.getValue() : null;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(floorIndex);
    SavedChangeFormat.encode(changes.values(), writer);
  }

  public static RolloutArchive decode(ByteReader reader) {
    return new RolloutArchive(reader.readVarLong()).addAll(SavedChangeFormat.decode(reader));
  }

  private RolloutArchive addAll(List<SavedChange> added) {
    PSortedMap<Long, SavedChange> nextChanges = changes;
    PSortedMap<VersionKey, SavedChange> nextByVersion = changesByVersion;
    PMap<String, LogPosition> nextPositions = changePositions;
    for (SavedChange change : added) {
      nextChanges = nextChanges.plus(change.index(), change);
      nextPositions = nextPositions.plus(change.requestedId(), change.position());
      for (VersionKey key : listVersionKeys(change)) {
        nextByVersion = nextByVersion.plus(key, change);
      }
    }
    return new RolloutArchive(nextChanges, nextByVersion, nextPositions, floorIndex);
  }

  private static List<VersionKey> listVersionKeys(SavedChange change) {
    return change.tables().stream()
        .flatMap(table -> Stream.ofNullable(table.after()))
        .map(version -> new VersionKey(version.tableId(), change.index()))
        .toList();
  }

  private static SavedChange abbreviateDdl(SavedChange change) {
    String ddl = change.ddl();
    if (ddl.length() <= MAX_DDL_CHARACTERS) {
      return change;
    }
    int end = ddl.offsetByCodePoints(MAX_DDL_CHARACTERS - "...".length(), -1);
    return new SavedChange(
        change.position(),
        change.changeId(),
        ddl.substring(0, end) + "...",
        change.rolloutId(),
        change.tables());
  }
}
