package io.schemalog.mysql.wire;

/** Flags of a result column's definition. */
public final class ColumnFlag {
  public static final int NOT_NULL = 1;
  public static final int PRIMARY_KEY = 1 << 1;
  public static final int BLOB = 1 << 4;
  public static final int UNSIGNED = 1 << 5;
  public static final int ZEROFILL = 1 << 6;
  public static final int BINARY = 1 << 7;
  public static final int ENUM = 1 << 8;
  public static final int AUTO_INCREMENT = 1 << 9;
  public static final int SET = 1 << 11;
  public static final int NUMERIC = 1 << 15;

  private ColumnFlag() {}
}
