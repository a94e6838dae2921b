package io.schemalog.server.warmup;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.RepeatedTest;

final class WarmUpTest {
  /** A server only logs a failure of its warm-up. The elections are random. */
  @RepeatedTest(30)
  void everyRequestOfTheScenarioSucceeds() {
    assertThatNoException().isThrownBy(() -> new WarmUp().runScenario());
  }
}
