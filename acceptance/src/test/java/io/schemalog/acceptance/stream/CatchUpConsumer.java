package io.schemalog.acceptance.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Checks every event of a {@link GeneratedLog}, and continues where it was killed.
 *
 * <p>{@code CatchUpConsumer library|exec CLUSTER_DIRECTORY SIZES STATE_DIRECTORY START_EPOCH_MILLI}
 * reads through the library, or is the command of {@code stream --exec}. It fails unless it reaches
 * the end of every shard's generated log.
 */
public final class CatchUpConsumer {
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
  private static final int SAVES_PER_REPORT = 10;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  private CatchUpConsumer() {}

  public static void main(String[] arguments) throws Exception {
    Path cluster = Path.of(arguments[1]);
    Path stateFile = Path.of(arguments[3], "checked-indexes");
    CompletableFuture<GeneratedLog> log =
        CompletableFuture.supplyAsync(() -> GeneratedLog.parse(arguments[2]));
    Path checkpointFile = Path.of(arguments[3], "checkpoint.json");
    ReaderOptions options =
        new ReaderOptions("catch-up")
            .from(StartPoint.EARLIEST)
            .untilNow(true)
            .resume(Checkpoint.readIfExists(checkpointFile));
    try (ChangeStreamReader reader =
        arguments[0].equals("library") ? ChangeStreamReader.open(cluster, options) : null) {
      GeneratedLogChecker checker =
          new GeneratedLogChecker(log.join(), ClusterDirectory.open(cluster).config().shardCount());
      checker.readState(stateFile);
      if (reader != null) {
        checkReader(reader, checker, stateFile, checkpointFile);
      } else {
        checkInput(new FileInputStream(FileDescriptor.in), checker, stateFile);
      }
      checker.checkComplete();
      System.err.println(checker.formatSummary(Long.parseLong(arguments[4])));
    }
  }

  private static void checkReader(
      ChangeStreamReader reader, GeneratedLogChecker checker, Path stateFile, Path checkpointFile)
      throws Exception {
    for (int saveCount = 1; !reader.isFinished(); saveCount++) {
      Deadline nextSave = Deadline.after(SAVE_INTERVAL);
      while (!reader.isFinished() && !nextSave.hasPassed()) {
        reader.pollInParallel(
            SAVE_INTERVAL, THREAD_COUNT, batch -> batch.events().forEach(checker::checkEvent));
      }
      checker.writeState(stateFile);
      reader.getCheckpoint().write(checkpointFile);
      if (saveCount % SAVES_PER_REPORT == 0) {
        System.err.println(reader.getProgress());
      }
    }
  }

  /** Checks the content of chunks in parallel, and the order of their lines in sequence. */
  private static void checkInput(InputStream input, GeneratedLogChecker checker, Path stateFile)
      throws Exception {
    JsonLineChecker lineChecker = new JsonLineChecker(checker);
    Queue<CompletableFuture<List<LogPosition>>> pending = new ArrayDeque<>();
    Deadline nextSave = Deadline.after(SAVE_INTERVAL);
    long lineCount = 0;
    byte[] remainder = {};
    for (boolean isAtEnd = false; !isAtEnd; ) {
      byte[] chunk = Arrays.copyOf(remainder, remainder.length + CHUNK_BYTES);
      int length = remainder.length + input.readNBytes(chunk, remainder.length, CHUNK_BYTES);
      isAtEnd = length < chunk.length;
      int wholeLength = findEndOfLastLine(chunk, length);
      remainder = Arrays.copyOfRange(chunk, wholeLength, length);
      pending.add(CompletableFuture.supplyAsync(() -> lineChecker.checkLines(chunk, wholeLength)));
      while (!pending.isEmpty()
          && (isAtEnd || pending.size() > 4 * THREAD_COUNT || pending.element().isDone())) {
        List<LogPosition> positions = pending.remove().join();
        positions.forEach(checker::checkOrder);
        lineCount += positions.size();
      }
      if (isAtEnd || nextSave.hasPassed()) {
        checker.writeState(stateFile);
        System.out.println(lineCount);
        nextSave = Deadline.after(SAVE_INTERVAL);
      }
    }
  }

  private static int findEndOfLastLine(byte[] bytes, int length) {
    int end = length;
    while (end > 0 && bytes[end - 1] != '\n') {
      end--;
    }
    return end;
  }
}
