package io.schemalog.agent.stream;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.state.AmbiguousTimes;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Locate;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.replication.LogReader;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one request for the end of the log and the position of a time. Created on a confirmed
 * leader, and owned by its event loop.
 */
final class PositionLookup {
  private final StreamContext context;
  private final StreamSource source;
  private final ReaderChannel channel;
  private final Runnable progressListener;
  private final LogReader log;
  private final LogPosition end;
  private final LogPosition floor;
  private final @Nullable TimeCoverage coverage;

  PositionLookup(StreamContext context, ReaderChannel channel, Runnable progressListener) {
    this.context = context;
    this.channel = channel;
    this.progressListener = progressListener;
    source = context.source();
    log = context.log().reader();
    end = source.getAppliedPosition();
    floor = source.getPruneFloor();
    coverage = source.findTimeCoverage();
  }

  /** Answers {@link Locate}. */
  void locateReaderStart(@Nullable Long timeMillis) {
    if (declineIfIncomplete(/* needsTimes= */ timeMillis != null)) {
      return;
    }
    if (timeMillis == null) {
      readIndex(end::index, (_, endMark) -> channel.finish(new Located(end, endMark)));
      return;
    }
    // The clock is rounded down, and the age must not be.
    long ageMillis = context.getTimeMillis() + 1 - timeMillis;
    OptionalLong commitIndex =
        ageMillis < 0 ? OptionalLong.empty() : source.findCommitIndex(ageMillis);
    // The time is derived from the present clock, so any step since then falsifies it.
    if (commitIndex.isPresent()
        || !refuseIfAmbiguous(timeMillis, timeMillis + Math.max(0, ageMillis))) {
      readIndex(
          () -> commitIndex.orElseGet(() -> log.findLastIndexBefore(timeMillis)),
          this::finishLocate);
    }
  }

  /** Answers {@link StreamMessage.LocateCommit}. */
  void locateTime(long timeMillis) {
    if (declineIfIncomplete(/* needsTimes= */ true) || refuseIfAmbiguous(timeMillis, timeMillis)) {
      return;
    }
    boolean isInFuture = timeMillis > context.getTimeMillis();
    readIndex(
        () -> log.findLastIndexBefore(timeMillis),
        (index, endMark) -> {
          if (coverage != null && !isPruned(index)) {
            skipEarlierCommits(
                new CommitScan(log, index, end.index(), timeMillis),
                endMark,
                timeMillis <= coverage.throughMillis());
          } else if (isInFuture && index == end.index()) {
            // Skipping later entries by their timestamps would be wrong after a clock step.
            channel.decline("the start time has not come yet");
          } else {
            finishLocate(index, endMark);
          }
        });
  }

  private boolean declineIfIncomplete(boolean needsTimes) {
    if (log.readableIndex() < end.index()) {
      channel.decline("the server is still copying the log");
      return true;
    }
    if (needsTimes && coverage != null && coverage.attachedIndex() == 0) {
      channel.decline("the shard does not follow MySQL yet");
      return true;
    }
    return false;
  }

  private boolean refuseIfAmbiguous(long firstMillis, long lastMillis) {
    ClockInterval interval =
        source.checkClock().findOverlap(new ClockInterval(firstMillis, lastMillis));
    if (interval != null) {
      context
          .reads()
          .submit(
              channel,
              () -> AmbiguousTimes.describeInterval(interval, log, floor, end),
              reason -> channel.finish(new StreamMessage.AmbiguousTime(reason)));
    }
    return interval != null;
  }

  /** Runs {@code search} in the background, and passes its index on with the mark of the end. */
  private void readIndex(LongSupplier search, BiConsumer<Long, LogMark> continuation) {
    record Result(long index, LogMark endMark) {}
    context
        .reads()
        .submit(
            channel,
            () ->
                new Result(Math.min(end.index(), search.getAsLong()), context.readMark(end, floor)),
            result -> continuation.accept(result.index(), result.endMark()));
  }

  /** {@code isSaved} is whether the log covers all that MySQL committed before the scan's time. */
  private void skipEarlierCommits(CommitScan scan, LogMark endMark, boolean isSaved) {
    progressListener.run();
    context
        .reads()
        .submit(
            channel,
            scan::scanSlice,
            isComplete -> {
              if (!isComplete) {
                skipEarlierCommits(scan, endMark, isSaved);
              } else if (scan.getStartIndex() == end.index() && !isSaved) {
                channel.decline(
                    "the shard has not saved MySQL's transactions up to the start time");
              } else {
                finishLocate(scan.getStartIndex(), endMark);
              }
            });
  }

  /** Returns whether the log may lack changes after a time at which {@code index} was its end. */
  private boolean isPruned(long index) {
    // The base entry is deleted, so nothing shows that it was logged before the requested time.
    boolean atBase = index > 0 && index <= log.baseIndex();
    return atBase || index < getOldestCompleteIndex();
  }

  /** The log lacks what MySQL committed before the first definitions were read. */
  private long getOldestCompleteIndex() {
    return Math.max(
        source.getPruneFloor().index(), coverage == null ? 0 : coverage.attachedIndex());
  }

  private void finishLocate(long index, LogMark endMark) {
    LogPosition start = context.findPosition(index);
    if (isPruned(index)) {
      channel.finish(
          new Pruned(
              Objects.requireNonNullElse(
                  context.findPosition(getOldestCompleteIndex()), source.getPruneFloor())));
    } else if (start == null) {
      channel.decline("the server does not store entry " + index);
    } else {
      channel.finish(new Located(start, endMark));
    }
  }
}
