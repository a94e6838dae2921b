package io.schemalog.replication.storage;

import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.codec.file.FileOwners;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in the local file system, locked against other processes until closed. */
public final class LocalDisk implements Disk {
  public static final String LOCK_FILE_NAME = "replica.lock";

  /** The JDK copies through a per-thread direct buffer as large as the largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path directory;
  private final FileChannel lockChannel;

  public LocalDisk(Path directory) {
    this.directory = directory;
    try {
      DurableDirectories.createDirectories(directory);
      lockChannel =
          FileChannel.open(
              FileOwners.createFileIfAbsent(directory.resolve(LOCK_FILE_NAME)),
              StandardOpenOption.WRITE);
      if (lockChannel.tryLock() == null) {
        lockChannel.close();
        throw new IOException("another process uses it");
      }
    } catch (IOException e) {
      throw wrapFailure("open", directory, e);
    }
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).toList();
    } catch (IOException e) {
      throw wrapFailure("list", directory, e);
    }
  }

  @Override
  public DiskFile openForWriting(String name) {
    Path path = directory.resolve(name);
    try {
      return new LocalFile(
          path,
          FileChannel.open(
              FileOwners.createFileIfAbsent(path),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE));
    } catch (IOException e) {
      throw wrapFailure("open", path, e);
    }
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    Path path = directory.resolve(name);
    try {
      return new LocalFile(path, FileChannel.open(path));
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw wrapFailure("open", path, e);
    }
  }

  @Override
  public void rename(String name, String newName) {
    Path path = directory.resolve(name);
    perform(
        "rename",
        path,
        () -> Files.move(path, directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = directory.resolve(name);
    perform("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncDirectory() {
    perform("sync", directory, () -> DurableDirectories.syncDirectory(directory));
  }

  @Override
  public void close() {
    perform("unlock", directory, lockChannel::close);
  }

  private interface FileAction {
    void run() throws IOException;
  }

  private static void perform(String verb, Path path, FileAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw wrapFailure(verb, path, e);
    }
  }

  private static UncheckedIOException wrapFailure(String verb, Path path, IOException cause) {
    return new UncheckedIOException(
        "cannot " + verb + " " + path + ": " + cause.getMessage(), cause);
  }

  private record LocalFile(Path path, FileChannel channel) implements DiskFile {
    @Override
    public int read(long position, byte[] target, int offset, int length) {
      try {
        int total = 0;
        while (total < length) {
          int count =
              channel.read(wrapSlice(target, offset + total, length - total), position + total);
          if (count < 0) {
            break;
          }
          total += count;
        }
        return total;
      } catch (IOException e) {
        throw wrapFailure("read", path, e);
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      try {
        for (int total = 0; total < length; ) {
          // No slice ends inside a page, which the repair of an unreadable one must write whole.
          int maxCount =
              MAX_TRANSFER_BYTES - (int) ((position + total) % RecordOverwriter.PAGE_BYTES);
          total +=
              channel.write(
                  wrapSlice(source, offset + total, Math.min(maxCount, length - total)),
                  position + total);
        }
      } catch (IOException e) {
        throw wrapFailure("write", path, e);
      }
    }

    @Override
    public long size() {
      try {
        return channel.size();
      } catch (IOException e) {
        throw wrapFailure("get the size of", path, e);
      }
    }

    @Override
    public void truncate(long size) {
      perform("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
      perform("sync", path, () -> channel.force(false));
    }

    @Override
    public void close() {
      perform("close", path, channel::close);
    }

    private static ByteBuffer wrapSlice(byte[] array, int offset, int length) {
      return ByteBuffer.wrap(array, offset, Math.min(length, MAX_TRANSFER_BYTES));
    }
  }
}
