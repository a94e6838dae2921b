package io.schemalog.acceptance.stream;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.stream.GeneratedLog.Version;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SegmentLog;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/**
 * Writes a {@link GeneratedLog} straight to the disk of a server that has never started.
 *
 * <p>As a program: {@code GeneratedLogWriter CLUSTER_DIRECTORY SIZES END_EPOCH_SECOND [HOST]} fills
 * the servers of {@code HOST}, or all. Every machine needs the same sizes and end.
 */
public final class GeneratedLogWriter {
  private final GeneratedLog log;
  private final int shard;
  private final long[] keys;

  /** By table and slot; 0 before a row's first write. */
  private final long[] revisions;

  private GeneratedLogWriter(GeneratedLog log, int shard, int shardCount) {
    this.log = log;
    this.shard = shard;
    keys = ShardKeys.findKeys(shardCount, shard, GeneratedLog.ROWS_PER_TABLE);
    revisions = new long[log.tableCount * keys.length];
  }

  public static void main(String[] arguments) {
    write(
        GeneratedLog.parse(arguments[1]),
        ClusterDirectory.open(Path.of(arguments[0])),
        Instant.ofEpochSecond(Long.parseLong(arguments[2])).minus(GeneratedLog.SPAN),
        server -> arguments.length == 3 || server.address().host().equals(arguments[3]));
  }

  static void write(
      GeneratedLog log, ClusterDirectory cluster, Instant start, Predicate<NodeConfig> filter) {
    List<NodeName> servers =
        cluster.config().servers().stream().filter(filter).map(NodeConfig::name).toList();
    servers.parallelStream()
        .forEach(server ->
            new GeneratedLogWriter(log, server.shard(), cluster.config().shardCount())
                .writeServer(cluster, server, start));
    System.out.println("wrote the logs of " + servers.size() + " servers");
  }

  private void writeServer(ClusterDirectory cluster, NodeName server, Instant start) {
    ReplicationSettings settings =
        ReplicationSettings.withTimeouts(Duration.ofSeconds(1), Duration.ZERO);
    LocalDisk disk = new LocalDisk(cluster.getDataDirectory(server));
    SegmentLog segments = new SegmentLog(disk, settings, _ -> {});
    for (long index = 1; index <= log.entryCount; index++) {
      byte[] payload =
          log.isNoOp(index) ? new byte[0] : LogRecord.CODEC.toBytes(createRecord(index));
      segments.append(
          new LogEntry(
              log.getTerm(index), index, log.getTime(start, index).toEpochMilli(), payload));
      if (index % 10_000 == 0 || index == log.entryCount) {
        segments.write();
      }
    }
    MemberFile file =
        new MemberFile(
            disk,
            ReplicaHost.computeLogId(cluster.config(), shard),
            server.member(),
            new Generations(0, 0, 0));
    file.saveTerm(GeneratedLog.TERM_COUNT);
    file.deleteCreationFlag();
    segments.close();
    disk.close();
  }

  /** A write inserts its row, or updates it if it exists. */
  private LogRecord createRecord(long index) {
    Version version = log.getVersion(shard, index);
    if (version.index() == index) {
      return createChange(version);
    }
    int slot = GeneratedLog.getRowSlot(index);
    long revision = revisions[version.table() * keys.length + slot];
    revisions[version.table() * keys.length + slot] = index;
    RowImages images =
        new RowImages(
            revision == 0 ? null : log.encodeRow(version, keys[slot], revision),
            log.encodeRow(version, keys[slot], index));
    return new LogRecord.Transaction(
        1,
        index,
        index,
        1,
        0,
        List.of(RowBatch.of(version.name(), version.index(), List.of(images))));
  }

  private LogRecord createChange(Version version) {
    String name = version.name();
    String ddl = "CREATE TABLE " + name + " " + version.definition();
    TableChange change = new TableChange.Create(name, TableChange.ABSENT, version.definition());
    if (version.number() > 0) {
      Version previous = log.getPreviousVersion(version);
      Column dropped = previous.definition().columns().get(GeneratedLog.REVISION_ORDINAL + 1);
      Column added = version.definition().columns().getLast();
      ddl =
          "ALTER TABLE %s DROP %s, ADD %s %s"
              .formatted(name, dropped.name(), added.name(), added.type());
      change = new TableChange.Alter(name, previous.index(), name, version.definition(), List.of());
    }
    // The prefix differs from that of the cluster's own rollouts, which may follow.
    String rolloutId = "g" + version.index();
    return new LogRecord.SchemaChanged(
        new SchemaChange(rolloutId + ".0", ddl, rolloutId, List.of(change)));
  }
}
