package io.schemalog.router.web.monitor;

import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a state began.
 *
 * @param isExact false if the state already held when it was first observed, at {@code timeMillis}
 */
public record Since(long timeMillis, boolean isExact) {
  /** Returns since when all the states of a group have held. */
  public static @Nullable Since findLatest(Stream<Since> times) {
    return times.max(Comparator.comparingLong(Since::timeMillis)).orElse(null);
  }
}
