package io.schemalog.replication.storage;

import java.io.InputStream;

/** An unbuffered stream of a range of a file. */
final class FileRangeInput extends InputStream {
  private final DiskFile file;
  private final long end;
  private long position;

  FileRangeInput(DiskFile file, long start, long end) {
    this.file = file;
    this.position = start;
    this.end = end;
  }

  @Override
  public int read() {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    int count = file.read(position, target, offset, (int) Math.min(length, end - position));
    position += count;
    return count == 0 && length > 0 ? -1 : count;
  }
}
