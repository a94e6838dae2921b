package io.schemalog.workload.faults;

import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * What one direction of a link does to datagrams.
 *
 * @param lossProbability that a datagram is not delivered at once
 * @param lateCopyProbability that a copy is delivered later, which duplicates or reorders it
 * @param maxDelay of that copy
 * @param rewriter sees each datagram first, and may damage it
 */
public record DatagramFaults(
    double lossProbability,
    double lateCopyProbability,
    Duration maxDelay,
    UnaryOperator<byte[]> rewriter) {
  public static final DatagramFaults NONE = new DatagramFaults(0, 0, Duration.ZERO);
  public static final DatagramFaults BLOCKED = new DatagramFaults(1, 0, Duration.ZERO);

  public DatagramFaults(double lossProbability, double lateCopyProbability, Duration maxDelay) {
    this(lossProbability, lateCopyProbability, maxDelay, UnaryOperator.identity());
  }
}
