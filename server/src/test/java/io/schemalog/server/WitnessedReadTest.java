package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that reach the primary through another member. */
final class WitnessedReadTest {
  private final ServerFixture primary =
      ServerFixture.startPrimary("CREATE TABLE parcel (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(primary);
  private final Execute read = router.plan("SELECT * FROM parcel", ReadMode.READ_INDEX);

  @Test
  void witnessInTheSameTermReplacesTheReadIndex() {
    assertThat(router.submitWitnessed(read, primary.log.term()).getNow(null))
        .isInstanceOf(QueryResponse.Rows.class);
  }

  @Test
  void readIncludesACommittedEntryThatIsNotAppliedYet() {
    var _ = router.submit("INSERT INTO parcel VALUES (1)");
    primary.runWithoutCommitting();
    primary.log.commitWithoutApplying();
    var response =
        router.submitWitnessed(
            router.plan("SELECT * FROM parcel", ReadMode.READ_INDEX), primary.log.term());

    assertThat(router.decodeRows(primary.await(response))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 99})
  void deposedPrimaryAnswersNoReadOfAnotherTerm(long witnessedTerm) {
    var response = router.submitWitnessed(read, witnessedTerm);
    assertThat(response).isNotDone();
    primary.log.becomeReplica();
    assertThat(response.getNow(null)).isInstanceOf(QueryResponse.NotPrimary.class);
  }

  @Test
  void writeIsRefusedSinceItCouldArriveTwice() {
    var response =
        router.submitWitnessed(router.plan("INSERT INTO parcel VALUES (1)"), primary.log.term());
    assertThat(primary.await(response)).isInstanceOf(QueryResponse.Failed.class);
    assertThat(router.queryRows("SELECT * FROM parcel")).isEmpty();
  }
}
