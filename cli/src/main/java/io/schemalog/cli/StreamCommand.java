package io.schemalog.cli;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.stream.CatchUpReporter;
import io.schemalog.cli.stream.CheckpointFile;
import io.schemalog.cli.stream.CommandSink;
import io.schemalog.cli.stream.EventSink;
import io.schemalog.cli.stream.StandardOutputSink;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.stream.AmbiguousTimeException;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.CheckpointLock;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.UnloggedChangeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints change events. */
@Command(
    name = "stream",
    description = "Prints change events as JSON lines, in log order within each shard.",
    footer = {
      "%nExit status 3 means that the position is pruned, and 4 that it is not from this cluster's"
          + " log. Recover from either with --from snapshot and a new checkpoint file.",
      "%nExample:%n  schemalog stream --from snapshot --tables 'invoice*' --checkpoint billing.json >> events.jsonl"
    })
final class StreamCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private enum End {
    NOW
  }

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "earliest, now (default), snapshot, a time such as 2027-01-07T12:00:00Z, or positions"
              + " such as 0:3:902,1:2:77, which also select the shards.")
  private String from = "now";

  @Option(
      names = "--until",
      paramLabel = "now",
      description = "Stop at the current end of each shard's log.")
  private @Nullable End until;

  @Option(
      names = "--shards",
      paramLabel = "LIST",
      description = "Shards to read, such as 0,4-7 (default: all).")
  private @Nullable String shards;

  @Option(
      names = "--tables",
      paramLabel = "GLOB",
      split = " *, *",
      splitSynopsisLabel = ",",
      description = "Tables to read; * and ? are wildcards (default: all).")
  private @Nullable List<String> tables;

  @Option(
      names = "--new-names",
      description =
          "A column renamed with --keep-old-names has its new name as soon as it has both"
              + " (default: after rollout complete).")
  private boolean newNames;

  @Option(
      names = "--accept-unlogged",
      paramLabel = "GLOB",
      split = " *, *",
      splitSynopsisLabel = ",",
      description =
          "Reads these MySQL tables although cascades or DDL change their rows without events.")
  private List<String> unloggedTables = List.of();

  @Option(
      names = "--accept-added-tables",
      description =
          "Resumes a checkpoint under a wider --tables, without the added tables' earlier rows.")
  private boolean acceptsAddedTables;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "Saves progress here. If the file exists, it wins over --from.")
  private @Nullable Path checkpointFile;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Writes the events to this shell command, which prints how many lines it has stored so"
              + " far. The checkpoint covers only those.")
  private @Nullable String command;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "The name under which status and metrics show the reader, also after it exits (default: stream, which is not remembered)."
              + " With --checkpoint, it stops any other reader that has this name and a checkpoint;"
              + " without a name, any unnamed reader of that checkpoint or a copy.")
  private String name = ReaderRecord.DEFAULT_NAME;

  @Override
  public Integer call() throws InterruptedException {
    try (GracefulStop stop = new GracefulStop()) {
      stop.setExitStatus(printEvents(stop));
      return stop.getExitStatus();
    }
  }

  private int printEvents(GracefulStop stop) throws InterruptedException {
    try (CheckpointLock _ = prepareDestination();
        ChangeStreamReader reader = ChangeStreamReader.open(cluster.getPath(), createOptions())) {
      copyEvents(reader, stop);
      return ExitStatus.SUCCESS;
    } catch (PositionPrunedException | AmbiguousTimeException e) {
      return reportFailure(e.getMessage(), ExitStatus.POSITION_PRUNED);
    } catch (UnloggedChangeException e) {
      return reportFailure(e.getMessage(), ExitStatus.FAILURE);
    } catch (StreamRefusedException e) {
      return reportFailure(e.getMessage(), ExitStatus.FOREIGN_POSITION);
    } catch (IOException | IllegalStateException e) {
      return reportFailure(e.getMessage(), ExitStatus.FAILURE);
    }
  }

  private static int reportFailure(@Nullable String message, int exitStatus) {
    System.err.println("schemalog: " + message);
    return exitStatus;
  }

  private void copyEvents(ChangeStreamReader reader, GracefulStop stop)
      throws IOException, StreamRefusedException, InterruptedException {
    Checkpoint start = reader.getCheckpoint();
    String shardsDescription = describeShards(start);
    CheckpointFile file = checkpointFile == null ? null : new CheckpointFile(checkpointFile, start);
    String database = ClusterDirectory.open(cluster.getPath()).config().getDatabase();
    Consumer<ChangeEvent.ChangePassed> reportPassed =
        passed ->
            System.err.println(
                "change " + passed.changeId() + " has passed on " + shardsDescription);
    EventSink sink =
        command != null && file != null
            ? new CommandSink(command, file, reader, database, reportPassed)
            : new StandardOutputSink(file, database);
    CatchUpReporter reporter = new CatchUpReporter();
    int threadCount = Runtime.getRuntime().availableProcessors();
    EventSink.Outcome outcome = EventSink.Outcome.FAILED;
    try {
      do {
        List<ChangeEvent.ChangePassed> passed =
            reader.pollInParallel(POLL_TIMEOUT, threadCount, batch -> writeBatch(batch, sink));
        if (!passed.isEmpty() && sink instanceof StandardOutputSink output) {
          output.saveCheckpoint(reader);
          passed.forEach(reportPassed);
        }
        reporter.reportIfDue(reader);
      } while (!reader.isFinished() && !stop.isRequested() && sink.afterPoll(reader));
      outcome = stop.isRequested() ? EventSink.Outcome.STOPPED : EventSink.Outcome.ENDED;
    } finally {
      sink.finish(reader, outcome);
    }
  }

  private static void writeBatch(EventBatch batch, EventSink sink) {
    try {
      sink.write(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    // A snapshot's markers are batches of their own.
    if (batch.events().size() == 1) {
      reportSnapshot(batch.events().getFirst());
    }
  }

  /** Returns the lock on the checkpoint file, if there is one. */
  private @Nullable CheckpointLock prepareDestination() throws IOException {
    if (checkpointFile == null && command != null) {
      throw new IllegalArgumentException("--exec needs --checkpoint");
    }
    if (checkpointFile != null && command == null && StandardOutputSink.isPipe()) {
      throw new IllegalArgumentException(
          "--checkpoint on a pipe would skip the events that the consumer has not stored when it"
              + " exits. Run the consumer with --exec COMMAND, or append the events to a file");
    }
    return checkpointFile == null ? null : CheckpointFile.lock(checkpointFile);
  }

  private String describeShards(Checkpoint start) {
    List<Integer> readShards = List.copyOf(start.shards().keySet());
    if (start.shardListVersion() > 0 || readShards.size() == cluster.open().config().shardCount()) {
      return "all shards";
    }
    return (readShards.size() == 1 ? "shard " : "shards ") + ShardRanges.format(readShards);
  }

  private static void reportSnapshot(ChangeEvent event) {
    switch (event) {
      case ChangeEvent.SnapshotStarted(LogPosition position, boolean restarted) ->
          System.err.printf(
              restarted
                  ? "shard %d: snapshot restarted at %s; discard the shard's earlier snapshot rows%n"
                  : "shard %d: snapshot started at %s%n",
              position.shard(),
              position);
      case ChangeEvent.SnapshotCompleted(LogPosition position) ->
          System.err.printf("shard %d: snapshot completed at %s%n", position.shard(), position);
      default -> {}
    }
  }

  private ReaderOptions createOptions() throws IOException {
    ReaderOptions options =
        new ReaderOptions(name)
            .untilNow(until == End.NOW)
            .snapshotDefinitions(true)
            .acceptUnloggedChanges(unloggedTables)
            .acceptAddedTables(acceptsAddedTables)
            .newNames(newNames);
    switch (from) {
      case "earliest" -> options.from(StartPoint.EARLIEST);
      case "now" -> options.from(StartPoint.now());
      case "snapshot" -> options.from(StartPoint.SNAPSHOT);
      default -> {
        if (from.matches("\\d+:.*")) {
          options.fromPositions(
              Arrays.stream(from.split(",", -1)).map(LogPosition::parse).toList());
        } else {
          options.from(new StartPoint.Time(parseTime(from)));
        }
      }
    }
    if (shards != null) {
      options.shards(ShardRanges.parse(shards));
    }
    if (tables != null) {
      // A space after a comma is rarely part of a name, but can be.
      options.tables(
          tables.stream().flatMap(glob -> Stream.of(glob, glob.strip())).distinct().toList());
    }
    if (checkpointFile == null) {
      return options;
    }
    Checkpoint checkpoint = CheckpointFile.read(checkpointFile);
    if (checkpoint != null && checkpoint.tables() == null && !acceptsAddedTables) {
      System.err.println(
          "the checkpoint lists no tables; if --tables selects more than before, the added tables'"
              + " existing rows are not delivered");
    }
    return options.resume(checkpoint);
  }

  private static Instant parseTime(String text) {
    return Times.parse(
        text,
        "invalid --from '"
            + text
            + "': expected earliest, now, snapshot, a time with a zone such as"
            + " 2027-01-07T12:00:00Z, or positions such as 0:3:902,1:2:77");
  }
}
