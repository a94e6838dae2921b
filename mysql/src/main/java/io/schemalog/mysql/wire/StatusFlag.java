package io.schemalog.mysql.wire;

/** Status flags of OK and EOF packets. */
public final class StatusFlag {
  public static final int IN_TRANSACTION = 1;
  public static final int AUTOCOMMIT = 1 << 1;
  public static final int MORE_RESULTS = 1 << 3;
  public static final int NO_BACKSLASH_ESCAPES = 1 << 9;
  public static final int IN_READ_ONLY_TRANSACTION = 1 << 13;

  private StatusFlag() {}
}
