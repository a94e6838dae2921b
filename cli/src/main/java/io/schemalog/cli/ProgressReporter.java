package io.schemalog.cli;

import java.time.Duration;

/**
 * Prints the progress of a long command to standard error, when it changes, once a second at most.
 */
public final class ProgressReporter {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private long lastPrinted = System.nanoTime();
  private String lastText = "";

  public synchronized void report(String text) {
    if (!text.equals(lastText) && System.nanoTime() - lastPrinted >= INTERVAL.toNanos()) {
      System.err.println(text);
      lastText = text;
      lastPrinted = System.nanoTime();
    }
  }
}
