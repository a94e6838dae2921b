package io.schemalog.replication.simulation;

import java.util.random.RandomGenerator;

/**
 * The background unreliability of one run. Each seed draws its own, since most bugs need a
 * particular mix and an average of all mixes would rarely produce it.
 */
record Conditions(
    int lossPercent,
    int duplicationPercent,
    int stragglerPercent,
    int maxDelayMillis,
    int maxSyncMillis,
    int maxBackgroundMillis) {
  static final Conditions RELIABLE = new Conditions(0, 0, 0, 2, 2, 5);

  static Conditions draw(RandomGenerator random) {
    return new Conditions(
        drawOne(random, 0, 0, 2, 15),
        drawOne(random, 0, 2, 10),
        drawOne(random, 0, 1, 5),
        drawOne(random, 1, 5, 20),
        drawOne(random, 1, 10, 60),
        drawOne(random, 2, 30));
  }

  static int drawOne(RandomGenerator random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
