package io.schemalog.router.session.local;

/**
 * Whether the open or next transaction is read-only. It follows MySQL, where a mode lasts until a
 * transaction ends and not merely until the next one begins. After a statement for which that is
 * unknown, it keeps the stricter mode; see journal/read-only-transactions.md.
 */
public final class AccessMode {
  /** Whether MySQL would have a transaction in progress, which keeps its mode. */
  private enum Progress {
    NO,
    POSSIBLY,
    YES
  }

  private boolean isReadOnly;
  private Progress progress = Progress.NO;

  public boolean isReadOnly() {
    return isReadOnly;
  }

  /** Applies {@code SET [SESSION] TRANSACTION}. */
  public void request(boolean readOnly) {
    isReadOnly =
        switch (progress) {
          case NO -> readOnly;
          case POSSIBLY -> isReadOnly || readOnly;
          case YES -> isReadOnly;
        };
  }

  public void onBegin(boolean readOnly) {
    isReadOnly = readOnly;
    progress = Progress.YES;
  }

  /** Called for the commit by BEGIN or {@code SET autocommit}, which keeps the mode. */
  public void onImplicitCommit() {
    progress = Progress.NO;
  }

  /** Called for COMMIT, ROLLBACK and the commit by a schema change. */
  public void onEnd(boolean isSessionReadOnly) {
    isReadOnly = isSessionReadOnly;
    progress = Progress.NO;
  }

  /** Called for a statement that has read or written a table. */
  public void onTableUsed(boolean isSessionReadOnly, boolean isInTransaction) {
    if (isInTransaction) {
      progress = Progress.YES;
    } else {
      onEnd(isSessionReadOnly);
    }
  }

  /** Called for a failed query or one of metadata, which in MySQL may or may not use a table. */
  public void onTablePossiblyUsed(
      boolean isSessionReadOnly, boolean isAutocommit, boolean isInTransaction) {
    if (!isInTransaction) {
      isReadOnly |= isSessionReadOnly;
      progress = isAutocommit ? Progress.NO : Progress.POSSIBLY;
    } else if (progress == Progress.NO) {
      progress = Progress.POSSIBLY;
    }
  }
}
