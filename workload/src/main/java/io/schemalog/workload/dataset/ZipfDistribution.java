package io.schemalog.workload.dataset;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Zipf's law over ranks from 0, with YCSB's exponent of 0.99. Immutable. */
public final class ZipfDistribution {
  private static final double EXPONENT = 0.99;

  private final double[] cumulativeWeights;

  public ZipfDistribution(int maxRankCount) {
    cumulativeWeights = new double[maxRankCount];
    Arrays.setAll(cumulativeWeights, ZipfDistribution::getWeight);
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  /** Draws a rank below {@code rankCount}. */
  public int sample(SplittableRandom random, int rankCount) {
    double point = random.nextDouble() * cumulativeWeights[rankCount - 1];
    int index = Arrays.binarySearch(cumulativeWeights, 0, rankCount, point);
    return index >= 0 ? index : -index - 1;
  }

  static double getWeight(int rank) {
    return StrictMath.pow(rank + 1, -EXPONENT);
  }
}
