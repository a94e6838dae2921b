package io.schemalog.cli.backup;

import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.backup.BackupResponse.CheckpointBytes;
import io.schemalog.protocol.backup.BackupResponse.LogPage;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.storage.LogCopy;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Copies one shard's log and checkpoint. Committed entries are identical on all servers, so it
 * continues from another server when one fails. Used by one thread at a time.
 */
final class ShardCopy implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHARD_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_CHECKPOINT_ATTEMPTS = 20;

  private final RpcClient<BackupRequest, BackupResponse> rpc;
  private final LogCopy files;
  private final LongSupplier pruneFloorIndex;

  /** Skipped while another server of the shard answers. Shared by all shards. */
  private final Set<NodeName> silentServers;

  private NodeName source;

  /** Multiplies the timeouts. It grows when a source that may only be busy has cost a download. */
  private int timeoutFactor = 1;

  ShardCopy(
      RpcClient<BackupRequest, BackupResponse> rpc,
      NodeName source,
      Set<NodeName> silentServers,
      Path directory,
      LongSupplier pruneFloorIndex) {
    this.pruneFloorIndex = pruneFloorIndex;
    this.rpc = rpc;
    this.source = source;
    this.silentServers = silentServers;
    this.files = new LogCopy(directory);
  }

  /**
   * Extends the log through {@code index}. Returns false if the shard has pruned entries before
   * they were copied; the log then restarts after them, and needs a later checkpoint.
   */
  boolean copyLogThrough(long index) {
    long baseIndex = files.getBaseIndex();
    while (files.getLastIndex() < index) {
      LogPage page = readPage(new BackupRequest.ReadLog(files.getLastIndex() + 1, index));
      List<LogEntry> entries = new ArrayList<>();
      for (BackupResponse.Entry entry : page.entries()) {
        entries.add(
            new LogEntry(
                entry.term(),
                page.firstIndex() + entries.size(),
                entry.timestampMillis(),
                entry.payload()));
      }
      files.appendEntries(page.previousTerm(), entries);
    }
    files.syncEntries();
    return files.getBaseIndex() == baseIndex;
  }

  /** Copies a checkpoint, unless the copy has one that covers the entries before its log. */
  void copyCheckpoint() {
    long minimumIndex = Math.max(1, files.getBaseIndex());
    int startCount = 0;
    long checkpointIndex = 0;
    long offset = 0;
    while (files.getCheckpointIndex() < minimumIndex) {
      CheckpointBytes range =
          call(
              new BackupRequest.ReadCheckpoint(minimumIndex, checkpointIndex, offset),
              CheckpointBytes.class);
      if (range.offset() == 0 && ++startCount > MAX_CHECKPOINT_ATTEMPTS) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "the checkpoint of shard %d changed during each of %d downloads"
                .formatted(source.shard(), MAX_CHECKPOINT_ATTEMPTS));
      }
      if (range.offset() < offset) {
        timeoutFactor++;
      }
      files.writeCheckpointBytes(range.offset(), range.bytes(), range.fileSize());
      checkpointIndex = range.checkpointIndex();
      offset = (range.offset() + range.bytes().length) % range.fileSize();
    }
  }

  @Override
  public void close() {
    files.close();
  }

  /** Asks the other servers for entries that the source lacks although they are not pruned. */
  private LogPage readPage(BackupRequest.ReadLog request) {
    LogPage page = call(request, LogPage.class);
    if (page.firstIndex() == request.firstIndex()) {
      return page;
    }
    long requiredIndex = Math.max(request.firstIndex(), pruneFloorIndex.getAsLong() + 1);
    NodeName bestSource = source;
    for (int attempt = 1;
        attempt < NodeName.MEMBER_COUNT && page.firstIndex() > requiredIndex;
        attempt++) {
      selectNextSource();
      LogPage alternative = call(request, LogPage.class);
      if (alternative.firstIndex() < page.firstIndex()) {
        page = alternative;
        bestSource = source;
      }
    }
    source = bestSource;
    if (page.firstIndex() > requiredIndex) {
      System.err.printf(
          "warning: no reachable server of shard %d has entries %d to %d; the backup has all rows, but streams from it must start later%n",
          source.shard(), requiredIndex, page.firstIndex() - 1);
    }
    return page;
  }

  private void selectNextSource() {
    List<NodeName> servers = NodeName.serversOf(source.shard());
    if (silentServers.containsAll(servers)) {
      servers.forEach(silentServers::remove);
    }
    do {
      source = servers.get((source.member() + 1) % NodeName.MEMBER_COUNT);
    } while (silentServers.contains(source));
  }

  private <R extends BackupResponse> R call(BackupRequest request, Class<R> responseType) {
    Duration shardTimeout = SHARD_TIMEOUT.multipliedBy(timeoutFactor);
    Deadline deadline = Deadline.after(shardTimeout);
    while (true) {
      String problem;
      try {
        BackupResponse response =
            Futures.await(rpc.call(source, request, CALL_TIMEOUT.multipliedBy(timeoutFactor)));
        if (!(response instanceof BackupResponse.Unavailable(String reason))) {
          return responseType.cast(response);
        }
        problem = source + ": " + reason;
      } catch (UncheckedIOException e) {
        problem = String.valueOf(e.getMessage());
        silentServers.add(source);
      }
      if (deadline.hasPassed()) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "no server of shard %d supplied its data within %s (%s)"
                .formatted(source.shard(), Durations.format(shardTimeout), problem));
      }
      selectNextSource();
      Futures.sleep(RETRY_DELAY);
    }
  }
}
