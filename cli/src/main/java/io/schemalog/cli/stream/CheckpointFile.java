package io.schemalog.cli.stream;

import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.CheckpointLock;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The file of {@code --checkpoint}. Not thread-safe. */
public final class CheckpointFile {
  static final Duration SAVE_INTERVAL = Duration.ofMillis(500);

  private final Path path;

  /** At first the start: a refused --from must leave no file, which would win over the next. */
  private Checkpoint saved;

  /** {@code start} is the reader's checkpoint before its first poll. */
  public CheckpointFile(Path path, Checkpoint start) throws IOException {
    this.path = path;
    this.saved = start;
    // Without this file a crash would move the start of now, and hide an interrupted snapshot.
    if (!Files.exists(path)
        && start.shards().values().stream()
            .anyMatch(
                from -> from instanceof StartPoint.Now || from instanceof StartPoint.Snapshot)) {
      start.write(path);
    }
  }

  /** Must precede {@link #read}. */
  public static CheckpointLock lock(Path path) throws IOException {
    Path directory = path.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new IOException("--checkpoint " + path + " is not in a writable directory");
    }
    return CheckpointLock.acquire(path);
  }

  /** Returns null if {@code path} does not exist. */
  public static @Nullable Checkpoint read(Path path) throws IOException {
    Checkpoint checkpoint = Checkpoint.readIfExists(path);
    if (checkpoint != null) {
      System.err.println("resuming from " + path);
    }
    return checkpoint;
  }

  boolean isSaved(Checkpoint checkpoint) {
    return checkpoint.equals(saved);
  }

  void save(Checkpoint checkpoint) throws IOException {
    if (!isSaved(checkpoint)) {
      checkpoint.write(path);
      saved = checkpoint;
    }
  }
}
