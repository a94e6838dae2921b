package io.schemalog.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a reader needs to resume, on any machine. Immutable.
 *
 * @param shards where each shard continues
 * @param pendingChanges by change id, oldest first: the rollout statements that the reader has
 *     passed on some of its shards
 * @param tables the globs of the tables that were read, or null if they are not recorded
 * @param readerId a random value by which unnamed readers of this checkpoint fence each other, or
 *     null if its reader has a name or fences no other
 * @param shardListVersion the version of the cluster's configuration whose shards it all covers;
 *     {@link #FIXED_SHARDS}; or 0 if the cluster's shards had never changed
 */
public record Checkpoint(
    String clusterId,
    SortedMap<Integer, StartPoint> shards,
    Map<String, PartlyPassedChange> pendingChanges,
    @Nullable List<String> tables,
    @Nullable String readerId,
    int shardListVersion) {

  /** The {@link #shardListVersion} of a reader that has selected its shards. */
  public static final int FIXED_SHARDS = -1;

  /** Creates a checkpoint of a cluster whose shards have never changed. */
  public Checkpoint(
      String clusterId,
      SortedMap<Integer, StartPoint> shards,
      Map<String, PartlyPassedChange> pendingChanges,
      @Nullable List<String> tables,
      @Nullable String readerId) {
    this(clusterId, shards, pendingChanges, tables, readerId, 0);
  }

  /** Creates a checkpoint that records neither its tables nor its reader. */
  public Checkpoint(
      String clusterId,
      SortedMap<Integer, StartPoint> shards,
      Map<String, PartlyPassedChange> pendingChanges) {
    this(clusterId, shards, pendingChanges, null, null);
  }

  public Checkpoint {
    if (shards.isEmpty() || shards.firstKey() < 0) {
      throw new IllegalArgumentException("expected shard numbers, found " + shards.keySet());
    }
    shards.forEach((shard, start) -> {
      if (start instanceof StartPoint.After after && after.position().shard() != shard) {
        throw new IllegalArgumentException(
            "position " + after.position() + " is not of shard " + shard);
      }
    });
    shards = Collections.unmodifiableSortedMap(new TreeMap<>(shards));
    pendingChanges = Collections.unmodifiableMap(new LinkedHashMap<>(pendingChanges));
    tables = tables == null ? null : List.copyOf(tables);
  }

  /** Returns the last consumed position of {@code shard}, or null if it has none yet. */
  public @Nullable LogPosition findPosition(int shard) {
    return shards.get(shard) instanceof StartPoint.After after ? after.position() : null;
  }

  /** Returns one line of JSON, to store together with the consumer's own state. */
  public String toJson() {
    return CheckpointJson.format(this);
  }

  /** Parses the result of {@link #toJson}, or throws {@link IllegalArgumentException}. */
  public static Checkpoint parse(String json) {
    return CheckpointJson.parse(json);
  }

  /** Replaces {@code file} atomically and durably. */
  public void write(Path file) throws IOException {
    AtomicFile.write(file, (toJson() + "\n").getBytes(UTF_8));
  }

  /** Returns the checkpoint in {@code file}, or null if the file does not exist. */
  public static @Nullable Checkpoint readIfExists(Path file) throws IOException {
    try {
      return parse(new String(Files.readAllBytes(file), UTF_8));
    } catch (NoSuchFileException e) {
      return null;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
