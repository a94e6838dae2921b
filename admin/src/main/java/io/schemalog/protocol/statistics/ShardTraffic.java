package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statements on some tables that ended in one interval, by shape and shard. A read of several
 * shards counts under {@link Execution#NO_SHARD}, and each of its parts under that part's shard.
 * Not thread-safe.
 */
public final class ShardTraffic {
  /** A statement that has run for this long may have no outcome within an interval. */
  public static final Duration LONG_RUNNING_TIME = Duration.ofMillis(300);

  /** The reads of all other tables, which show whether a whole shard is slow. */
  public static final Shape OTHER_READS = new Shape(0, "", true);

  /** Their writes and locking reads. */
  public static final Shape OTHER_WRITES = new Shape(0, "", false);

  /** The shapes on the tables that are too many to be listed by themselves. */
  public static final Shape OTHER_SHAPES = new Shape(1, "", false);

  /** {@code id}, {@code text} and {@code isRead} are those of its digest. */
  public record Shape(long id, String text, boolean isRead) {
    /** Looked up for every execution of an interval. */
    @Override
    public int hashCode() {
      return Long.hashCode(id) + (isRead ? 1 : 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Shape shape && id == shape.id && isRead == shape.isRead;
    }

    public boolean isOnOtherTables() {
      return id == OTHER_READS.id;
    }

    /** Returns whether it is one shape on the tables. */
    public boolean isListed() {
      return !text.isEmpty();
    }
  }

  private final Map<Shape, Map<Integer, Outcomes>> outcomesByShape = new LinkedHashMap<>();
  private final Outcomes total;
  private int longRunningCount;
  private boolean isPartial;

  public ShardTraffic() {
    this(new Outcomes());
  }

  private ShardTraffic(Outcomes total) {
    this.total = total;
  }

  /** Returns what the clients saw: each statement on the tables once, and no part. */
  public Outcomes getTotal() {
    return total;
  }

  /** Returns the statements on the tables that had been running long when the interval ended. */
  public int getLongRunningCount() {
    return longRunningCount;
  }

  /** Returns whether a router no longer had the start of the interval, so that counts are low. */
  public boolean isPartial() {
    return isPartial;
  }

  public void markPartial() {
    isPartial = true;
  }

  public void addLongRunning(int count) {
    longRunningCount += count;
  }

  /** Returns the outcomes to which executions of {@code shape} on {@code shard} are added. */
  public Outcomes getOutcomes(Shape shape, int shard) {
    return outcomesByShape
        .computeIfAbsent(shape, _ -> new HashMap<>())
        .computeIfAbsent(shard, _ -> new Outcomes());
  }

  /** Returns the outcomes of each shape on each shard. */
  public Map<Shape, Map<Integer, Outcomes>> getOutcomesByShape() {
    return Collections.unmodifiableMap(outcomesByShape);
  }

  public void addAll(ShardTraffic other) {
    total.addAll(other.total);
    longRunningCount += other.longRunningCount;
    isPartial |= other.isPartial;
    other.outcomesByShape.forEach((shape, shards) ->
        shards.forEach((shard, outcomes) -> getOutcomes(shape, shard).addAll(outcomes)));
  }

  public void encode(ByteWriter writer) {
    total.encode(writer);
    writer.writeVarInt(longRunningCount);
    writer.writeBoolean(isPartial);
    writer.writeList(
        outcomesByShape.entrySet(),
        (entry, _) -> {
          writer.writeLong(entry.getKey().id());
          writer.writeString(entry.getKey().text());
          writer.writeBoolean(entry.getKey().isRead());
          writer.writeList(
              entry.getValue().entrySet(),
              (shard, _) -> {
                writer.writeVarInt(shard.getKey() - Execution.NO_SHARD);
                shard.getValue().encode(writer);
              });
        });
  }

  public static ShardTraffic decode(ByteReader reader) {
    ShardTraffic traffic = new ShardTraffic(Outcomes.decode(reader));
    traffic.longRunningCount = reader.readVarInt();
    traffic.isPartial = reader.readBoolean();
    for (int shapeCount = reader.readLength(); shapeCount > 0; shapeCount--) {
      Map<Integer, Outcomes> shards = new HashMap<>();
      traffic.outcomesByShape.put(
          new Shape(reader.readLong(), reader.readString(), reader.readBoolean()), shards);
      for (int shardCount = reader.readLength(); shardCount > 0; shardCount--) {
        shards.put(reader.readVarInt() + Execution.NO_SHARD, Outcomes.decode(reader));
      }
    }
    return traffic;
  }
}
