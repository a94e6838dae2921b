package io.schemalog.server;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Concurrent transactions get the results of a model, through every index. {@code
 * -Dtransaction.seeds=N} sets the seed count.
 */
class TransactionModelTest {
  private static final int SEED_COUNT = Integer.getInteger("transaction.seeds", 150);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionsMatchTheModel(boolean losesCommits) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new TransactionSimulation(seed, losesCommits).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }
}
