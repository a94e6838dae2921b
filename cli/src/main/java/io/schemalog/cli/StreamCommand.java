package io.schemalog.cli;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.stream.json.JsonEventWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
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
      "%nExample:%n  schemalog stream --from snapshot --tables 'invoice*' --checkpoint billing.json"
    })
final class StreamCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(500);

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
      split = ",",
      description = "Tables to read; * and ? are wildcards (default: all).")
  private @Nullable List<String> tables;

  @Option(
      names = "--new-names",
      description =
          "A column renamed with --keep-old-names has its new name as soon as it has both"
              + " (default: after rollout complete).")
  private boolean newNames;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "Saves progress here. If the file exists, it wins over --from.")
  private @Nullable Path checkpointFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "The name under which status and metrics show the reader, also after it exits (default: stream, which is not remembered).")
  private String name = ReaderRecord.DEFAULT_NAME;

  @Override
  public Integer call() throws InterruptedException {
    try (GracefulStop stop = new GracefulStop()) {
      stop.setExitStatus(printEvents(stop));
      return stop.getExitStatus();
    }
  }

  private int printEvents(GracefulStop stop) throws InterruptedException {
    try (ChangeStreamReader reader = ChangeStreamReader.open(cluster.getPath(), createOptions())) {
      copyEvents(reader, stop);
      return ExitStatus.SUCCESS;
    } catch (PositionPrunedException e) {
      return reportFailure(e.getMessage(), ExitStatus.POSITION_PRUNED);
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

  /** After a failed write the checkpoint stays behind, since it would cover unwritten events. */
  private void copyEvents(ChangeStreamReader reader, GracefulStop stop)
      throws IOException, StreamRefusedException, InterruptedException {
    JsonEventWriter writer = new JsonEventWriter(new FileOutputStream(FileDescriptor.out));
    Checkpoint saved = reader.getCheckpoint();
    String shardsDescription = describeShards(saved);
    // Without this file a crash would move the start of now, and hide an interrupted snapshot.
    if ((from.equals("now") || from.equals("snapshot"))
        && checkpointFile != null
        && !Files.exists(checkpointFile)) {
      saveCheckpoint(reader);
    }
    Deadline nextSave = Deadline.after(Duration.ZERO);
    try {
      while (!reader.isFinished() && !stop.isRequested()) {
        List<ChangeEvent> events = reader.poll(POLL_TIMEOUT);
        writer.write(events);
        events.forEach(event -> reportSignal(event, shardsDescription));
        if (nextSave.hasPassed() && !reader.getCheckpoint().equals(saved)) {
          saved = saveCheckpoint(reader);
          nextSave = Deadline.after(CHECKPOINT_INTERVAL);
        }
      }
    } catch (StreamRefusedException e) {
      // A refused --from must not leave a file behind, which would win over the next --from.
      if (!reader.getCheckpoint().equals(saved)) {
        saveCheckpoint(reader);
      }
      throw e;
    }
    saveCheckpoint(reader);
  }

  private Checkpoint saveCheckpoint(ChangeStreamReader reader) throws IOException {
    Checkpoint checkpoint = reader.getCheckpoint();
    if (checkpointFile != null) {
      // Otherwise a power loss could keep the checkpoint and lose the events that it covers.
      if (Files.isRegularFile(Path.of("/dev/stdout"))) {
        FileDescriptor.out.sync();
      }
      checkpoint.write(checkpointFile);
    }
    return checkpoint;
  }

  private String describeShards(Checkpoint start) {
    List<Integer> readShards = List.copyOf(start.shards().keySet());
    if (readShards.size() == cluster.open().config().shardCount()) {
      return "all shards";
    }
    return (readShards.size() == 1 ? "shard " : "shards ") + ShardRanges.format(readShards);
  }

  private static void reportSignal(ChangeEvent event, String shardsDescription) {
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
      case ChangeEvent.ChangePassed passed ->
          System.err.println("change " + passed.changeId() + " has passed on " + shardsDescription);
      case ChangeEvent.RowChanged _, ChangeEvent.SchemaChanged _ -> {}
    }
  }

  private ReaderOptions createOptions() throws IOException {
    ReaderOptions options =
        new ReaderOptions(name)
            .untilNow(until == End.NOW)
            .snapshotDefinitions(true)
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
      options.tables(tables);
    }
    return checkpointFile == null ? options : options.resume(readCheckpoint(checkpointFile));
  }

  private static @Nullable Checkpoint readCheckpoint(Path file) throws IOException {
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new IOException("--checkpoint " + file + " is not in a writable directory");
    }
    Checkpoint checkpoint = Checkpoint.readIfExists(file);
    if (checkpoint != null) {
      System.err.println("resuming from " + file);
    }
    return checkpoint;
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
