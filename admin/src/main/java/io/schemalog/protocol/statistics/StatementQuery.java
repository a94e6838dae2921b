package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects what a {@link StatementReport} has.
 *
 * @param window is extended to a router's whole periods
 * @param table null for all tables
 * @param limit the length of each list; 0 gets only the total and the failures, which costs little
 * @param requiredIds unless it is empty, exactly these summaries are listed
 */
public record StatementQuery(
    Duration window, @Nullable String table, Order order, int limit, Set<Long> requiredIds) {
  public static final Duration MAX_WINDOW = Duration.ofMinutes(15);
  public static final int MAX_LIMIT = 5000;

  /** What the summaries are sorted by, highest first. */
  public enum Order {
    TIME(Summary::totalMicros),
    COUNT(Summary::count),
    ERRORS(Summary::errorCount),
    P99(summary -> summary.latency().getQuantileMicros(0.99));

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final ToDoubleFunction<Summary> key;

    Order(ToDoubleFunction<Summary> key) {
      this.key = key;
    }

    public double getKey(Summary summary) {
      return key.applyAsDouble(summary);
    }

    public Comparator<Summary> createComparator() {
      return Comparator.comparingDouble(key).reversed().thenComparing(Summary::name);
    }
  }

  public StatementQuery(Duration window, @Nullable String table, Order order, int limit) {
    this(window, table, order, limit, Set.of());
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(window.toMillis());
    writer.writeNullableString(table);
    writer.writeString(order.name());
    writer.writeVarInt(limit);
    writer.writeList(requiredIds, (id, _) -> writer.writeLong(id));
  }

  public static StatementQuery decode(ByteReader reader) {
    return new StatementQuery(
        Duration.ofMillis(reader.readVarLong()),
        reader.readNullableString(),
        Order.valueOf(reader.readString()),
        reader.readVarInt(),
        Set.copyOf(reader.readList(ByteReader::readLong)));
  }
}
