package io.schemalog.replication.storage;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.random.RandomGenerator;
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
 * @param time this machine's clocks when the restore began
 */
public record RestoreMarker(
    long lastIndex, long lastTerm, long startTerm, long discardedTerm, MachineTime time) {
  /** More elections than the original cluster can have had after the backup. */
  public static final long TERM_GAP = 1_000_000;

  private static final Instant TERM_EPOCH = Instant.parse("2026-01-01T00:00:00Z");
  private static final Pattern NAME_PATTERN =
      Pattern.compile("restored" + "-(\\d{1,18})".repeat(7));

  /**
   * Returns a term that no lost continuation of a log in {@code lastTerm} had, so that no position
   * is used again. The clock, in microseconds so that it soon passes {@code lastTerm}, orders two
   * restores. The random part separates them if the clock is wrong.
   */
  public static long computeStartTerm(long lastTerm, Instant now, RandomGenerator random) {
    return Math.max(lastTerm + TERM_GAP, ChronoUnit.MICROS.between(TERM_EPOCH, now))
        + random.nextLong(TERM_GAP);
  }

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
                new MachineTime(
                    Long.parseLong(name.group(5)),
                    Long.parseLong(name.group(6)),
                    Long.parseLong(name.group(7)))))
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
    return "restored-%s-%s-%s-%s-%s-%s-%s"
        .formatted(
            lastIndex,
            lastTerm,
            startTerm,
            discardedTerm,
            time.wallMillis(),
            time.bootId(),
            time.uptimeMillis());
  }
}
