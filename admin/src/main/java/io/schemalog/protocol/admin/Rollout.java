package io.schemalog.protocol.admin;

import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a rollout, as stored in shard 0 and shown to operators.
 *
 * @param summary the start of its SQL text
 * @param started whether it has passed its check, and so may have changed shards
 * @param driver the router that drives it or last drove it
 * @param epoch raised by every takeover and command; shards refuse changes from an earlier one
 * @param error why it is FAILED or REJECTED, or the evidence on which it has paused itself
 */
public record Rollout(
    String id,
    String summary,
    RolloutStatus status,
    boolean started,
    String driver,
    long epoch,
    List<ShardProgress> shards,
    @Nullable SqlException error) {
  public long countShards(ShardProgress.State state) {
    return shards.stream().filter(progress -> progress.state() == state).count();
  }

  public boolean isPausedForHarm() {
    return error != null && (status == RolloutStatus.PAUSING || status == RolloutStatus.PAUSED);
  }

  /** Says which shards' steps are held and why, or returns null if none is. */
  public @Nullable String describeHold() {
    List<ShardProgress> held = shards.stream().filter(ShardProgress::isHeld).toList();
    return held.isEmpty()
        ? null
        : (held.getFirst().isCopying() ? "shard " : "held on shard ")
            + held.getFirst().shard()
            + (held.size() > 1 ? " and " + (held.size() - 1) + " more" : "")
            + ": "
            + held.getFirst().reason();
  }

  /** Returns this rollout in {@code newStatus}, in which no step is held yet. */
  public Rollout withStatus(RolloutStatus newStatus, @Nullable SqlException newError) {
    return new Rollout(
        id,
        summary,
        newStatus,
        started || newStatus == RolloutStatus.RUNNING,
        driver,
        epoch,
        shards.stream().map(ShardProgress::withoutHold).toList(),
        newError);
  }

  /** Returns this rollout in its next epoch, driven by {@code newDriver}. */
  public Rollout withDriver(String newDriver) {
    return new Rollout(id, summary, status, started, newDriver, epoch + 1, shards, error);
  }

  public Rollout withProgress(ShardProgress progress) {
    return new Rollout(
        id,
        summary,
        status,
        started,
        driver,
        epoch,
        shards.stream().map(old -> old.shard() == progress.shard() ? progress : old).toList(),
        error);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(id);
    writer.writeString(summary);
    writer.writeString(status.name());
    writer.writeBoolean(started);
    writer.writeString(driver);
    writer.writeVarLong(epoch);
    writer.writeList(shards, ShardProgress::encode);
    writer.writeNullable(error, SqlException::encode);
  }

  public static Rollout decode(ByteReader reader) {
    return new Rollout(
        reader.readString(),
        reader.readString(),
        RolloutStatus.valueOf(reader.readString()),
        reader.readBoolean(),
        reader.readString(),
        reader.readVarLong(),
        reader.readList(ShardProgress::decode),
        reader.readNullable(SqlException::decode));
  }
}
