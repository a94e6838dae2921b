package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;

/**
 * MySQL changes rows of a selected table without logging row events, and the reader has not
 * accepted that with {@link ReaderOptions#acceptUnloggedChanges}.
 */
public final class UnloggedChangeException extends StreamRefusedException {
  private static final long serialVersionUID = 1L;

  private final String table;

  private UnloggedChangeException(String table, String problem, String alternative) {
    super(
        "the stream of table `%s` is refused: %s. To read it regardless, pass --accept-unlogged (ReaderOptions.acceptUnloggedChanges) for it; otherwise %s"
            .formatted(table, problem, alternative));
    this.table = table;
  }

  static UnloggedChangeException forCascade(String table) {
    return new UnloggedChangeException(
        table,
        "it has a cascading foreign key, another engine than InnoDB or an unknown definition, so its rows can change without events",
        "select other tables");
  }

  static UnloggedChangeException forStatement(String table, String cause, LogPosition position) {
    return new UnloggedChangeException(
        table,
        cause + " at position " + position + " changed rows without events",
        "start again from a snapshot");
  }

  public String getTable() {
    return table;
  }
}
