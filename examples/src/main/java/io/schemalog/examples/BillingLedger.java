package io.schemalog.examples;

import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.CheckpointLock;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Keeps the total of {@code invoice.amount} per {@code invoice.account_id}. Totals and checkpoint
 * are committed in one atomic write, so each row counts exactly once, however often the process is
 * killed.
 *
 * <p>Usage: {@code BillingLedger CLUSTER_DIRECTORY LEDGER_FILE [--until-now]}. With {@code
 * --until-now} it prints the totals and exits once it is current.
 */
public final class BillingLedger {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(200);

  private BillingLedger() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    boolean untilNow = arguments.length == 3 && arguments[2].equals("--until-now");
    if (arguments.length != 2 && !untilNow) {
      System.err.println("usage: BillingLedger CLUSTER_DIRECTORY LEDGER_FILE [--until-now]");
      System.exit(2);
    }
    Path ledgerFile = Path.of(arguments[1]);
    try (CheckpointLock _ = CheckpointLock.acquire(ledgerFile)) {
      updateLedger(Path.of(arguments[0]), ledgerFile, untilNow);
    }
  }

  private static void updateLedger(Path clusterDirectory, Path ledgerFile, boolean untilNow)
      throws IOException, InterruptedException {
    Ledger ledger = Ledger.read(ledgerFile);
    ReaderOptions options =
        new ReaderOptions("billing-ledger")
            .from(StartPoint.SNAPSHOT)
            .resume(ledger.getCheckpoint())
            .tables(List.of(Ledger.TABLE))
            .untilNow(untilNow);
    try (ChangeStreamReader reader = ChangeStreamReader.open(clusterDirectory, options)) {
      while (!reader.isFinished()) {
        long commitNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
        while (!reader.isFinished() && System.nanoTime() - commitNanos < 0) {
          reader.poll(COMMIT_INTERVAL).forEach(ledger::apply);
        }
        ledger.commit(reader.getCheckpoint(), ledgerFile);
      }
    } catch (StreamRefusedException | SnapshotRequiredException e) {
      System.err.println(e.getMessage() + "; delete " + ledgerFile + " to rebuild from a snapshot");
      System.exit(1);
    }
    ledger
        .getTotals()
        .forEach((account, total) -> System.out.println(account + "\t" + total.toPlainString()));
  }
}
