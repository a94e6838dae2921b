package io.schemalog.mysqlquery.topology;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which saved schema changes each replica has executed, without their GTIDs. A change that a
 * request names was on the primary before the request arrived, so a replica has it once it has all
 * that a later poll of the primary reported. Owned by the event loop.
 */
final class SchemaBarriers {
  private static final class Barrier {
    final long pollNumber;

    /** Null until the primary has answered a poll after {@link #pollNumber}. */
    @Nullable Map<String, Long> lastTransactions;

    Barrier(long pollNumber) {
      this.pollNumber = pollNumber;
    }
  }

  final long creationNanos;
  private final LongSupplier pollNumbers;
  private final NavigableMap<Long, Barrier> barriersByIndex = new TreeMap<>();
  private final Map<String, Long> executedIndexesByUuid = new HashMap<>();
  private long lastIndex;

  SchemaBarriers(LongSupplier pollNumbers, long creationNanos) {
    this.creationNanos = creationNanos;
    this.pollNumbers = pollNumbers;
  }

  /** Returns whether the replica {@code uuid} is known to have the change {@code schemaIndex}. */
  boolean hasExecuted(String uuid, long schemaIndex) {
    return schemaIndex <= executedIndexesByUuid.getOrDefault(uuid, 0L);
  }

  /** Records that the change {@code schemaIndex} is saved, and returns whether it is new. */
  boolean recordChange(long schemaIndex) {
    if (schemaIndex <= lastIndex) {
      return false;
    }
    lastIndex = schemaIndex;
    barriersByIndex.put(schemaIndex, new Barrier(pollNumbers.getAsLong()));
    return true;
  }

  /** Records the {@code report} of the primary, whose variables were read after {@code number}. */
  void recordPrimary(ServerReport report, long number) {
    for (Barrier barrier : barriersByIndex.values()) {
      if (barrier.lastTransactions == null && barrier.pollNumber < number) {
        barrier.lastTransactions = report.listLastTransactions();
      }
    }
  }

  /** Records the reports of all the replicas that may serve reads. */
  void recordReplicas(List<ServerReport> reports) {
    executedIndexesByUuid.clear();
    long leastIndex = lastIndex;
    for (ServerReport report : reports) {
      long index = 0;
      for (Map.Entry<Long, Barrier> entry : barriersByIndex.entrySet()) {
        Map<String, Long> lastTransactions = entry.getValue().lastTransactions;
        if (lastTransactions == null || !report.hasExecuted(lastTransactions)) {
          break;
        }
        index = entry.getKey();
      }
      executedIndexesByUuid.put(report.getUuid(), index);
      leastIndex = Math.min(leastIndex, index);
    }
    barriersByIndex.headMap(leastIndex).clear();
  }
}
