package io.schemalog.agent.memory;

import io.schemalog.plan.HeapLimits;

/**
 * How one server's heap is divided. The shares are fixed, so that what the primary has logged fits
 * on a replica whatever that replica's readers hold.
 *
 * @param storageBytes for tables, rows and indexes
 * @param snapshotBytes for replaced rows that open snapshots retain, beyond the unused storage
 * @param workingBytes for requests, results, sorts, transactions and unsent messages
 * @param statementBytes the size limit of one result, sort buffer, transaction or row
 */
public record MemoryLimits(
    long storageBytes, long snapshotBytes, long workingBytes, int statementBytes) {
  /** Leaves a quarter for the log, caches and copies that do not outlive one event. */
  public static MemoryLimits forHeap(long heapBytes) {
    return new MemoryLimits(
        heapBytes / 2,
        heapBytes / 16,
        heapBytes / 16 * 3,
        HeapLimits.computeStatementLimit(heapBytes));
  }
}
