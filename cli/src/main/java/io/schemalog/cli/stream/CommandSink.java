package io.schemalog.cli.stream;

import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.stream.AcknowledgementTracker;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.json.JsonEventWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The command of {@code --exec}. An event is safe once the command has printed a count of stored
 * lines that includes it. Counts are read and saved in the background, since a write can block.
 */
public final class CommandSink implements EventSink {
  private static final Pattern COUNT = Pattern.compile("[0-9]{1,18}");

  /** A terminal or service manager sends its SIGINT or SIGTERM to the command too. */
  private static final Set<Integer> STOP_STATUSES = Set.of(0, 130, 143);

  private final Process process;
  private final JsonEventWriter writer;
  private final AcknowledgementTracker tracker;
  private final BlockingQueue<ChangeEvent.ChangePassed> confirmedChanges =
      new LinkedBlockingQueue<>();
  private final Thread countReader;
  private final Thread checkpointSaver;
  private volatile @Nullable IOException failure;
  private volatile boolean hasClosedInput;

  /**
   * Starts {@code command} in a shell. {@code reader} must not have been polled yet. {@code
   * passedListener} gets each change once the saved checkpoint has passed it.
   */
  public CommandSink(
      String command,
      CheckpointFile checkpointFile,
      ChangeStreamReader reader,
      String database,
      Consumer<ChangeEvent.ChangePassed> passedListener)
      throws IOException {
    process =
        new ProcessBuilder("sh", "-c", command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    PipeCapacity.enlargeLater(process.toHandle(), 0);
    writer = new JsonEventWriter(process.getOutputStream(), database);
    tracker = new AcknowledgementTracker(reader, confirmedChanges::add);
    countReader = Thread.ofPlatform().daemon().name("count-reader").start(this::readCounts);
    checkpointSaver =
        Thread.ofPlatform()
            .daemon()
            .name("checkpoint-saver")
            .start(() -> saveCheckpoints(checkpointFile, passedListener));
  }

  @Override
  public void write(EventBatch batch) {
    try {
      writer.write(batch.events(), () -> tracker.add(batch));
    } catch (IOException e) {
      // The batch stays unacknowledged, and finish reports the command's exit status.
      hasClosedInput = true;
    }
  }

  @Override
  public boolean afterPoll(ChangeStreamReader reader) {
    return failure == null && !hasClosedInput && countReader.isAlive();
  }

  @Override
  public void finish(ChangeStreamReader reader, Outcome outcome)
      throws IOException, InterruptedException {
    if (outcome != Outcome.FAILED) {
      tracker.finishAdding();
    }
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      hasClosedInput = true;
    }
    int exitStatus = process.waitFor();
    checkpointSaver.join();
    if (failure != null) {
      throw failure;
    }
    long missingCount = tracker.getUnacknowledgedCount();
    boolean hasFailed =
        switch (outcome) {
          case ENDED -> exitStatus != 0 || missingCount > 0 || !reader.isFinished();
          case STOPPED -> !STOP_STATUSES.contains(exitStatus) || missingCount > 0;
          case FAILED -> false;
        };
    if (hasFailed) {
      throw new IOException(
          "the --exec command exited with status %d and has not confirmed %d of the lines; the next run continues after the confirmed ones"
              .formatted(exitStatus, missingCount));
    }
  }

  /**
   * Reads to the end also after an invalid line, so that the command never blocks on its output.
   */
  private void readCounts() {
    try (BufferedReader output = process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (failure == null && !line.isBlank()) {
          acknowledgeCount(line.strip());
        }
      }
    } catch (IOException e) {
      failure = e;
    }
  }

  private void acknowledgeCount(String text) {
    if (!COUNT.matcher(text).matches()) {
      failure =
          new IOException(
              "the --exec command printed '%.80s', but its standard output must hold only the number of lines that it has stored so far"
                  .formatted(text));
      return;
    }
    try {
      tracker.acknowledge(Long.parseLong(text));
    } catch (IllegalArgumentException e) {
      failure =
          new IOException(
              "the --exec command must count the lines of this run: " + e.getMessage(), e);
    }
  }

  private void saveCheckpoints(
      CheckpointFile checkpointFile, Consumer<ChangeEvent.ChangePassed> passedListener) {
    try {
      boolean isLast;
      do {
        isLast = countReader.join(CheckpointFile.SAVE_INTERVAL);
        List<ChangeEvent.ChangePassed> covered = new ArrayList<>();
        confirmedChanges.drainTo(covered);
        checkpointFile.save(tracker.getCheckpoint());
        covered.forEach(passedListener);
      } while (!isLast);
    } catch (IOException | InterruptedException e) {
      failure = new IOException("cannot save the checkpoint: " + e, e);
    }
  }
}
