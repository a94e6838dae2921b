package io.schemalog.mysqlquery.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ServerReportTest {
  private static final String FIRST = "3e11fa47-71ca-11e1-9e33-c80aa9429562";
  private static final String SECOND = "5a22fa47-71ca-11e1-9e33-c80aa9429562";

  @Test
  void replicaIsCurrentOnlyWithTheLastTransactionOfEachOrigin() {
    Map<String, Long> last =
        new ServerReport(
                Map.of("executed", FIRST + ":1-5:7-19:tag:1-99,\n" + SECOND + ":3"), List.of())
            .listLastTransactions();
    assertThat(last).isEqualTo(Map.of(FIRST, 19L, SECOND, 3L));
    assertThat(createReplica(FIRST + ":1-25,\n" + SECOND + ":1-3").hasExecuted(last)).isTrue();
    assertThat(createReplica(FIRST + ":1-18:tag:1-99,\n" + SECOND + ":3").hasExecuted(last))
        .isFalse();
    assertThat(createReplica(FIRST + ":1-25").hasExecuted(last)).isFalse();
    assertThat(createReplica("").hasExecuted(last)).isFalse();
  }

  private static ServerReport createReplica(String executed) {
    return new ServerReport(
        Map.of(), List.of(Map.of("Executed_Gtid_Set", executed, "Seconds_Behind_Source", "0")));
  }
}
