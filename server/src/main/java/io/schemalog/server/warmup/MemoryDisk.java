package io.schemalog.server.warmup;

import static java.util.Objects.requireNonNull;

import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.DiskFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Files in the heap, for one thread. */
final class MemoryDisk implements Disk {
  private final Map<String, DiskFile> files = new HashMap<>();

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openForWriting(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    return files.get(name);
  }

  @Override
  public void rename(String name, String newName) {
    files.put(newName, requireNonNull(files.remove(name)));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  private static final class MemoryFile implements DiskFile {
    private byte[] content = {};

    @Override
    public int read(long position, byte[] target, int offset, int length) {
      int start = (int) Math.min(position, content.length);
      int byteCount = Math.min(length, content.length - start);
      System.arraycopy(content, start, target, offset, byteCount);
      return byteCount;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      if (position + length > content.length) {
        truncate(position + length);
      }
      System.arraycopy(source, offset, content, (int) position, length);
    }

    @Override
    public long size() {
      return content.length;
    }

    @Override
    public void truncate(long size) {
      content = Arrays.copyOf(content, (int) size);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
