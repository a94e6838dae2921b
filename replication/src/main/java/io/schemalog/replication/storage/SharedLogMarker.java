package io.schemalog.replication.storage;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file in a data directory, which says that the last segment may lack records that a
 * {@link SharedLog} holds. Each opening of the directory draws a new stream id, so an emptied,
 * restored or replaced directory receives no record of its predecessor.
 */
public record SharedLogMarker(long logId, long streamId) {
  private static final Pattern NAME_PATTERN = Pattern.compile("wal-([0-9a-f]{16})-([0-9a-f]{16})");

  public static List<SharedLogMarker> findMarkers(List<String> fileNames) {
    return fileNames.stream()
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(name ->
            new SharedLogMarker(
                Long.parseUnsignedLong(name.group(1), 16),
                Long.parseUnsignedLong(name.group(2), 16)))
        .toList();
  }

  String getFileName() {
    return "wal-%016x-%016x".formatted(logId, streamId);
  }
}
