package io.schemalog.server.control;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.log.LogRecord;
import io.schemalog.server.primary.PrimaryTerm;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.primary.TableGates;
import io.schemalog.server.state.RolloutFences;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The schema changes that are in progress on the primary in one term. Owned by the event loop. */
final class SchemaChanger {
  private final ServerContext context;
  private final PrimaryTerm term;
  private final TableGates changeGates;
  private final Map<String, PendingChange> pendingById = new HashMap<>();
  private final Set<ChangeBatch> batches = new HashSet<>();

  /** The fences logged in this term, which bind before they are applied. */
  private final RolloutFences loggedFences = new RolloutFences();

  /** The tables that logged, unapplied changes create. */
  private int reservedTableCount;

  SchemaChanger(ServerContext context, PrimaryTerm term) {
    this.context = context;
    this.term = term;
    this.changeGates = new TableGates(context.loop());
  }

  ServerContext context() {
    return context;
  }

  PrimaryTerm term() {
    return term;
  }

  /** Returns the gates that admit one change at a time to a table, from its checks to its end. */
  TableGates changeGates() {
    return changeGates;
  }

  /** Runs a batch; {@code onFinished} gets its outcomes, or null if the term ends first. */
  void submitBatch(
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    ChangeBatch batch = new ChangeBatch(this, request, onFinished);
    for (ChangeBatch running : batches) {
      if (running.tryJoin(batch)) {
        return;
      }
    }
    batches.add(batch);
    batch.resume();
  }

  void removeBatch(ChangeBatch batch) {
    batches.remove(batch);
  }

  /** Starts {@code change}, or joins the one in progress with its id. */
  void submitChange(
      SchemaChange change,
      ControlRequest.ApplySchemaChanges request,
      Consumer<ChangeOutcome> listener) {
    long epoch = request.epoch();
    boolean validateOnly = request.validateOnly();
    PendingChange running = validateOnly ? null : pendingById.get(change.changeId());
    if (running != null) {
      running.join(epoch, listener);
      return;
    }
    PendingChange pending =
        new PendingChange(this, change, validateOnly, request.requiresExactValues());
    if (!validateOnly) {
      pendingById.put(change.changeId(), pending);
      pending.join(epoch, _ -> pendingById.remove(change.changeId()));
    }
    pending.join(epoch, listener);
    pending.start();
  }

  ChangeOutcome getStatus(String changeId) {
    LogPosition position = context.state().findChangePosition(changeId);
    if (position != null) {
      return new ChangeOutcome.Saved(position);
    }
    return batches.stream().anyMatch(batch -> batch.isPending(changeId))
        ? new ChangeOutcome.Pending()
        : new ChangeOutcome.Absent();
  }

  long getFenceEpoch(String rolloutId) {
    return Math.max(loggedFences.getEpoch(rolloutId), context.state().fences().getEpoch(rolloutId));
  }

  /** Logs a fence. Changes that were logged before it are applied when it completes. */
  void fenceRollout(String rolloutId, long epoch, ReplicatedLog.Completion completion) {
    loggedFences.raise(rolloutId, epoch);
    term.propose(new LogRecord.RolloutFence(rolloutId, epoch), completion);
  }

  /** Returns whether the shard can take {@code addedTableCount} tables beyond those logged. */
  boolean hasCapacityFor(int addedTableCount) {
    return addedTableCount == 0
        || context.state().rows().tableCount() + reservedTableCount + addedTableCount
            <= context.options().maxTables();
  }

  void reserveTables(int tableCount) {
    reservedTableCount += tableCount;
  }
}
