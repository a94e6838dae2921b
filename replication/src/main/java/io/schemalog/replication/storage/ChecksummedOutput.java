package io.schemalog.replication.storage;

import io.schemalog.codec.ByteWriter;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** A buffered stream into an empty file, which {@link #finish} ends with a checksum. */
final class ChecksummedOutput extends OutputStream {
  private final DiskFile file;
  private final byte[] buffer;
  private final int syncIntervalBytes;
  private final CRC32C checksum = new CRC32C();
  private int bufferedBytes;
  private long position;
  private long syncedPosition;

  ChecksummedOutput(DiskFile file, int bufferBytes, int syncIntervalBytes) {
    this.file = file;
    this.buffer = new byte[bufferBytes];
    this.syncIntervalBytes = syncIntervalBytes;
  }

  @Override
  public void write(int value) {
    buffer[bufferedBytes++] = (byte) value;
    if (bufferedBytes == buffer.length) {
      drainBuffer();
    }
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int count = Math.min(length - copied, buffer.length - bufferedBytes);
      System.arraycopy(source, offset + copied, buffer, bufferedBytes, count);
      copied += count;
      bufferedBytes += count;
      if (bufferedBytes == buffer.length) {
        drainBuffer();
      }
    }
  }

  /** Appends the checksum of all bytes written, and syncs. */
  void finish() {
    drainBuffer();
    ByteWriter trailer = new ByteWriter();
    trailer.writeInt((int) checksum.getValue());
    file.write(position, trailer.array(), 0, trailer.size());
    file.sync();
  }

  private void drainBuffer() {
    checksum.update(buffer, 0, bufferedBytes);
    file.write(position, buffer, 0, bufferedBytes);
    position += bufferedBytes;
    bufferedBytes = 0;
    if (position - syncedPosition >= syncIntervalBytes) {
      file.sync();
      syncedPosition = position;
    }
  }
}
