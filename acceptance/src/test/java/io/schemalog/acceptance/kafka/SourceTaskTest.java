package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.kafka.FakeWorker.describe;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The connector's task on a real shard, with offsets that the test commits. */
class SourceTaskTest {
  private static TestCluster cluster;

  private final FakeWorker worker = new FakeWorker(cluster.getDirectory().path(), "orders");

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1, "stream_batch_delay=20ms");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void aRestartAfterAnyRecordRepeatsTheRestOfItsTransaction() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE sale (id INT PRIMARY KEY)",
        "INSERT INTO sale VALUES (1), (2)",
        "DELETE FROM sale WHERE id IN (1, 2)",
        "INSERT INTO sale VALUES (3)");
    List<SourceRecord> all = worker.readUntil("sale", "earliest", "c3"::equals);
    assertThat(describe(all)).containsExactly("c1", "c2", "d1", "t1", "d2", "t2", "c3");

    int[] expectedRestarts = {0, 2, 2, 2, 2, 6};
    for (int index = 0; index < expectedRestarts.length; index++) {
      worker.offset = all.get(index).sourceOffset();
      assertThat(describe(worker.readUntil("sale", "earliest", "c3"::equals)))
          .isEqualTo(describe(all.subList(expectedRestarts[index], all.size())));
    }

    Map<String, Object> foreign = new HashMap<>(worker.offset);
    foreign.put("cluster_id", "other");
    worker.offset = foreign;
    assertThatThrownBy(() -> worker.readUntil("sale", "earliest", "c3"::equals))
        .hasStackTraceContaining("is not from this cluster's log");
  }

  @Test
  void aRepeatedSnapshotDeletesTheRowsThatOnlyTheFirstHad() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE item (id INT PRIMARY KEY)",
        "INSERT INTO item VALUES (1), (2), (3)");
    List<SourceRecord> first = worker.readUntil("item", "snapshot", "r3"::equals);
    assertThat(describe(first)).containsExactly("r1", "r2", "r3");

    worker.offset = first.getLast().sourceOffset();
    cluster.execute("orders", "DELETE FROM item WHERE id IN (1, 2)", "INSERT INTO item VALUES (2)");
    assertThat(describe(worker.readUntil("item", "snapshot", "r3"::equals)))
        .containsExactly("d1", "t1", "d2", "t2", "r2", "r3");
  }

  @Test
  void valuesHaveDebeziumsTypes() throws Exception {
    Map<String, List<Object>> cases =
        Map.ofEntries(
            Map.entry("TINYINT UNSIGNED", List.of("255", (short) 255)),
            Map.entry("SMALLINT UNSIGNED", List.of("65535", 65535)),
            Map.entry("INT UNSIGNED", List.of("4294967295", 4294967295L)),
            Map.entry("BIGINT UNSIGNED", List.of("7", BigDecimal.valueOf(7))),
            Map.entry("DECIMAL(5,2)", List.of("1.5", new BigDecimal("1.50"))),
            Map.entry("FLOAT", List.of("1.5", 1.5f)),
            Map.entry("DOUBLE", List.of("1.5", 1.5)),
            Map.entry("BIT(1)", List.of("1", true)),
            Map.entry("BIT(10)", List.of("513", new byte[] {1, 2})),
            Map.entry("VARBINARY(4)", List.of("'a'", new byte[] {'a'})),
            Map.entry("ENUM('a','b')", List.of("'b'", "b")),
            Map.entry("YEAR", List.of("2027", 2027)),
            Map.entry("DATE", List.of("'1969-12-31'", -1)),
            Map.entry("TIME", List.of("'-00:00:01'", -1_000_000L)),
            Map.entry("DATETIME(3)", List.of("'1970-01-01 00:00:01.002'", 1002L)),
            Map.entry("DATETIME(6)", List.of("'1970-01-01 00:00:01.000002'", 1_000_002L)),
            Map.entry("TIMESTAMP", List.of("'2027-01-07 12:00:00'", "2027-01-07T12:00:00Z")));
    List<String> types = List.copyOf(cases.keySet());
    cluster.execute(
        "orders",
        IntStream.range(0, types.size())
            .mapToObj(index ->
                "c"
                    + index
                    + " "
                    + types.get(index)
                    + " NOT NULL DEFAULT "
                    + cases.get(types.get(index)).getFirst())
            .collect(
                joining(", ", "CREATE TABLE typed (id INT PRIMARY KEY, note INT DEFAULT 5, ", ")")),
        "INSERT INTO typed (id, note) VALUES (1, NULL)");

    Struct after =
        ((Struct) worker.readUntil("typed", "earliest", "c1"::equals).getFirst().value())
            .getStruct("after");
    after.validate();
    assertThat(after.get("note")).isNull();
    for (int index = 0; index < types.size(); index++) {
      assertThat(after.get("c" + index))
          .as(types.get(index))
          .isEqualTo(cases.get(types.get(index)).getLast());
    }
  }
}
