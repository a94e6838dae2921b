package io.schemalog.workload.result;

/**
 * What the clients did to one table, beside what the table shows. Balances from different
 * generators add up, and need no common clock.
 *
 * @param auditCount 1 if the observed changes were measured, otherwise 0
 */
public record TableBalance(
    long minRevisionChange,
    long maxRevisionChange,
    long minRowCountChange,
    long maxRowCountChange,
    int auditCount,
    long observedRevisionChange,
    long observedRowCountChange) {

  TableBalance add(TableBalance other) {
    return new TableBalance(
        minRevisionChange + other.minRevisionChange,
        maxRevisionChange + other.maxRevisionChange,
        minRowCountChange + other.minRowCountChange,
        maxRowCountChange + other.maxRowCountChange,
        auditCount + other.auditCount,
        observedRevisionChange + other.observedRevisionChange,
        observedRowCountChange + other.observedRowCountChange);
  }

  boolean matchesAcknowledgements() {
    return minRevisionChange <= observedRevisionChange
        && observedRevisionChange <= maxRevisionChange
        && minRowCountChange <= observedRowCountChange
        && observedRowCountChange <= maxRowCountChange;
  }
}
