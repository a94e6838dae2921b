package io.schemalog.server.control;

import io.schemalog.agent.control.ControlService;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.server.storage.SliceScheduler;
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
 */
final class ChangeBatch implements SliceScheduler.Task {
  private static final int MAX_CHANGES_IN_PROGRESS = 4;

  /**
   * The time between groups of changes while the server has queries. Each change leaves some
   * kilobytes for the next collection to copy, on all three servers.
   */
  private static final Duration PAUSE_WHILE_BUSY = Duration.ofMillis(20);

  private final SchemaChanger changer;
  private final ControlRequest.ApplySchemaChanges request;
  private final List<ChangeOutcome> outcomes;
  private Consumer<@Nullable List<ChangeOutcome>> onFinished;
  private @Nullable Map<String, Integer> ordinalsByChangeId;
  private int startedCount;
  private int finishedCount;
  private boolean scheduled;

  ChangeBatch(
      SchemaChanger changer,
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    this.changer = changer;
    this.request = request;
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
    return true;
  }

  void resume() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    if (request.validateOnly()) {
      changer.context().slices().addMaintenance(this);
    } else {
      changer.context().slices().add(this);
    }
  }

  @Override
  public boolean runStep() {
    boolean active = changer.term().isActive();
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
    SliceScheduler slices = changer.context().slices();
    if (request.validateOnly() || !slices.isBusy()) {
      startChange(startedCount++);
      return false;
    }
    // A group shares one log sync, one message to each replica and one delta to each router.
    for (int count = 0; count < MAX_CHANGES_IN_PROGRESS && canStartChange(); count++) {
      startChange(startedCount++);
    }
    if (startedCount == outcomes.size()) {
      return false;
    }
    if (finishedCount == startedCount) {
      // Nothing was logged, as after a fence, whose sender waits for the end of this batch.
      slices.addMaintenance(this);
    } else {
      Duration pause = PAUSE_WHILE_BUSY.dividedBy(changer.context().options().ddlSpeed());
      changer.context().loop().schedule(pause, () -> slices.add(this));
    }
    return true;
  }

  private boolean canStartChange() {
    return startedCount < outcomes.size() && startedCount - finishedCount < MAX_CHANGES_IN_PROGRESS;
  }

  private void startChange(int ordinal) {
    Consumer<ChangeOutcome> listener =
        outcome -> {
          outcomes.set(ordinal, outcome);
          finishedCount++;
          resume();
        };
    int maxBytes = changer.context().memory().getLimits().statementBytes();
    if (request.encodedChanges().get(ordinal).length > maxBytes) {
      listener.accept(
          new ChangeOutcome.Rejected(ControlService.createSizeError("schema change", maxBytes)));
      return;
    }
    SchemaChange change;
    try {
      ByteReader reader = new ByteReader(request.encodedChanges().get(ordinal));
      change = SchemaChange.decode(reader);
      reader.requireEnd();
    } catch (MalformedDataException e) {
      listener.accept(
          new ChangeOutcome.Rejected(
              new SqlException(
                  SqlError.MALFORMED_PACKET, "Invalid schema change: " + e.getMessage())));
      return;
    }
    changer.submitChange(change, request, listener);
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
