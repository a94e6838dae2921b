package io.schemalog.replication.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file with a page cache: what was written, and what a sync has made durable. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 32;

  private byte[] content = new byte[0];
  private byte[] durableContent = content;

  /** Whether both fields are one array, which the next write must copy. */
  private boolean sharesContent = true;

  /** The bytes that differ from the disk although no sync will write them. */
  private final BitSet unwrittenBytes = new BitSet();

  final BitSet unreadableBytes = new BitSet();

  int size() {
    return content.length;
  }

  int read(long position, byte[] target, int offset, int length) {
    int count = Math.clamp(content.length - position, 0, length);
    int unreadablePosition = unreadableBytes.nextSetBit((int) position);
    if (unreadablePosition >= 0 && unreadablePosition < position + count) {
      throw new UncheckedIOException(new IOException("unreadable sector"));
    }
    System.arraycopy(content, (int) Math.min(position, content.length), target, offset, count);
    return count;
  }

  void write(long position, byte[] source, int offset, int length) {
    requireOutsideUnreadableRange((int) position);
    requireOutsideUnreadableRange((int) position + length);
    if (sharesContent || position + length > content.length) {
      content = Arrays.copyOf(content, Math.max(content.length, (int) position + length));
      sharesContent = false;
    }
    System.arraycopy(source, offset, content, (int) position, length);
    unwrittenBytes.clear((int) position, (int) position + length);
    unreadableBytes.clear((int) position, (int) position + length);
  }

  /** Linux must read a page before it can write a part of it. */
  private void requireOutsideUnreadableRange(int boundary) {
    if (boundary > 0 && unreadableBytes.get(boundary - 1) && unreadableBytes.get(boundary)) {
      throw new UncheckedIOException(new IOException("unreadable sector"));
    }
  }

  void truncate(long size) {
    content = Arrays.copyOf(content, (int) Math.min(size, content.length));
  }

  void sync() {
    sharesContent = true;
    durableContent = content;
    if (!unwrittenBytes.isEmpty()) {
      durableContent = content.clone();
      unwrittenBytes.get(0, content.length).stream().forEach(index -> durableContent[index] = 0);
    }
  }

  /** Leaves the appended bytes readable, but excludes them from every later sync. */
  void markPagesClean() {
    int start = Arrays.mismatch(content, durableContent);
    if (start >= 0) {
      unwrittenBytes.set(start, content.length);
    }
  }

  /** Returns the file after a power loss: the size and each sector are independently old or new. */
  SimulatedFile losePower(RandomGenerator random) {
    SimulatedFile result = new SimulatedFile();
    result.content =
        Arrays.copyOf(
            durableContent, random.nextBoolean() ? content.length : durableContent.length);
    int keptPercent = 50 * random.nextInt(3);
    int end = Math.min(result.size(), size());
    for (int start = 0; start < end && !sharesContent; start += SECTOR_BYTES) {
      if (random.nextInt(100) < keptPercent) {
        System.arraycopy(
            content, start, result.content, start, Math.min(SECTOR_BYTES, end - start));
      }
    }
    result.sync();
    return result;
  }

  /** Returns the durable bytes around {@code position}: enough to include a record's checksum. */
  byte[] copyDurableBytesAround(int position) {
    int end = Math.min(position + SECTOR_BYTES, durableContent.length);
    return Arrays.copyOfRange(durableContent, Math.clamp(position - SECTOR_BYTES, 0, end), end);
  }
}
