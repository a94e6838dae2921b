package io.schemalog.replication.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive entries of one term. Its name holds everything that opening the log and
 * looking up a term need, so neither reads a sealed segment. Thread-safe.
 */
final class Segment {
  private static final int FORMAT_VERSION = 1;
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(\\d{18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.v(\\d{1,9})\\.log");
  private static final int INDEX_DIGIT_COUNT = 18;
  static final String INDEX_SUFFIX = ".index";

  final long firstIndex;
  final long term;
  final long previousTerm;
  final long firstTimestampMillis;
  final String fileName;

  /** The bytes that records occupy. */
  volatile long sizeBytes;

  /** The sparse index while the segment is active; afterwards it is read from its file. */
  volatile @Nullable SparseIndex activeIndex;

  Segment(long firstIndex, long term, long previousTerm, long firstTimestampMillis) {
    this.firstIndex = firstIndex;
    this.term = term;
    this.previousTerm = previousTerm;
    this.firstTimestampMillis = firstTimestampMillis;
    String digits = Long.toString(firstIndex);
    fileName =
        "0".repeat(INDEX_DIGIT_COUNT - digits.length())
            + digits
            + "-"
            + term
            + "-"
            + previousTerm
            + "-"
            + firstTimestampMillis
            + ".v"
            + FORMAT_VERSION
            + ".log";
  }

  /** Returns the segment that {@code fileName} names, or null for any other file. */
  static @Nullable Segment parseFileName(String fileName) {
    Matcher matcher = NAME_PATTERN.matcher(fileName);
    if (!matcher.matches()) {
      return null;
    }
    Checksums.requireVersion(Integer.parseInt(matcher.group(5)), FORMAT_VERSION, fileName);
    return new Segment(
        Long.parseLong(matcher.group(1)),
        Long.parseLong(matcher.group(2)),
        Long.parseLong(matcher.group(3)),
        Long.parseLong(matcher.group(4)));
  }

  String indexFileName() {
    return fileName + INDEX_SUFFIX;
  }

  SparseIndex loadIndex(Disk disk) {
    SparseIndex index = activeIndex;
    return index != null ? index : SparseIndex.decode(disk.readFile(indexFileName()));
  }

  /** Deletes durably, so that a crash among several deletions leaves no gap. */
  void delete(Disk disk) {
    disk.delete(indexFileName());
    disk.delete(fileName);
    disk.syncDirectory();
  }
}
