package io.schemalog.agent;

import io.schemalog.monitoring.PollScheduler;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.SharedLog;
import io.schemalog.replication.storage.SharedLogContent;
import io.schemalog.replication.storage.SharedLogMarker;
import io.schemalog.replication.storage.SharedLogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead logs in a machine's data root: this process's own, and those of others. Each run
 * of a process has a new one, which lasts while a data directory names it, so a server finds its
 * entries whichever process starts it next. Thread-safe.
 */
final class SharedLogDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLogDirectories.class);

  /** A full file makes every server sync once, so a larger process needs a larger file. */
  private static final int FILE_BYTES_PER_SERVER = 512 << 10;

  private static final int MAX_FILE_BYTES = 128 << 20;

  /**
   * A busy machine commits less often. Each sync costs two interrupts, which may slow the event
   * loop on the disk's core; see journal/one-machine-capacity.md.
   */
  private static final int POLLS_PER_COMMIT = 2;

  private final ClusterDirectory directory;
  private final long ownId = new SecureRandom().nextLong();
  private final @Nullable LocalDisk ownDisk;
  private final @Nullable SharedLog ownLog;

  /** Lets the servers of a starting process read an earlier log once. Null afterwards. */
  private volatile @Nullable Map<Long, SharedLogContent> contentCache = new ConcurrentHashMap<>();

  /** Creates a log for the process, unless it has only one server. */
  SharedLogDirectories(ClusterDirectory directory, int serverCount) {
    this.directory = directory;
    ownDisk = serverCount == 1 ? null : new LocalDisk(getPath(ownId));
    ownLog =
        ownDisk == null
            ? null
            : new SharedLog(
                ownId,
                ownDisk,
                Math.min(serverCount * FILE_BYTES_PER_SERVER, MAX_FILE_BYTES),
                new PacedExecutor(
                    createThread("wal-commit"),
                    () -> POLLS_PER_COMMIT * PollScheduler.getLongestIntervalNanos()),
                createThread("wal-background"));
  }

  /** Returns the logs of {@code server}. With a disk of its own, it keeps all its data there. */
  SharedLogs getLogs(NodeName server) {
    return new SharedLogs() {
      @Override
      public @Nullable SharedLog getActiveLog() {
        return ownLog != null && isOnSameDevice(directory.getDataDirectory(server)) ? ownLog : null;
      }

      @Override
      public @Nullable SharedLogContent readLog(long logId) {
        Map<Long, SharedLogContent> cache = contentCache;
        if (Files.notExists(getPath(logId))) {
          return null;
        }
        return cache == null
            ? readContent(logId)
            : cache.computeIfAbsent(logId, id -> readContent(id));
      }
    };
  }

  /** Called once the process's servers have opened their data directories. */
  void finishStart() {
    contentCache = null;
    deleteUnusedLogs(getPath(ownId));
  }

  /** Called once the process's servers have stopped. */
  void close() {
    if (ownDisk != null) {
      ownDisk.close();
      deleteUnusedLogs(null);
    }
  }

  private Path getPath(long logId) {
    return directory
        .getDataRoot()
        .resolve(ClusterDirectory.SHARED_LOG_PREFIX + "%016x".formatted(logId));
  }

  private boolean isOnSameDevice(Path dataDirectory) {
    try {
      return Files.getAttribute(dataDirectory, "unix:dev")
              .equals(Files.getAttribute(getPath(ownId), "unix:dev"))
          && !Files.isSymbolicLink(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the attributes of " + dataDirectory, e);
    }
  }

  private SharedLogContent readContent(long logId) {
    SharedLogContent content = new SharedLogContent();
    Path path = getPath(logId);
    try {
      for (String name : listNames(path)) {
        if (SharedLogContent.isLogFile(name)) {
          content.addFile(name, Files.readAllBytes(path.resolve(name)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the write-ahead log " + path + ": " + e, e);
    }
    return content;
  }

  /** Deletes the logs that no process has locked and no data directory names. */
  private void deleteUnusedLogs(@Nullable Path lockedPath) {
    try {
      for (String name : listNames(directory.getDataRoot())) {
        Path path = directory.getDataRoot().resolve(name);
        if (name.startsWith(ClusterDirectory.SHARED_LOG_PREFIX) && !path.equals(lockedPath)) {
          deleteIfUnused(path);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot delete the unused write-ahead logs in {}", directory.getDataRoot(), e);
    }
  }

  private void deleteIfUnused(Path path) throws IOException {
    // A process locks its directory before it creates a log file, and only it creates markers.
    try (FileChannel lock =
        FileChannel.open(path.resolve(LocalDisk.LOCK_FILE_NAME), StandardOpenOption.WRITE)) {
      if (listNames(path).stream().anyMatch(SharedLogContent::isLogFile)
          && lock.tryLock() != null
          && !findNamedLogs().contains(path)) {
        for (String name : listNames(path)) {
          Files.delete(path.resolve(name));
        }
        Files.delete(path);
      }
    } catch (NoSuchFileException _) {
      // Another process is deleting the log.
    }
  }

  private Set<Path> findNamedLogs() throws IOException {
    Set<Path> paths = new HashSet<>();
    for (String name : listNames(directory.getDataRoot())) {
      Path path = directory.getDataRoot().resolve(name);
      if (name.startsWith("shard") && Files.isDirectory(path)) {
        SharedLogMarker.findMarkers(listNames(path))
            .forEach(marker -> paths.add(getPath(marker.logId())));
      }
    }
    return paths;
  }

  private static List<String> listNames(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).toList();
    }
  }

  private static Executor createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }
}
