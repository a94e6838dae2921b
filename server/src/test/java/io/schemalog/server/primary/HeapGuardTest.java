package io.schemalog.server.primary;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overcommitted server with 130 MB of rows in a shared heap of 320 MB. */
final class HeapGuardTest {
  @ParameterizedTest
  @CsvSource({"290, true, false", "310, true, true", "310, false, false"})
  void stopsOnlyALoadIntoAFullHeap(long usedMegabytes, boolean isLoading, boolean expected) {
    HeapGuard guard = new HeapGuard(320 << 20, () -> usedMegabytes << 20, () -> {});
    guard.recordOvercommitment();

    assertThat(guard.isExhausted(130 << 20, isLoading)).isEqualTo(expected);
  }
}
