package io.schemalog.server.control;

import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.leader.TableGates;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.server.primary.ServerContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The schema changes that are in progress on the primary in one term. Owned by the event loop. */
public final class SchemaChanger {
  private final ServerContext context;
  private final LeaderTerm term;
  private final Consumer<SchemaChange> transactionAborter;
  private final TableGates changeGates;
  private final Map<String, PendingChange> pendingById = new HashMap<>();
  private final Set<ChangeBatch> batches = new HashSet<>();

  /** The tables that logged, unapplied changes create. */
  private int reservedTableCount;

  public SchemaChanger(
      ServerContext context, LeaderTerm term, Consumer<SchemaChange> transactionAborter) {
    this.transactionAborter = transactionAborter;
    this.context = context;
    this.term = term;
    this.changeGates = new TableGates(context.loop());
  }

  ServerContext getContext() {
    return context;
  }

  LeaderTerm getTerm() {
    return term;
  }

  /** Returns the gates that admit one change at a time to a table, from its checks to its end. */
  TableGates getChangeGates() {
    return changeGates;
  }

  /** Runs a batch; {@code onFinished} gets its outcomes, or null if the term ends first. */
  public void submitBatch(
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

  /**
   * Starts {@code change}, and runs {@code onLogged} if it enters the log; or joins the one in
   * progress with its id, which reports only its outcome.
   */
  void submitChange(
      SchemaChange change,
      ControlRequest.ApplySchemaChanges request,
      BooleanSupplier isExpired,
      Runnable onLogged,
      Consumer<ChangeOutcome> listener) {
    long epoch = request.epoch();
    boolean validateOnly = request.validateOnly();
    PendingChange running = validateOnly ? null : pendingById.get(change.changeId());
    if (running != null) {
      running.join(epoch, listener);
      return;
    }
    PendingChange pending =
        new PendingChange(
            this, change, validateOnly, request.requiresExactValues(), isExpired, onLogged);
    if (!validateOnly) {
      pendingById.put(change.changeId(), pending);
      pending.join(epoch, _ -> pendingById.remove(change.changeId()));
    }
    pending.join(epoch, listener);
    pending.start();
  }

  public boolean isPending(String changeId) {
    return batches.stream().anyMatch(batch -> batch.isPending(changeId));
  }

  /** Returns whether the shard can take {@code addedTableCount} tables beyond those logged. */
  boolean hasCapacityFor(int addedTableCount) {
    return addedTableCount == 0
        || context.rows().getTableCount() + reservedTableCount + addedTableCount
            <= context.options().maxTables();
  }

  void reserveTables(int tableCount) {
    reservedTableCount += tableCount;
  }

  /** Rolls back the open transactions that have set a column which {@code applied} has dropped. */
  void abortLosingTransactions(SchemaChange applied) {
    transactionAborter.accept(applied);
  }
}
