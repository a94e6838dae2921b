package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteGathererTest {
  /** Otherwise the transaction would continue without one of its branches. */
  @Test
  void reportsARolledBackBranchRatherThanAnotherShardsStatementError() {
    List<CallOutcome> outcomes = new ArrayList<>();
    WriteGatherer gatherer = new WriteGatherer(2, WriteGatherer.Scope.TRANSACTION, outcomes::add);
    Outcome rolledBack = new Outcome.Failed(new SqlException(SqlError.CONFLICT, "deadlock"));
    gatherer
        .createPartListener(0)
        .accept(new Outcome.Failed(new SqlException(SqlError.DUPLICATE_ENTRY, "duplicate")));
    gatherer.createPartListener(1).accept(rolledBack);
    assertThat(outcomes).containsExactly(rolledBack);
  }
}
