package io.schemalog.mysql.wire;

/** First bytes that identify a server's packet, or a NULL in a text row. */
public final class Marker {
  public static final int OK = 0x00;
  public static final int AUTH_MORE_DATA = 0x01;
  public static final int NULL = 0xFB;
  public static final int EOF = 0xFE;
  public static final int AUTH_SWITCH = 0xFE;
  public static final int ERROR = 0xFF;

  private Marker() {}
}
