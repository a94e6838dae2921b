package io.schemalog.cli.stream;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.CatchUpProgress;
import io.schemalog.stream.ChangeStreamReader;
import java.time.Duration;
import java.util.Locale;

/** Prints the progress of a reader that is behind to standard error. */
public final class CatchUpReporter {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private Deadline nextReport = Deadline.after(INTERVAL);
  private boolean isBehind;

  public void reportIfDue(ChangeStreamReader reader) {
    if (!nextReport.hasPassed() && !reader.isFinished()) {
      return;
    }
    nextReport = Deadline.after(INTERVAL);
    CatchUpProgress progress = reader.getProgress();
    if (progress.remainingEntryCount() > 0) {
      System.err.println(formatProgress(progress));
    } else if (isBehind) {
      System.err.println("caught up");
    }
    isBehind = progress.remainingEntryCount() > 0;
  }

  private static String formatProgress(CatchUpProgress progress) {
    long totalCount = progress.polledEntryCount() + progress.remainingEntryCount();
    Duration time = progress.remainingTime();
    return String.format(
        Locale.ROOT,
        "catching up: %d%% of %,d log entries, %s",
        100 * progress.polledEntryCount() / totalCount,
        totalCount,
        time == null
            ? "not gaining on the writes"
            : "about %dm%02ds left".formatted(time.toMinutes(), time.toSecondsPart()));
  }
}
