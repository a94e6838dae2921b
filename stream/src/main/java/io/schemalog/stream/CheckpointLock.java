package io.schemalog.stream;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Excludes other processes from a file that holds a checkpoint. Acquire it once in a process,
 * before the file is read. The operating system releases it when the process ends.
 */
public final class CheckpointLock implements AutoCloseable {
  private final FileChannel channel;

  private CheckpointLock(FileChannel channel) {
    this.channel = channel;
  }

  /**
   * Locks a sibling of {@code checkpointFile}, or of its link's target, with the suffix {@code
   * .lock}.
   *
   * @throws IOException also if another process holds the lock
   */
  public static CheckpointLock acquire(Path checkpointFile) throws IOException {
    Path file = AtomicFile.resolveLinks(checkpointFile);
    FileChannel channel =
        FileChannel.open(file.resolveSibling(file.getFileName() + ".lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException(checkpointFile + " is in use by another reader; stop that one first");
      }
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    return new CheckpointLock(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
