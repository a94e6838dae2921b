package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.kafka.sink.SinkException;
import io.schemalog.kafka.sink.TopicFields;
import io.schemalog.kafka.table.RowHash;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.StreamRefusedException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that gives a name no rows, as CREATE and TRUNCATE do, or those of another table, its
 * copy. Sinks delete only by key, so the task fails unless each of their keys stays or gets a
 * delete.
 */
final class Replacement extends TableChange {
  private final @Nullable String copyName;
  private final boolean hadName;
  private final boolean isAccepted;
  private final TopicState topics;

  /** Whether the snapshot of all tables is incomplete, and goes before a failure of this one. */
  private final boolean defersFailure;

  /** Whether the statement itself leaves the copy's rows as they were. */
  private final boolean keepsCopyRows;

  private @Nullable RowHash sinkHash;
  private @Nullable RowHash copyHash;
  private @Nullable LoggedRows originalRows;
  private @Nullable LoggedRows copyRows;
  private @Nullable RowRetraction retraction;

  Replacement(
      ShardContext context,
      ChangeEvent.SchemaChanged change,
      ChangeEvent.ChangedTable table,
      TableDefinition after,
      TableStates states,
      ShardOffset offset) {
    super(context, change, table, after, states.editState(table.name(), table.before() != null));
    topics = offset.topics();
    defersFailure = offset.needsSnapshot();
    copyName = table.rowSource();
    hadName = table.before() != null || state.isDropped;
    isAccepted = context.getRules().acceptsDdlChange().test(name);
    sinkHash = state.hash;
    keepsCopyRows =
        !LoggedRows.hasUnloggedRows(change, name)
            && change.operations().stream()
                .anyMatch(operation ->
                    operation.name().equals(name)
                        && LoggedRows.hasSameColumns(operation.before(), after));
    TableState copy = copyName == null ? null : states.findState(copyName);
    if (keepsCopyRows && copy != null && copy.hash != null && copy.unverifiedReplacement == null) {
      copyHash = copy.hash.copy();
    }
  }

  /**
   * Returns the failure of a replacement at {@code position} whose keys are not the former ones.
   */
  static SinkException createKeyMismatch(String table, LogPosition position, String evidence) {
    return new SinkException(
        ("The statement at position %s replaces the rows of table %s without events, and %s, so sinks could keep rows that shard %d no longer has."
                + " Delete those from the sinks, and restart the task with the table in accept.partial.copies; or delete the rows of every shard that runs this statement, and restart it with the table in accept.ddl.changes.")
            .formatted(position, table, evidence, position.shard()));
  }

  static String describeDifference(RowHash sink, RowHash copy) {
    return "the keys differ (%d rows sent, %d in the table)"
        .formatted(sink.getRowCount(), copy.getRowCount());
  }

  @Override
  boolean keepsKeys() {
    RecordWriter output = context.output();
    if (original == null) {
      return state.droppedKeyDigest == null
          || state.droppedKeyDigest.equals(
              TopicFields.computeDigest(output.describeKey(name, after)));
    }
    return copyName != null
        ? output.hasSameKeys(name, original, after)
        : output.describeKey(name, original).equals(output.describeKey(name, after));
  }

  @Override
  boolean pollCheck() throws StreamRefusedException, InterruptedException {
    if (copyName != null && !pollHashes(copyName)) {
      return false;
    }
    if (!keepsSinkRows() && !needsDeletes()) {
      return true;
    } else if (isAccepted) {
      retraction = needsDeletes() ? retractSinceAcceptance() : null;
    } else if (copyName == null) {
      // With another definition, a key could move to another shard.
      if (state.emptySince == null || !after.equals(original)) {
        throw createDeletionFailure();
      }
      retraction =
          new RowRetraction(context, change, name, state.emptySince, createDeletionFailure());
    } else if (!defersFailure && !context.getRules().acceptsPartialCopy().test(name)) {
      if (sinkHash == null) {
        throw createKeyMismatch(name, change.position(), "the former keys are unknown");
      } else if (copyHash != null && !copyHash.hasSameKeys(sinkHash)) {
        throw createKeyMismatch(name, change.position(), describeDifference(sinkHash, copyHash));
      }
    }
    return true;
  }

  @Override
  boolean pollDeletes(Consumer<ChangeEvent.RowChanged> listener)
      throws StreamRefusedException, InterruptedException {
    return retraction == null || retraction.pollDeletes(listener);
  }

  @Override
  Resend apply() {
    boolean isProven = hasSameRows();
    boolean mustVerify =
        needsDeletes() && keepsSinkRows() && !context.getRules().acceptsPartialCopy().test(name);
    if (copyName == null) {
      state.hash = LoggedRows.hasUnloggedRows(change, name) ? null : new RowHash();
    } else {
      state.hash =
          !mustVerify ? copyHash : sinkHash == null ? null : projectHash(sinkHash, _ -> true);
    }
    updateColumnSets();
    state.unverifiedReplacement = mustVerify ? change.position() : null;
    state.hasRecords |= !state.isEmpty();
    state.hasPassedReplacement |= hadName && !isAccepted && !isProven;
    state.isResentForAcceptance = false;
    state.acceptedIndex = isAccepted && hadName ? change.position().index() : state.acceptedIndex;
    state.emptySince =
        state.isEmpty() && !after.primaryKeyOrdinals().isEmpty() ? change.position() : null;
    state.isDropped = false;
    state.droppedDefinition = null;
    state.droppedKeyDigest = null;
    if (copyName == null) {
      return LoggedRows.changesUnlogged(change, name) ? Resend.UNSENT : Resend.NONE;
    } else if (state.isEmpty()) {
      return Resend.NONE;
    }
    // Sinks that apply DDL themselves follow the rename of a selected table to a new name.
    if (!hadName && context.getRules().isSelected().test(copyName)) {
      return Resend.STALE;
    }
    return isAccepted || !hadName ? Resend.UNSENT : isProven ? Resend.NONE : Resend.STALE;
  }

  @Override
  public void close() {
    if (originalRows != null) {
      originalRows.close();
    }
    if (copyRows != null) {
      copyRows.close();
    }
    if (retraction != null) {
      retraction.close();
    }
  }

  @Override
  boolean keepsSinkRows() {
    return copyName != null && !isAccepted && (sinkHash == null || !sinkHash.isEmpty());
  }

  /** Returns whether sinks can have a key that the table loses. */
  private boolean needsDeletes() {
    return sinkHash == null
        || !(sinkHash.isEmpty() || (copyHash != null && copyHash.hasSameKeys(sinkHash)));
  }

  /** Returns whether the log shows that sinks have every value of the copy. */
  private boolean hasSameRows() {
    RowHash copy = copyHash;
    if (copy == null || sinkHash == null || !copy.hasSameKeys(sinkHash)) {
      return false;
    }
    RowHash expected = projectHash(sinkHash, _ -> false);
    return IntStream.range(0, after.columns().size())
        .allMatch(ordinal -> expected.getColumnSum(ordinal) == copy.getColumnSum(ordinal));
  }

  private boolean pollHashes(String copy) throws StreamRefusedException, InterruptedException {
    long index = change.position().index();
    if (copyRows == null && copyHash == null && keepsCopyRows && hadName) {
      copyRows = new LoggedRows(context, copy, index);
    }
    if (originalRows == null && sinkHash == null && original != null && !isAccepted) {
      originalRows = new LoggedRows(context, name, index);
    }
    if ((copyRows != null && !copyRows.poll()) || (originalRows != null && !originalRows.poll())) {
      return false;
    }
    copyHash = copyRows == null ? copyHash : copyRows.findHash();
    sinkHash = originalRows == null ? sinkHash : originalRows.findHash();
    return true;
  }

  /** The operator has emptied the sinks, which have since got this shard's latest rows. */
  private @Nullable RowRetraction retractSinceAcceptance() throws StreamRefusedException {
    if (state.isResentForAcceptance && !topics.selection().unsentGlobs().contains(name)) {
      SinkException failure =
          new SinkException(
              ("The statement at position %s replaces the rows of table %s, which were sent again when it entered accept.ddl.changes: %s."
                      + " Restart the task without the table in that property, and follow its next error.")
                  .formatted(change.position(), name, change.ddl()));
      if (state.emptySince == null) {
        throw failure;
      }
      return new RowRetraction(context, change, name, state.emptySince, failure);
    }
    LogPosition start =
        topics.acceptances().stream()
            .filter(acceptance -> WildcardSyntax.GLOB.matches(acceptance.glob(), name))
            .map(Acceptance::since)
            .filter(Objects::nonNull)
            .filter(since -> state.acceptedIndex <= since.index())
            .findFirst()
            .orElse(null);
    return start == null ? null : new RowRetraction(context, change, name, start, null);
  }

  private SinkException createDeletionFailure() {
    return new SinkException(
        ("The statement at position %s replaces the rows of table %s without events, so sinks would keep those that it had on shard %d: %s."
                + " Delete from the sinks the rows of every shard that runs this statement, and restart the task with the table in accept.ddl.changes, which passes it on all shards; or mirror the table again from a snapshot under a new topic.prefix.")
            .formatted(change.position(), name, change.position().shard(), change.ddl()));
  }
}
