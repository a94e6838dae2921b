package io.schemalog.server.control;

import io.schemalog.agent.control.ControlService;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one request. They are decoded in slices and only a few are in progress at a time,
 * so that a write to another table never queues behind thousands of them in the log.
 *
 * <p>Unless the request only validates, a change starts once its predecessor is logged, saved or
 * without effect. The log cannot keep an entry and lose an earlier one, so no change outlives the
 * failure of an earlier one.
 */
final class ChangeBatch implements SliceScheduler.Task {
  /** Covers the round trip and the sync of a commit at the paced rate. */
  private static final int MAX_CHANGES_IN_PROGRESS = 64;

  /** Each holds the indexes that it builds until it ends. */
  private static final int MAX_DRY_RUNS_IN_PROGRESS = 4;

  /**
   * While the server has queries, changes start at one in this time, in groups that share a log
   * sync and a message to each replica; see journal/whole-schema-migration.md.
   */
  private static final Duration TIME_PER_CHANGE = Duration.ofNanos(400_000);

  private static final int GROUP_SIZE = 8;

  /** A group that is late, as on a slow machine, grows up to this size to keep the rate. */
  private static final int MAX_GROUP_SIZE = 24;

  private final SchemaChanger changer;
  private final ControlRequest.ApplySchemaChanges request;
  private final List<ChangeOutcome> outcomes;
  private Consumer<@Nullable List<ChangeOutcome>> onFinished;
  private @Nullable Map<String, Integer> ordinalsByChangeId;
  private int startedCount;
  private int finishedCount;

  /** The number of leading changes that can no longer be refused. */
  private int acceptedCount;

  private long deadlineNanos;
  private long lastGroupNanos;
  private boolean scheduled;

  ChangeBatch(
      SchemaChanger changer,
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    this.changer = changer;
    this.request = request;
    this.deadlineNanos = request.deadlineNanos();
    this.onFinished = onFinished;
    this.outcomes =
        new ArrayList<>(
            Collections.nCopies(request.encodedChanges().size(), new ChangeOutcome.Pending()));
  }

  boolean isPending(String changeId) {
    Integer ordinal = getOrdinalsByChangeId().get(changeId);
    return ordinal != null
        && !request.validateOnly()
        && outcomes.get(ordinal) instanceof ChangeOutcome.Pending;
  }

  /**
   * Answers {@code retry} too if it repeats this request, and returns whether it does. A validation
   * that outlasts its request's timeout would otherwise start again with each retry.
   */
  boolean tryJoin(ChangeBatch retry) {
    if (request.validateOnly() != retry.request.validateOnly()
        || request.requiresExactValues() != retry.request.requiresExactValues()
        || request.epoch() != retry.request.epoch()
        || !getOrdinalsByChangeId().equals(retry.getOrdinalsByChangeId())) {
      return false;
    }
    onFinished = onFinished.andThen(retry.onFinished);
    deadlineNanos = Math.max(deadlineNanos, retry.deadlineNanos);
    return true;
  }

  void resume() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    if (request.validateOnly()) {
      changer.getContext().slices().addMaintenance(this);
    } else {
      changer.getContext().slices().add(this);
    }
  }

  @Override
  public boolean runStep() {
    boolean active = changer.getTerm().isActive();
    if (!active || finishedCount == outcomes.size()) {
      // The batch stays marked as scheduled, so that it never runs again.
      changer.removeBatch(this);
      onFinished.accept(active ? outcomes : null);
      return true;
    }
    if (!canStartChange()) {
      scheduled = false;
      return true;
    }
    SliceScheduler slices = changer.getContext().slices();
    if (request.validateOnly() || !slices.isBusy()) {
      startChange(startedCount++);
      return false;
    }
    Duration interval = TIME_PER_CHANGE.dividedBy(changer.getContext().options().ddlSpeed());
    long nowNanos = changer.getContext().loop().nanoTime();
    long dueCount =
        startedCount == 0 ? 0 : (nowNanos - lastGroupNanos) / Math.max(1, interval.toNanos());
    lastGroupNanos = nowNanos;
    int groupSize = Math.clamp(dueCount, GROUP_SIZE, MAX_GROUP_SIZE);
    int count = 0;
    for (; count < groupSize && canStartChange(); count++) {
      startChange(startedCount++);
    }
    if (startedCount == outcomes.size()) {
      return false;
    }
    if (finishedCount == startedCount) {
      // Nothing was logged, as after a fence, whose sender waits for the end of this batch.
      slices.addMaintenance(this);
    } else {
      changer
          .getContext()
          .loop()
          .schedule(interval.multipliedBy(Math.min(count, GROUP_SIZE)), () -> slices.add(this));
    }
    return true;
  }

  private boolean isExpired() {
    return changer.getContext().loop().getDeadlineClockNanos() >= deadlineNanos;
  }

  private boolean canStartChange() {
    return startedCount < outcomes.size()
        && (request.validateOnly()
            ? startedCount - finishedCount < MAX_DRY_RUNS_IN_PROGRESS
            : startedCount == acceptedCount
                && startedCount - finishedCount < MAX_CHANGES_IN_PROGRESS);
  }

  private void acceptChange(int ordinal) {
    acceptedCount = Math.max(acceptedCount, ordinal + 1);
    resume();
  }

  private void finishChange(int ordinal, ChangeOutcome outcome) {
    outcomes.set(ordinal, outcome);
    finishedCount++;
    if (ChangeOutcome.isSuccess(outcome)) {
      acceptChange(ordinal);
      return;
    }
    while (!request.validateOnly() && startedCount < outcomes.size()) {
      outcomes.set(startedCount++, new ChangeOutcome.Absent());
      finishedCount++;
    }
    resume();
  }

  private void startChange(int ordinal) {
    Consumer<ChangeOutcome> listener = outcome -> finishChange(ordinal, outcome);
    int maxBytes = changer.getContext().memory().getLimits().statementBytes();
    if (request.encodedChanges().get(ordinal).length > maxBytes) {
      listener.accept(
          new ChangeOutcome.Rejected(ControlService.createSizeError("schema change", maxBytes)));
      return;
    }
    ServerContext context = changer.getContext();
    if (request.encodedChanges().get(ordinal).length < ChangeDecoder.MIN_LARGE_CHANGE_BYTES) {
      decodeChange(ordinal, listener).run();
    } else {
      context.worker().execute(() -> context.loop().execute(decodeChange(ordinal, listener)));
    }
  }

  /** Runs on any thread, and returns what the event loop does next. */
  private Runnable decodeChange(int ordinal, Consumer<ChangeOutcome> listener) {
    try {
      ByteReader reader = new ByteReader(request.encodedChanges().get(ordinal));
      SchemaChange change = SchemaChange.decode(reader);
      reader.requireEnd();
      return () ->
          changer.submitChange(
              change, request, this::isExpired, () -> acceptChange(ordinal), listener);
    } catch (MalformedDataException e) {
      SqlException error =
          new SqlException(SqlError.MALFORMED_PACKET, "Invalid schema change: " + e.getMessage());
      return () -> listener.accept(new ChangeOutcome.Rejected(error));
    }
  }

  private Map<String, Integer> getOrdinalsByChangeId() {
    if (ordinalsByChangeId == null) {
      ordinalsByChangeId = indexChangeIds();
    }
    return ordinalsByChangeId;
  }

  private Map<String, Integer> indexChangeIds() {
    Map<String, Integer> ordinals = new HashMap<>();
    for (int ordinal = 0; ordinal < outcomes.size(); ordinal++) {
      try {
        // An encoded change starts with its id.
        ordinals.put(new ByteReader(request.encodedChanges().get(ordinal)).readString(), ordinal);
      } catch (MalformedDataException _) {
        // It has no id, and is rejected when its turn comes.
      }
    }
    return ordinals;
  }
}
