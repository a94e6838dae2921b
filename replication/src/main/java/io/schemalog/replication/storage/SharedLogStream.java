package io.schemalog.replication.storage;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a {@link SharedLog} that belongs to one opening of one data directory. */
record SharedLogStream(SharedLog log, SharedLogMarker marker) {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLogStream.class);

  /** Creates the marker, which the caller makes durable before the first commit. */
  static @Nullable SharedLogStream open(SharedLogs logs, Disk disk, RandomGenerator random) {
    SharedLog log = logs.getActiveLog();
    if (log == null) {
      return null;
    }
    SharedLogMarker marker = new SharedLogMarker(log.getId(), random.nextLong());
    disk.createFile(marker.getFileName()).close();
    return new SharedLogStream(log, marker);
  }

  /**
   * Writes the records of earlier openings to {@code lastSegment}; the earlier segments were synced
   * when they were sealed. Returns the markers, which the caller deletes after syncing it.
   */
  static List<SharedLogMarker> replay(SharedLogs logs, Disk disk, Segment lastSegment) {
    List<SharedLogMarker> markers = SharedLogMarker.findMarkers(disk.listFiles());
    for (SharedLogMarker marker : markers) {
      SharedLogContent content = logs.readLog(marker.logId());
      if (content == null) {
        LOG.warn(
            "The write-ahead log of file '{}' is missing; the peers will supply its entries",
            marker.getFileName());
      } else {
        try (DiskFile file = disk.openForWriting(lastSegment.fileName)) {
          content.replay(marker.streamId(), lastSegment, file);
        }
      }
    }
    return markers;
  }
}
