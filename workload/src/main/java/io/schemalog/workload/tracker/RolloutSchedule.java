package io.schemalog.workload.tracker;

import io.schemalog.catalog.Fingerprint;
import java.util.stream.IntStream;

/**
 * Adds one column to some tables on some shards, on an open-loop schedule.
 *
 * @param endShard the shards from {@code firstShard} to before this one are changed, {@code
 *     gapMicros} apart
 * @param disconnects whether each server first closes all its connections
 * @param expectedHash the catalog that every changed shard must end with
 */
record RolloutSchedule(
    int number,
    int tableCount,
    int firstShard,
    int endShard,
    long startMicros,
    long gapMicros,
    boolean disconnects,
    Fingerprint expectedHash) {
  static String getColumnName(int number) {
    return "note_" + number;
  }

  long getIntendedMicros(int shard) {
    return startMicros + (shard - firstShard) * gapMicros;
  }

  IntStream streamShards() {
    return IntStream.range(firstShard, endShard);
  }

  long[] toNumbers() {
    return new long[] {
      number,
      tableCount,
      firstShard,
      endShard,
      startMicros,
      gapMicros,
      disconnects ? 1 : 0,
      expectedHash.high(),
      expectedHash.low()
    };
  }

  static RolloutSchedule fromNumbers(long[] numbers) {
    return new RolloutSchedule(
        (int) numbers[0],
        (int) numbers[1],
        (int) numbers[2],
        (int) numbers[3],
        numbers[4],
        numbers[5],
        numbers[6] == 1,
        new Fingerprint(numbers[7], numbers[8]));
  }
}
