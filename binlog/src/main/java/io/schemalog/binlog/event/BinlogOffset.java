package io.schemalog.binlog.event;

import java.util.Comparator;

/** A byte offset in one server's binary log. */
public record BinlogOffset(String fileName, long offset) implements Comparable<BinlogOffset> {
  private static final Comparator<BinlogOffset> ORDER =
      Comparator.<BinlogOffset>comparingInt(value -> value.fileName.length())
          .thenComparing(BinlogOffset::fileName)
          .thenComparingLong(BinlogOffset::offset);

  @Override
  public int compareTo(BinlogOffset other) {
    return ORDER.compare(this, other);
  }
}
