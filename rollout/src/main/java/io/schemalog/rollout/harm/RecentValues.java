package io.schemalog.rollout.harm;

import java.util.Arrays;

/** The latest values of a series. */
final class RecentValues {
  private final float[] values;
  private int addedCount;

  RecentValues(int capacity) {
    values = new float[capacity];
  }

  void addValue(double value) {
    values[addedCount++ % values.length] = (float) value;
  }

  /** Includes the values that are no longer retained. */
  int getAddedCount() {
    return addedCount;
  }

  int getSize() {
    return Math.min(addedCount, values.length);
  }

  /** {@code age} is 0 for the latest value. */
  double getValue(int age) {
    return values[(addedCount - 1 - age) % values.length];
  }

  /** Returns the upper median, or 0 if there is no value. */
  double getMedian() {
    float[] sorted = Arrays.copyOf(values, getSize());
    Arrays.sort(sorted);
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** Returns the median, or the latest value if that is higher: a rise may just have begun. */
  double getUpperLevel() {
    return addedCount == 0 ? 0 : Math.max(getMedian(), getValue(0));
  }
}
