package io.schemalog.acceptance.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.stream.GeneratedLog.Version;
import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.AtomicFile;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that a consumer receives every event of a {@link GeneratedLog} in order, each with the
 * table, definition and values of its position. A run may start with events that an earlier one has
 * checked. Events after the generated ones are checked for their order only. Each shard may be
 * checked by one thread at a time. A violation is an {@link AssertionError}.
 */
final class GeneratedLogChecker {
  private static final class Shard {
    /** The highest index up to which every event has been checked, in any run. */
    long checkedIndex;

    /** The index of this run's last event, or 0. */
    long lastIndex;

    long eventCount;
    long firstEventMillis;
  }

  final GeneratedLog log;
  private final List<Shard> shards;
  private final long[][] keys;

  GeneratedLogChecker(GeneratedLog log, int shardCount) {
    this.log = log;
    shards = IntStream.range(0, shardCount).mapToObj(_ -> new Shard()).toList();
    keys = ShardKeys.findKeysOfAllShards(shardCount, GeneratedLog.ROWS_PER_TABLE);
  }

  /** Expects the events after {@code index}. */
  void setCheckedIndex(int shard, long index) {
    shards.get(shard).checkedIndex = index;
  }

  void readState(Path file) throws IOException {
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    for (int shard = 0; shard < lines.size(); shard++) {
      setCheckedIndex(shard, Long.parseLong(lines.get(shard)));
    }
  }

  /** Must precede the checkpoint that covers the same events. */
  void writeState(Path file) throws IOException {
    String text =
        shards.stream().map(shard -> shard.checkedIndex + "\n").collect(Collectors.joining());
    AtomicFile.write(file, text.getBytes(UTF_8));
  }

  long getKey(LogPosition position) {
    return keys[position.shard()][GeneratedLog.getRowSlot(position.index())];
  }

  void checkEvent(ChangeEvent event) {
    LogPosition position = event.position();
    checkOrder(position);
    if (position.index() > log.entryCount) {
      return;
    }
    Version version = log.getVersion(position.shard(), position.index());
    boolean isExpected =
        switch (event) {
          case ChangeEvent.RowChanged row ->
              version.index() < position.index()
                  && row.table().equals(version.name())
                  && isExpectedRow(row.after(), version, position, position.index())
                  && (row.before() == null
                      || isExpectedRow(
                          row.before(), version, position, row.before().getLong("revision")));
          case ChangeEvent.SchemaChanged change ->
              version.index() == position.index()
                  && change.tables().getFirst().name().equals(version.name())
                  && version.definition().equals(change.tables().getFirst().after());
          default -> false;
        };
    if (!isExpected) {
      throw new AssertionError("expected an event of " + version + ", found " + event);
    }
  }

  void checkOrder(LogPosition position) {
    Shard shard = shards.get(position.shard());
    long index = position.index();
    long nextIndex = (shard.lastIndex == 0 ? shard.checkedIndex : shard.lastIndex) + 1;
    if (nextIndex <= log.entryCount && log.isNoOp(nextIndex)) {
      nextIndex++;
    }
    boolean isInOrder =
        index > log.entryCount
            ? nextIndex > log.entryCount && index >= shard.lastIndex
            : position.term() == log.getTerm(index)
                && (shard.lastIndex == 0 ? index <= nextIndex : index == nextIndex);
    if (!isInOrder) {
      throw new AssertionError("expected the event at index " + nextIndex + ", found " + position);
    }
    if (shard.eventCount++ == 0) {
      shard.firstEventMillis = System.currentTimeMillis();
    }
    shard.lastIndex = index;
    shard.checkedIndex = Math.max(shard.checkedIndex, index);
  }

  void checkComplete() {
    long[] indexes = shards.stream().mapToLong(shard -> shard.checkedIndex).toArray();
    if (Arrays.stream(indexes).anyMatch(index -> index < log.entryCount)) {
      throw new AssertionError("the shards ended at " + Arrays.toString(indexes));
    }
  }

  /** Describes the run of a process that was started at {@code startMillis}. */
  String formatSummary(long startMillis) {
    long firstMillis =
        shards.stream().mapToLong(shard -> shard.firstEventMillis).max().orElseThrow();
    return "checked %,d events in this run; the first of every shard after %.2f s"
        .formatted(
            shards.stream().mapToLong(shard -> shard.eventCount).sum(),
            Math.max(0, firstMillis - startMillis) / 1e3);
  }

  private boolean isExpectedRow(Row row, Version version, LogPosition position, long revision) {
    return new Row(version.definition(), log.encodeRow(version, getKey(position), revision))
        .equals(row);
  }
}
