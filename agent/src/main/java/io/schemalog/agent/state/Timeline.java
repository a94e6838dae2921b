package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.DefinitionDictionary;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.tracker.TableLineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The times of a shard's schema changes, and the changes that its history has pruned. It is an undo
 * log: a pruned change keeps the versions that it replaced, so the oldest can be evicted without a
 * baseline. Immutable; no operation but a lookup takes time in proportion to its size.
 */
public final class Timeline {
  /** The time of a change that a checkpoint of a release before 0.3.0 covers. */
  public static final long UNKNOWN_TIME = 0;

  private static final long UNBOUNDED = Long.MAX_VALUE;
  private static final int MAX_LINEAGE_CHANGE_COUNT = 256;

  static final Timeline EMPTY = new Timeline(TreePMap.empty(), PrunedChanges.EMPTY, 0, null, 0);

  /** The times of the changes after {@link #floorIndex}, by log index. */
  private final PSortedMap<Long, Long> retainedTimes;

  private final PrunedChanges pruned;
  private final long floorIndex;
  private final @Nullable LogPosition lastEvicted;

  /** No change that is evicted or has {@link #UNKNOWN_TIME} is later than this. */
  private final long completeSinceMillis;

  private Timeline(
      PSortedMap<Long, Long> retainedTimes,
      PrunedChanges pruned,
      long floorIndex,
      @Nullable LogPosition lastEvicted,
      long completeSinceMillis) {
    this.retainedTimes = retainedTimes;
    this.pruned = pruned;
    this.floorIndex = floorIndex;
    this.lastEvicted = lastEvicted;
    this.completeSinceMillis = completeSinceMillis;
  }

  /** Returns the timeline of a checkpoint that has only {@code history}. */
  static Timeline createWithoutTimes(SchemaHistory history) {
    return new Timeline(
        TreePMap.empty(),
        PrunedChanges.EMPTY,
        history.oldestIndex(),
        history.findLastPrunedPosition(),
        UNBOUNDED);
  }

  /** Returns the latest change that is no longer kept, or null if all are. */
  public @Nullable LogPosition findLastEvicted() {
    return lastEvicted;
  }

  /** Estimates the heap of the pruned changes. */
  long getSizeBytes() {
    return pruned.sizeBytes();
  }

  /** Records the time of the change at {@code index}. */
  Timeline addChange(long index, long timeMillis) {
    return new Timeline(
        retainedTimes.plus(index, timeMillis),
        pruned,
        floorIndex,
        lastEvicted,
        completeSinceMillis);
  }

  /** Records that every change so far was logged by {@code timeMillis}. */
  Timeline boundUnknownTimes(long timeMillis) {
    return completeSinceMillis != UNBOUNDED
        ? this
        : new Timeline(retainedTimes, pruned, floorIndex, lastEvicted, timeMillis);
  }

  /**
   * Takes over the changes through {@code index} before {@code history} is pruned there, and evicts
   * the oldest beyond {@code maxBytes}.
   */
  Timeline pruneThrough(SchemaHistory history, long index, long maxBytes) {
    PSortedMap<Long, Long> times = retainedTimes;
    PrunedChanges changes = pruned;
    for (SavedChange change : history.getChangesAfter(floorIndex)) {
      if (change.index() > index) {
        break;
      }
      changes = changes.add(addTime(change));
      times = times.minus(change.index());
    }
    LogPosition evicted = lastEvicted;
    long sinceMillis = completeSinceMillis;
    while (changes.sizeBytes() > maxBytes) {
      TimedChange oldest = changes.getOldest();
      evicted = oldest.position();
      sinceMillis = Math.max(sinceMillis, oldest.timeMillis());
      changes = changes.removeOldest();
    }
    return new Timeline(times, changes, index, evicted, sinceMillis);
  }

  /**
   * Returns the lineage of {@code table}, including the changes that {@code history} has pruned.
   */
  public TableLineage getLineage(SchemaHistory history, String table) {
    var effects =
        pruned.byTable().getOrDefault(table, TreePMap.empty()).headMap(history.oldestIndex(), true);
    List<TimedChange.Table> newest =
        effects.descendingMap().values().stream().limit(MAX_LINEAGE_CHANGE_COUNT).toList();
    return TableLineage.of(
        history,
        table,
        newest.stream().map(TimedChange.Table::before).filter(Objects::nonNull).toList(),
        (int) newest.stream().filter(effect -> effect.after() == null).count(),
        lastEvicted != null || newest.size() < effects.size());
  }

  /** Returns {@code archive} with the pruned truncations, which releases before 0.4.1 omitted. */
  RolloutArchive restoreTruncations(RolloutArchive archive, SchemaHistory history) {
    long lastArchivedIndex =
        archive.getChanges().stream()
            .filter(change -> change.rolloutId() == null)
            .mapToLong(SavedChange::index)
            .max()
            .orElse(0);
    RolloutArchive restored = archive;
    for (TimedChange change : pruned.byIndex().tailMap(lastArchivedIndex, false).values()) {
      if (change.origin().rolloutId() == null && change.tables().size() == 1) {
        TimedChange.Table table = change.tables().getFirst();
        TableVersion after = findVersionAfter(history, table.name(), change.position().index());
        if (table.before() != null
            && after != null
            && table.before().tableId() != after.tableId()) {
          restored =
              restored.addIfTruncation(
                  new SavedChange(
                      change.position(),
                      "truncation-" + after.index(),
                      change.ddl(),
                      null,
                      List.of(
                          new TableTransition(
                              table.name(), table.before(), after, null, List.of()))));
        }
      }
    }
    return restored;
  }

  private @Nullable TableVersion findVersionAfter(
      SchemaHistory history, String table, long prunedIndex) {
    var next = requireNonNull(pruned.byTable().get(table)).higherEntry(prunedIndex);
    if (next != null) {
      return next.getValue().before();
    }
    return history.findVersion(table, floorIndex)
            instanceof VersionLookup.Found(TableVersion version)
        ? version
        : null;
  }

  /** Returns the time of the oldest change that is kept with one. */
  OptionalLong findFirstTime(SchemaHistory history) {
    for (TimedChange change : getChangesAfter(history, 0)) {
      if (change.timeMillis() != UNKNOWN_TIME) {
        return OptionalLong.of(change.timeMillis());
      }
    }
    return OptionalLong.empty();
  }

  /** Returns {@code initial} after all changes that are kept. */
  TableLineages replayLineages(TableLineages initial, SchemaHistory history) {
    TableLineages lineages = initial;
    for (TimedChange change : pruned.byIndex().values()) {
      List<TableLineages.Step> steps = new ArrayList<>();
      for (TimedChange.Table table : change.tables()) {
        TableVersion after = findVersionAfter(history, table.name(), change.position().index());
        TimedChange.Table source = after == null ? null : change.findSource(after.tableId());
        steps.add(
            new TableLineages.Step(
                table.name(),
                table.before() != null,
                after != null,
                source == null ? null : source.name()));
      }
      lineages = lineages.apply(steps, change.origin().rolloutId(), change.timeMillis());
    }
    for (SavedChange change : history.getChangesAfter(floorIndex)) {
      lineages = lineages.apply(change, retainedTimes.getOrDefault(change.index(), UNKNOWN_TIME));
    }
    return lineages;
  }

  /** Returns the pruned and the retained changes after {@code index}, oldest first. */
  public Iterable<TimedChange> getChangesAfter(SchemaHistory history, long index) {
    return () ->
        Stream.concat(
                pruned.byIndex().tailMap(index, false).values().stream(),
                history.getChangesAfter(Math.max(index, floorIndex)).stream().map(this::addTime))
            .iterator();
  }

  /**
   * Returns the version of {@code table} after the last change at or before {@code timeMillis}, or
   * {@link VersionLookup.Pruned} if the changes around that time are not known.
   *
   * @param logTimes gives the time of an entry that is still in the log, or {@link #UNKNOWN_TIME}
   */
  public VersionLookup findVersion(
      SchemaHistory history, String table, long timeMillis, LongUnaryOperator logTimes) {
    return findVersion(history, table, timeMillis, logTimes, 0);
  }

  /**
   * Does the same if the changes through {@code savingTimeIndex} may precede their stored times.
   */
  public VersionLookup findVersion(
      SchemaHistory history,
      String table,
      long timeMillis,
      LongUnaryOperator logTimes,
      long savingTimeIndex) {
    boolean isCertain = timeMillis >= completeSinceMillis || lastEvicted == null;
    TableVersion version = history.findCurrent(table);
    for (TimedChange change : getChangesAfter(history, 0)) {
      TimedChange.Table touched = change.findTable(table);
      long changeMillis = change.timeMillis();
      if (changeMillis == UNKNOWN_TIME) {
        if (touched == null || timeMillis >= completeSinceMillis) {
          continue;
        }
        changeMillis = logTimes.applyAsLong(change.position().index());
        if (changeMillis == UNKNOWN_TIME) {
          isCertain = false;
          continue;
        }
      } else if (touched != null
          && changeMillis > timeMillis
          && change.position().index() <= savingTimeIndex) {
        changeMillis = logTimes.applyAsLong(change.position().index());
        if (changeMillis == UNKNOWN_TIME) {
          return new VersionLookup.Pruned(floorIndex);
        }
      }
      if (changeMillis <= timeMillis) {
        isCertain = true;
      } else if (touched != null) {
        version = touched.before();
        break;
      }
    }
    if (!isCertain) {
      return new VersionLookup.Pruned(floorIndex);
    }
    return version == null ? new VersionLookup.Absent() : new VersionLookup.Found(version);
  }

  /** Runs {@code afterChange}, which may drain {@code writer}, after each pruned change. */
  void encode(ByteWriter writer, Runnable afterChange) {
    writer.writeList(
        retainedTimes.entrySet(),
        (entry, _) -> {
          writer.writeVarLong(entry.getKey());
          writer.writeVarLong(entry.getValue());
        });
    DefinitionDictionary dictionary = new DefinitionDictionary();
    writer.writeList(
        pruned.byIndex().values(),
        (change, _) -> {
          change.encode(dictionary, writer);
          afterChange.run();
        });
    writer.writeVarLong(floorIndex);
    writer.writeNullable(lastEvicted, LogPosition::encode);
    writer.writeVarLong(completeSinceMillis);
  }

  static Timeline decode(ByteReader reader) {
    PSortedMap<Long, Long> times = TreePMap.empty();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      times = times.plus(reader.readVarLong(), reader.readVarLong());
    }
    DefinitionDictionary dictionary = new DefinitionDictionary();
    PrunedChanges changes = PrunedChanges.EMPTY;
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      TimedChange change = TimedChange.decode(dictionary, reader);
      if (changes.byIndex().containsKey(change.position().index())) {
        throw new MalformedDataException("the timeline has two changes at " + change.position());
      }
      changes = changes.add(change);
    }
    return new Timeline(
        times,
        changes,
        reader.readVarLong(),
        reader.readNullable(LogPosition::decode),
        reader.readVarLong());
  }

  private TimedChange addTime(SavedChange change) {
    return TimedChange.of(change, retainedTimes.getOrDefault(change.index(), UNKNOWN_TIME));
  }
}
