package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.kafka.table.StateStore;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.protocol.stream.ConnectorResponse.ReaderDescription;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a task: restores the tables' states at its offset, adapts both to the connector's
 * properties, and then polls. Not thread-safe.
 */
final class ShardRun implements AutoCloseable {
  /** A phase, which does what it can without blocking, and sets {@link #phase} when it ends. */
  private interface Phase {
    void poll() throws StreamRefusedException, InterruptedException;
  }

  private final ShardContext context;
  private final ImportBarrier barrier;
  private final StateStore store;
  private Phase phase;
  private @Nullable LogReplay replay;
  private @Nullable ShardOffset uncommittedOffset;
  private @Nullable ShardPoller poller;

  /**
   * Without {@code stored}, an offset in the form of Connect, it begins at the connector's start.
   */
  ShardRun(ShardContext context, ImportBarrier barrier, @Nullable Map<String, ?> stored) {
    this.barrier = barrier;
    this.context = context;
    SourceSettings settings = context.settings();
    String name =
        SourceSettings.getStateRegistryName(settings.topicPrefix(), settings.connectorName());
    store = new StateStore(new Registry(context.leader(), name));
    ShardOffset offset = stored == null ? null : ShardOffset.parse(context.shard(), stored);
    var load = store.load(offset == null ? StateStore.NO_GENERATION : offset.generation());
    phase =
        () -> {
          StateStore.Loaded loaded = LeaderClient.pollResult(load);
          if (loaded != null && stored != null && offset != null) {
            describeReader(offset, new LegacyOffset(stored), loaded);
          } else if (loaded != null) {
            openPoller(null, loaded.states());
          }
        };
  }

  /** Passes the events that have arrived to the output, without blocking. */
  void poll() throws StreamRefusedException, InterruptedException {
    phase.poll();
  }

  /** Returns whether {@link #poll} delivers nothing until {@link #onCommitted}. */
  boolean isAwaitingCommit() {
    return poller != null ? poller.isAwaitingCommit() : uncommittedOffset != null;
  }

  /** Returns whether {@link #onCommitted} can free records of the shard's registry. */
  boolean hasUncommittedGeneration() {
    return poller != null && store.hasUncommittedGeneration();
  }

  boolean isSaving() {
    return poller != null && poller.isSaving();
  }

  /** Reports the offset that a restart would now resume from. */
  void onCommitted(ShardOffset committed) {
    if (poller != null) {
      store.onCommitted(committed.generation());
      poller.onCommitted(committed);
    } else if (committed.equals(uncommittedOffset)) {
      uncommittedOffset = null;
    }
  }

  @Override
  public void close() {
    context.leader().close();
    if (replay != null) {
      replay.close();
    }
    if (poller != null) {
      poller.close();
    }
  }

  private void describeReader(ShardOffset stored, LegacyOffset legacy, StateStore.Loaded loaded)
      throws StreamRefusedException {
    var migration = new OffsetMigration(stored, context.settings());
    boolean needsImport =
        loaded.position() == null && stored.generation() != StateStore.NO_GENERATION;
    if (!needsImport && !migration.needsDescription()) {
      rereadRows(migration, null, loaded);
      return;
    }
    var request =
        context.leader().sendRequest(migration.createRequest(needsImport), ReaderDescription.class);
    phase =
        () -> {
          ReaderDescription description = LeaderClient.pollResult(request);
          if (description != null && needsImport) {
            importHistory(migration, description, legacy, loaded.states());
          } else if (description != null) {
            rereadRows(migration, description, loaded);
          }
        };
  }

  private void importHistory(
      OffsetMigration migration,
      ReaderDescription description,
      LegacyOffset legacy,
      TableStates states) {
    LogPosition position = migration.stored().findPosition();
    var history =
        new HistoryImport(
            context,
            states,
            legacy,
            migration.getFormerTopics(description),
            description.startIndex(),
            position == null ? 0 : position.index());
    Phase arrival =
        () -> {
          // A failure of this shard follows the arrival, so that it stops no other task.
          if (barrier.pollArrival(context.shard())) {
            checkCopies(legacy);
            applyProperties(migration, description, states);
          }
        };
    phase =
        () -> {
          if (history.poll()) {
            phase = arrival;
          }
        };
  }

  private void checkCopies(LegacyOffset legacy) {
    TableRules rules = context.getRules();
    for (LegacyOffset.UncheckedCopy copy : legacy.listUncheckedCopies()) {
      if (rules.isSelected().test(copy.table())
          && !rules.acceptsPartialCopy().or(rules.acceptsDdlChange()).test(copy.table())) {
        throw Replacement.createKeyMismatch(
            copy.table(), copy.position(), "release 0.4.1 had not found the copy complete");
      }
    }
  }

  /** Hashes the rows between the saved generation and the offset. */
  private void rereadRows(
      OffsetMigration migration, @Nullable ReaderDescription description, StateStore.Loaded loaded)
      throws StreamRefusedException {
    TableStates states = loaded.states();
    ShardOffset stored = migration.stored();
    LogPosition saved = loaded.position();
    LogPosition position = stored.findPosition();
    if (saved != null && (position == null || position.index() < saved.index())) {
      states.discardHashes(); // The operator has moved the offset back.
    }
    if (saved == null
        || position == null
        || position.index() <= saved.index()
        || !stored.hasUnsavedRows()) {
      applyProperties(migration, description, states);
      return;
    }
    TableSelection selection = stored.topics().selection();
    states.setUnsentTest(selection::isUnsent);
    LogReplay log =
        LogReplay.openLoggedRows(
            context, selection.globs(), new StartPoint.After(saved), position.index());
    replay = log;
    phase =
        () -> {
          if (pollRows(log, states)) {
            log.close();
            replay = null;
            applyProperties(migration, description, states);
          }
        };
  }

  /** Returns whether {@code log} has ended. */
  private static boolean pollRows(LogReplay log, TableStates states) throws InterruptedException {
    try {
      for (ChangeEvent event : log.pollEvents()) {
        if (!(event instanceof ChangeEvent.RowChanged row)) {
          states.discardHashes(); // The operator has moved the offset past a statement.
          return true;
        }
        states.applyRow(row);
      }
      return log.isComplete();
    } catch (StreamRefusedException _) {
      // The shard's own reader reports a refusal of the offset itself.
      states.discardHashes();
      return true;
    }
  }

  private void applyProperties(
      OffsetMigration migration, @Nullable ReaderDescription description, TableStates states) {
    TableRules rules = context.getRules();
    TopicState migrated = migration.migrateTopics(description);
    states.listNames((name, _) -> !rules.isSelected().test(name)).forEach(states::removeState);
    TopicState topics =
        migrated.withSelection(migrated.selection().withUnsentGlobs(applyAcceptances(states)));
    ShardOffset offset = migration.stored().withTopics(topics);
    LogPosition position = offset.findPosition();
    if (position == null) {
      openPoller(offset.withGeneration(StateStore.NO_GENERATION), states);
      return;
    }
    store.startSave(states, position);
    phase =
        () -> {
          if (store.pollCompletion()) {
            awaitCommit(offset.withGeneration(store.getGeneration()), migration, states);
          }
        };
  }

  /**
   * Returns the tables in accept.ddl.changes whose replacement this shard has passed by itself. The
   * operator has emptied their sinks for another shard's failure, so they must be sent again.
   */
  private List<String> applyAcceptances(TableStates states) {
    var isAccepted = context.getRules().acceptsDdlChange();
    states
        .listNames((name, state) -> state.isResentForAcceptance && !isAccepted.test(name))
        .forEach(name -> states.editState(name, /* exists= */ true).isResentForAcceptance = false);
    List<String> passed =
        states.listNames((name, state) -> state.hasPassedReplacement && isAccepted.test(name));
    for (String name : passed) {
      TableState state = states.editState(name, /* exists= */ true);
      state.hasPassedReplacement = false;
      state.isResentForAcceptance = true;
    }
    return passed;
  }

  private void awaitCommit(ShardOffset offset, OffsetMigration migration, TableStates states) {
    context.output().writeHeartbeat(offset);
    uncommittedOffset = migration.needsCommit(offset.topics()) ? offset : null;
    phase =
        () -> {
          if (uncommittedOffset == null) {
            openPoller(offset, states);
          }
        };
  }

  private void openPoller(@Nullable ShardOffset offset, TableStates states) {
    phase =
        () -> {
          if (barrier.listAwaitedShards().isEmpty()) {
            poller = new ShardPoller(context, offset, states, store);
            phase = poller::poll;
          }
        };
  }
}
