package io.schemalog.cli;

/** The exit statuses of every command. */
public final class ExitStatus {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int USAGE = 2;
  public static final int POSITION_PRUNED = 3;
  public static final int FOREIGN_POSITION = 4;

  private ExitStatus() {}
}
