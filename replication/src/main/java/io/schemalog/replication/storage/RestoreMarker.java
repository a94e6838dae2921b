package io.schemalog.replication.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty file that marks a restored log until its member takes part in an election. Until then, a
 * log with later entries belongs to a member that was not restored.
 *
 * @param lastIndex the index of the backup's last entry
 * @param lastTerm the term of that entry
 * @param startTerm the term that the restore gave this member
 * @param discardedTerm the last term of the data that the restore replaced, or 0
 * @param timeMillis this machine's wall clock when the restore began
 */
public record RestoreMarker(
    long lastIndex, long lastTerm, long startTerm, long discardedTerm, long timeMillis) {
  /** More elections than the original cluster can have had after the backup. */
  public static final long TERM_GAP = 1_000_000;

  private static final Pattern NAME_PATTERN =
      Pattern.compile("restored-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  /** Returns the marker of {@code disk}, or null. */
  static @Nullable RestoreMarker find(Disk disk) {
    return disk.listFiles().stream()
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .map(name ->
            new RestoreMarker(
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(3)),
                Long.parseLong(name.group(4)),
                Long.parseLong(name.group(5))))
        .orElse(null);
  }

  public void create(Disk disk) {
    disk.createFile(getFileName()).close();
    disk.syncDirectory();
  }

  /** Returns whether a log that ends at {@code index} of {@code term} is ahead of the backup. */
  public boolean isBehind(long index, long term) {
    return term > lastTerm || (term == lastTerm && index > lastIndex);
  }

  /** Returns whether {@code term} continues the replaced data. A restore's term is far from it. */
  public boolean isDiscarded(long term) {
    return discardedTerm > 0 && Math.abs(term - discardedTerm) < TERM_GAP / 1000;
  }

  String getFileName() {
    return "restored-%s-%s-%s-%s-%s"
        .formatted(lastIndex, lastTerm, startTerm, discardedTerm, timeMillis);
  }
}
