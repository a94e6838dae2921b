package io.schemalog.catalog.history;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Every retained version of every table of one shard. Immutable and structurally shared: applying a
 * change costs time and memory for the tables that it touches only, and any thread may read or
 * encode an instance. Callers apply committed log entries only, in log order.
 */
public final class SchemaHistory {
  /** Pruned changes whose ids are still recognized, so that a late retry is told the truth. */
  static final int PRUNED_CHANGE_ID_COUNT = 1024;

  /** Everything that a change or pruning updates. */
  private record State(
      LogPosition schemaPosition,
      long lastReplacedIndex,
      long nextTableId,
      Catalog catalog,
      PMap<String, Revision> revisions,
      PSortedMap<Long, SavedChange> changes,
      PMap<String, LogPosition> changePositions,
      PMap<Fingerprint, TableDefinition> definitions) {}

  private final State state;
  private final long oldestIndex;
  private final LogPosition baselinePosition;
  private final long knownIndex;

  private SchemaHistory(
      State state, long oldestIndex, LogPosition baselinePosition, long knownIndex) {
    this.state = state;
    this.oldestIndex = oldestIndex;
    this.baselinePosition = baselinePosition;
    this.knownIndex = knownIndex;
  }

  public static SchemaHistory empty(int shard) {
    return restore(new HistoryBaseline(0, LogPosition.startOf(shard), 0, 1, Map.of(), Map.of()));
  }

  public Catalog catalog() {
    return state.catalog();
  }

  /** Returns the position of the last change that had an effect, pruned or not. */
  public LogPosition schemaPosition() {
    return state.schemaPosition();
  }

  /** Returns the index of the last change that {@link TableTransition#replacesValues}. */
  public long lastReplacedIndex() {
    return state.lastReplacedIndex();
  }

  /** Returns the lowest index that can be looked up. The changes after it are retained. */
  public long oldestIndex() {
    return oldestIndex;
  }

  /** Returns the highest index that can be looked up. */
  public long knownIndex() {
    return knownIndex;
  }

  /** Records that no entry after the last change and through {@code appliedIndex} is a change. */
  public SchemaHistory advanceTo(long appliedIndex) {
    return appliedIndex <= knownIndex
        ? this
        : new SchemaHistory(state, oldestIndex, baselinePosition, appliedIndex);
  }

  public @Nullable TableVersion findCurrent(String table) {
    Revision revision = state.revisions().get(table);
    return revision == null ? null : revision.version;
  }

  /** Returns the version in effect once the entry at {@code index} is applied. */
  public VersionLookup findVersion(String table, long index) {
    if (index < oldestIndex) {
      return new VersionLookup.Pruned(oldestIndex);
    }
    if (index > knownIndex) {
      return new VersionLookup.NotYetKnown(knownIndex);
    }
    Revision revision = state.revisions().get(table);
    TableVersion version = revision == null ? null : revision.findVersionAt(index);
    return version == null ? new VersionLookup.Absent() : new VersionLookup.Found(version);
  }

  /** Returns the retained versions that the name has had, newest first. */
  public List<TableVersion> getVersions(String table) {
    return getVersions(table, Integer.MAX_VALUE);
  }

  /** Returns the first {@code maxCount} of {@link #getVersions(String)}. */
  public List<TableVersion> getVersions(String table, int maxCount) {
    List<TableVersion> versions = new ArrayList<>();
    for (Revision revision = state.revisions().get(table);
        revision != null && versions.size() < maxCount;
        revision = revision.previous) {
      if (revision.version != null) {
        versions.add(revision.version);
      }
    }
    return versions;
  }

  /** Returns the indexes of the retained changes of a name, including removals, newest first. */
  public Stream<Long> getChangeIndexes(String table) {
    return Stream.iterate(
            state.revisions().get(table),
            Objects::nonNull,
            revision -> requireNonNull(revision).previous)
        .map(revision -> requireNonNull(revision).index)
        .filter(state.changes()::containsKey);
  }

  /** Returns how often, in the retained history, the name was dropped or renamed away. */
  public int countRemovals(String table) {
    Revision revision = state.revisions().get(table);
    return revision == null ? 0 : revision.removalCount;
  }

  /** Returns all tables at {@code index}, from {@link #oldestIndex} to {@link #knownIndex}. */
  public NavigableMap<String, TableVersion> getVersionsAt(long index) {
    if (index < oldestIndex || index > knownIndex) {
      throw new IllegalArgumentException(
          "index " + index + " is outside " + oldestIndex + ".." + knownIndex);
    }
    NavigableMap<String, TableVersion> versions = new TreeMap<>();
    state
        .revisions()
        .forEach(
            (name, revision) -> versions.compute(name, (_, _) -> revision.findVersionAt(index)));
    return versions;
  }

  /** Returns a definition that any retained version has. */
  public @Nullable TableDefinition findDefinition(Fingerprint fingerprint) {
    return state.definitions().get(fingerprint);
  }

  public @Nullable SavedChange findChange(long index) {
    return state.changes().get(index);
  }

  public @Nullable LogPosition findChangePosition(String changeId) {
    return state.changePositions().get(changeId);
  }

  /** Returns the retained changes after {@code index}, oldest first, without copying them. */
  public Collection<SavedChange> getChangesAfter(long index) {
    return state.changes().tailMap(index, false).values();
  }

  /** Returns whether {@link #getChangesAfter} omits nothing. */
  public boolean retainsChangesAfter(long index) {
    return index >= baselinePosition.index();
  }

  /** Returns the position of the last pruned change, or null if none is pruned. */
  public @Nullable LogPosition findLastPrunedPosition() {
    return baselinePosition.index() == 0 ? null : baselinePosition;
  }

  public ChangeCheck check(SchemaChange change) {
    LogPosition savedPosition = findChangePosition(change.changeId());
    if (savedPosition != null) {
      return new ChangeCheck.AlreadySaved(savedPosition);
    }
    for (TableChange table : change.tables()) {
      TableVersion current = findCurrent(table.name());
      if (table.expectedIndex() != (current == null ? TableChange.ABSENT : current.index())) {
        return new ChangeCheck.Conflict(table.name());
      }
    }
    return change.tables().stream().anyMatch(this::hasEffect)
        ? new ChangeCheck.Applicable()
        : new ChangeCheck.NoEffect();
  }

  /**
   * Returns the history after the committed entry at {@code position}. Unless {@link #check} finds
   * the change applicable, only {@link #knownIndex} moves and {@link #findChange} finds nothing.
   */
  public SchemaHistory apply(SchemaChange change, LogPosition position) {
    if (position.index() <= knownIndex) {
      throw new IllegalArgumentException(
          "position " + position + " is not after index " + knownIndex);
    }
    if (!(check(change) instanceof ChangeCheck.Applicable)) {
      return advanceTo(position.index());
    }
    List<TableTransition> transitions = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (hasEffect(table)) {
        transitions.add(
            createTransition(table, position, state.nextTableId() + transitions.size()));
      }
    }
    return append(
        new SavedChange(
            position, change.changeId(), change.ddl(), change.rolloutId(), transitions));
  }

  /** Drops the changes through {@code index}, keeping the versions in effect there. */
  public SchemaHistory pruneThrough(long index) {
    if (index <= oldestIndex) {
      return this;
    }
    if (state.changes().headMap(index, true).isEmpty()) {
      return new SchemaHistory(state, index, baselinePosition, Math.max(knownIndex, index));
    }
    return restore(advanceTo(index).computeBaseline(index)).appendChangesOf(this);
  }

  /**
   * Returns this history followed by the later changes of {@code newer}, which must retain them. It
   * takes time for those changes only.
   */
  public SchemaHistory appendChangesOf(SchemaHistory newer) {
    SchemaHistory extended = this;
    for (SavedChange change : newer.getChangesAfter(knownIndex)) {
      extended = extended.append(change);
    }
    return extended.advanceTo(newer.knownIndex);
  }

  /** Writes the whole history, with each distinct definition once. */
  public void encode(ByteWriter writer) {
    encode(writer, () -> {});
  }

  /** Runs {@code afterElement}, which may drain {@code writer}, after each table and change. */
  public void encode(ByteWriter writer, Runnable afterElement) {
    HistoryFormat.encode(this, writer, afterElement);
  }

  public static SchemaHistory decode(ByteReader reader) {
    return HistoryFormat.decode(reader);
  }

  HistoryBaseline computeBaseline(long index) {
    Map.Entry<Long, SavedChange> lastChange = state.changes().floorEntry(index);
    Map<String, LogPosition> changePositions = new TreeMap<>();
    state.changePositions().entrySet().stream()
        .filter(entry -> entry.getValue().index() <= index)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().index()))
        .limit(PRUNED_CHANGE_ID_COUNT)
        .forEach(entry -> changePositions.put(entry.getKey(), entry.getValue()));
    LogPosition position = lastChange == null ? baselinePosition : lastChange.getValue().position();
    return new HistoryBaseline(
        index,
        position,
        Math.min(state.lastReplacedIndex(), position.index()),
        state.nextTableId(),
        getVersionsAt(index),
        changePositions);
  }

  static SchemaHistory restore(HistoryBaseline baseline) {
    Catalog catalog = Catalog.EMPTY;
    PMap<String, Revision> revisions = HashTreePMap.empty();
    PMap<Fingerprint, TableDefinition> definitions = HashTreePMap.empty();
    for (Map.Entry<String, TableVersion> entry : baseline.versions().entrySet()) {
      TableVersion version = entry.getValue();
      catalog = catalog.with(entry.getKey(), version.definition());
      revisions = revisions.plus(entry.getKey(), new Revision(version.index(), version, null));
      definitions = definitions.plus(version.fingerprint(), version.definition());
    }
    State state =
        new State(
            baseline.schemaPosition(),
            baseline.lastReplacedIndex(),
            baseline.nextTableId(),
            catalog,
            revisions,
            TreePMap.empty(),
            HashTreePMap.from(baseline.changePositions()),
            definitions);
    return new SchemaHistory(state, baseline.index(), baseline.schemaPosition(), baseline.index());
  }

  SchemaHistory append(SavedChange change) {
    long lastReplacedIndex = state.lastReplacedIndex();
    long nextTableId = state.nextTableId();
    Catalog catalog = state.catalog();
    PMap<String, Revision> revisions = state.revisions();
    PMap<Fingerprint, TableDefinition> definitions = state.definitions();
    for (TableTransition table : change.tables()) {
      TableVersion after = table.after();
      catalog = catalog.with(table.name(), after == null ? null : after.definition());
      revisions =
          revisions.plus(
              table.name(), new Revision(change.index(), after, revisions.get(table.name())));
      if (table.replacesValues()) {
        lastReplacedIndex = change.index();
      }
      if (after != null) {
        nextTableId = Math.max(nextTableId, after.tableId() + 1);
        definitions = definitions.plus(after.fingerprint(), after.definition());
      }
    }
    State next =
        new State(
            change.position(),
            lastReplacedIndex,
            nextTableId,
            catalog,
            revisions,
            state.changes().plus(change.index(), change),
            state.changePositions().plus(change.requestedId(), change.position()),
            definitions);
    return new SchemaHistory(next, oldestIndex, baselinePosition, change.index());
  }

  private boolean hasEffect(TableChange table) {
    return !(table instanceof TableChange.Alter alter)
        || alter.isRename()
        || FillValue.findUnloggedCause(alter.fillValues()) != null
        || alter.autoIncrementStart() != 0
        || !alter.definition().equals(catalog().find(alter.name()));
  }

  private TableTransition createTransition(
      TableChange table, LogPosition position, long unusedTableId) {
    String name = table.name().intern();
    TableVersion before = findCurrent(name);
    return switch (table) {
      case TableChange.Drop _ -> new TableTransition(name, before, null, null, List.of());
      case TableChange.Create create -> {
        // TRUNCATE keeps the counter, so that shards agree on later ids whether or not they ran it.
        int nextColumnId =
            Math.max(
                before == null ? 0 : before.nextColumnId(), create.definition().maxColumnId() + 1);
        yield new TableTransition(
            name,
            before,
            new TableVersion(unusedTableId, position, nextColumnId, create.definition()),
            null,
            List.of());
      }
      case TableChange.Alter alter -> {
        TableVersion source = requireNonNull(findCurrent(alter.sourceName()));
        int nextColumnId = Math.max(source.nextColumnId(), alter.definition().maxColumnId() + 1);
        yield new TableTransition(
            name,
            before,
            new TableVersion(source.tableId(), position, nextColumnId, alter.definition()),
            alter.sourceName().intern(),
            alter.fillValues());
      }
    };
  }
}
