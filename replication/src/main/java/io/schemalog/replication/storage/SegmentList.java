package io.schemalog.replication.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An immutable list of at least one segment, oldest first. Only the last can be empty. */
record SegmentList(List<Segment> segments) {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentList.class);

  SegmentList {
    segments = List.copyOf(segments);
  }

  /** Lists the segments of {@code disk}, and deletes those before a gap and unused index files. */
  static SegmentList load(Disk disk) {
    List<Segment> segments = new ArrayList<>();
    for (Segment segment : listSegments(disk)) {
      if (!segments.isEmpty() && segments.getLast().term != segment.previousTerm) {
        LOG.warn(
            "The segment before {} is missing; the peers will supply the earlier entries",
            segment.fileName);
        segments.forEach(older -> older.delete(disk));
        segments.clear();
      }
      try (DiskFile file = disk.openForWriting(segment.fileName)) {
        segment.sizeBytes = file.size();
      }
      segments.add(segment);
    }
    Set<String> usedNames = new HashSet<>();
    segments.forEach(segment -> usedNames.add(segment.indexFileName()));
    for (String fileName : disk.listFiles()) {
      if (fileName.endsWith(Segment.INDEX_SUFFIX) && !usedNames.contains(fileName)) {
        disk.delete(fileName);
      }
    }
    return new SegmentList(segments.isEmpty() ? List.of(new Segment(1, 0, 0, 0)) : segments);
  }

  /** Returns the segments that have a file, oldest first. */
  static List<Segment> listSegments(Disk disk) {
    return disk.listFiles().stream()
        .sorted()
        .flatMap(name -> Stream.ofNullable(Segment.parseFileName(name)))
        .toList();
  }

  Segment get(int position) {
    return segments.get(position);
  }

  int size() {
    return segments.size();
  }

  long baseIndex() {
    return get(0).firstIndex - 1;
  }

  /** Returns the position of the last segment that starts at or before {@code index}, or 0. */
  int findPosition(long index) {
    int last = size() - 1;
    if (get(last).firstIndex <= index) {
      return last;
    }
    return Math.max(
        0, SparseIndex.findLastMatch(last, position -> get(position).firstIndex <= index));
  }

  long getTerm(long index) {
    return index == baseIndex() ? get(0).previousTerm : get(findPosition(index)).term;
  }

  /** Returns the last index of a sealed segment, and no limit for the active one. */
  long getIndexLimit(int position) {
    return position + 1 < size() ? get(position + 1).firstIndex - 1 : Long.MAX_VALUE;
  }

  SegmentList slice(int fromPosition, int toPosition) {
    return new SegmentList(segments.subList(fromPosition, toPosition));
  }

  SegmentList withFirst(Segment segment) {
    return new SegmentList(Stream.concat(Stream.of(segment), segments.stream()).toList());
  }

  /** Returns the first {@code keptCount} segments followed by {@code segment}. */
  SegmentList withLast(int keptCount, Segment segment) {
    List<Segment> result = new ArrayList<>(segments.subList(0, keptCount));
    result.add(segment);
    return new SegmentList(result);
  }
}
