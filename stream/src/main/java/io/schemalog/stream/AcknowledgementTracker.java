package io.schemalog.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint of a consumer that stores events after it has polled them, in order, and reports
 * how many it has stored. The rows of a transaction or snapshot share a position, so the checkpoint
 * covers only those whose last event is acknowledged. Thread-safe.
 */
public final class AcknowledgementTracker {
  /** Beyond this, older marks are merged, which only makes the checkpoint advance less often. */
  private static final int MAX_MARK_COUNT = 1 << 17;

  /** {@code shard} continues at {@code next} once {@code eventCount} events are acknowledged. */
  private record Mark(
      long eventCount,
      int shard,
      StartPoint next,
      List<String> passedChangeIds,
      @Nullable String rolloutId) {}

  private final Consumer<ChangeEvent> passedListener;
  private final ConsumedState polled;
  private final ConsumedState acknowledged;
  private final Deque<Mark> marks = new ArrayDeque<>();

  /** A large transaction of MySQL spans batches. */
  private final BitSet shardsInTransaction = new BitSet();

  /** The end of the last batch of each shard that is in such a transaction. */
  private final Map<Integer, StartPoint> partialEnds = new HashMap<>();

  private int mergeThreshold = MAX_MARK_COUNT;
  private long addedCount;
  private long acknowledgedCount;

  /** {@code reader} must not have been polled yet. */
  public AcknowledgementTracker(ChangeStreamReader reader) {
    this(reader, _ -> {});
  }

  /**
   * {@code passedListener} gets each {@link ChangeEvent.ChangePassed} that the checkpoint covers.
   */
  public AcknowledgementTracker(
      ChangeStreamReader reader, Consumer<ChangeEvent.ChangePassed> passedListener) {
    this.passedListener = event -> passedListener.accept((ChangeEvent.ChangePassed) event);
    polled = reader.consumed;
    acknowledged = new ConsumedState(reader.getCheckpoint(), polled.coverage);
  }

  /** Must be called for every batch, in the order in which the consumer receives the events. */
  public synchronized void add(EventBatch batch) {
    if (!acknowledged.hasShard(batch.shard())) {
      acknowledged.followShardList(polled);
    }
    for (ChangeEvent event : batch.events()) {
      addedCount++;
      if (event instanceof ChangeEvent.RowChanged row && row.gtid() != null) {
        shardsInTransaction.set(batch.shard(), !row.lastInTransaction());
      }
      StartPoint next = StartPoint.findAfter(event);
      if (next != null
          && event instanceof ChangeEvent.SchemaChanged change
          && change.rolloutId() != null) {
        marks.add(
            new Mark(
                addedCount,
                batch.shard(),
                next,
                List.of(change.changeId()),
                ConsumedState.findSignal(change)));
      } else if (next != null) {
        marks.add(new Mark(addedCount, batch.shard(), next, List.of(), null));
      }
    }
    if (shardsInTransaction.get(batch.shard())) {
      partialEnds.put(batch.shard(), batch.next());
    } else {
      partialEnds.remove(batch.shard());
      marks.add(new Mark(addedCount, batch.shard(), batch.next(), batch.passedChangeIds(), null));
    }
    acknowledge(acknowledgedCount);
    if (marks.size() > mergeThreshold) {
      mergeOlderMarks();
    }
  }

  /**
   * Declares that no batch follows. Once all events are acknowledged, the checkpoint then also
   * covers the delivered parts of MySQL's large transactions.
   */
  public synchronized void finishAdding() {
    partialEnds.forEach(
        (shard, next) -> marks.add(new Mark(addedCount, shard, next, List.of(), null)));
    acknowledge(acknowledgedCount);
  }

  /**
   * Records that the first {@code eventCount} events are stored.
   *
   * @throws IllegalArgumentException if fewer have been added
   */
  public synchronized void acknowledge(long eventCount) {
    if (eventCount > addedCount) {
      throw new IllegalArgumentException(
          eventCount + " events are acknowledged, but only " + addedCount + " were delivered");
    }
    acknowledgedCount = Math.max(acknowledgedCount, eventCount);
    while (!marks.isEmpty() && marks.element().eventCount() <= acknowledgedCount) {
      Mark mark = marks.remove();
      acknowledged.advance(
          mark.shard(), mark.next(), mark.passedChangeIds(), mark.rolloutId(), passedListener);
    }
  }

  public synchronized long getUnacknowledgedCount() {
    return addedCount - acknowledgedCount;
  }

  public synchronized Checkpoint getCheckpoint() {
    // Without it, a start of now would move when the checkpoint is resumed after a reboot.
    Optional.ofNullable(polled.findStartTime()).ifPresent(acknowledged::setStartTime);
    acknowledged.followShardList(polled);
    return acknowledged.toCheckpoint();
  }

  /** Of the older half, keeps each shard's last mark and those that pass a change. */
  private void mergeOlderMarks() {
    List<Mark> older = new ArrayList<>();
    while (older.size() < marks.size()) {
      older.add(marks.remove());
    }
    Set<Integer> markedShards = new HashSet<>();
    for (Mark mark : older.reversed()) {
      if (markedShards.add(mark.shard()) || !mark.passedChangeIds().isEmpty()) {
        marks.addFirst(mark);
      }
    }
    mergeThreshold = marks.size() + MAX_MARK_COUNT / 2;
  }
}
