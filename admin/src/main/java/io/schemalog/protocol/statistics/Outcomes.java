package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The errors and latencies of some executions. A failure has a latency only if it is a timeout,
 * since any other says nothing about how long the statement would take. Not thread-safe.
 */
public final class Outcomes {
  private final Map<Integer, Integer> errorCounts = new TreeMap<>();
  private final LatencyDistribution latency;
  private long count;

  public Outcomes() {
    this(new LatencyDistribution());
  }

  private Outcomes(LatencyDistribution latency) {
    this.latency = latency;
  }

  /** {@code errorNumber} is 0 for a success. */
  public void addExecution(long micros, int errorNumber) {
    count++;
    if (errorNumber != 0) {
      errorCounts.merge(errorNumber, 1, Integer::sum);
    }
    if (errorNumber == 0 || ErrorCause.of(errorNumber) == ErrorCause.TIMEOUT) {
      latency.addLatency(micros);
    }
  }

  public void addAll(Outcomes other) {
    addErrorsOf(other);
    latency.addAll(other.latency);
  }

  /** Adds the executions of {@code other} without their latencies. */
  public void addErrorsOf(Outcomes other) {
    count += other.count;
    other.errorCounts.forEach((number, added) -> errorCounts.merge(number, added, Integer::sum));
  }

  public long getCount() {
    return count;
  }

  /** Returns the number of executions with each error number. */
  public Map<Integer, Integer> getErrorCounts() {
    return Collections.unmodifiableMap(errorCounts);
  }

  public long countErrors() {
    return errorCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  public LatencyDistribution getLatency() {
    return latency;
  }

  void encode(ByteWriter writer) {
    latency.encode(writer);
    writer.writeVarLong(count);
    writer.writeList(
        errorCounts.entrySet(),
        (entry, _) -> {
          writer.writeVarInt(entry.getKey());
          writer.writeVarInt(entry.getValue());
        });
  }

  static Outcomes decode(ByteReader reader) {
    Outcomes outcomes = new Outcomes(LatencyDistribution.decode(reader));
    outcomes.count = reader.readVarLong();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      outcomes.errorCounts.put(reader.readVarInt(), reader.readVarInt());
    }
    return outcomes;
  }
}
