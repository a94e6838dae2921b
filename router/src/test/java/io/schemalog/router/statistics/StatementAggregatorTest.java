package io.schemalog.router.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.statistics.Summary;
import io.schemalog.sql.parser.StatementDigest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class StatementAggregatorTest {
  private static final long MAX_BYTES = 1 << 20;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final StatementDigest LOOKUP = StatementDigest.ofTemplate("SELECT a FROM t");

  /** Near the overflow, which only differences of times survive. */
  private long nowNanos = Long.MAX_VALUE - 90 * SECOND_NANOS;

  private final StatementAggregator aggregator =
      new StatementAggregator("router0", MAX_BYTES, () -> nowNanos);
  private final SampleBatch batch = new SampleBatch();

  private void addStatement(
      StatementDigest digest, String table, long micros, int shard, int errorNumber) {
    StatementTrace.Client client = new StatementTrace.Client(7, "app@10.0.0.1");
    batch.addSample(
        digest.computeId(table),
        digest,
        table,
        nowNanos,
        Sample.pack(micros * 1000, shard, errorNumber, false),
        client);
    aggregator.addBatch(batch);
    batch.clear();
  }

  private StatementReport createReport(Duration window, @Nullable String table) {
    StatementQuery query = new StatementQuery(window, table, StatementQuery.Order.COUNT, 5000);
    ByteWriter writer = new ByteWriter();
    aggregator.createReport(query, List.of(), 0).encode(writer);
    return StatementReport.decode(new ByteReader(writer.toByteArray()));
  }

  @Test
  void rateAndQuantilesCoverTheWindowAndOldPeriodsExpire() {
    for (int second = 0; second < 300; second++) {
      for (int index = 1; index <= 100; index++) {
        addStatement(LOOKUP, "invoice", second < 180 ? 900_000 : 100L * index, 0, 0);
      }
      nowNanos += SECOND_NANOS;
    }
    Summary recent = createReport(Duration.ofMinutes(2), null).statements().getFirst();
    assertThat(recent.name()).isEqualTo("SELECT a FROM invoice");
    assertThat(recent.perSecond()).isCloseTo(100, withinPercentage(0.1));
    assertThat(recent.latency().getQuantileMicros(0.5)).isCloseTo(5000, withinPercentage(7));
    assertThat(recent.latency().getQuantileMicros(0.99)).isCloseTo(9900, withinPercentage(7));
    assertThat(createReport(Duration.ofMinutes(2), null).slow()).isEmpty();
    assertThat(createReport(Duration.ofMinutes(5), null).slow()).hasSize(1);

    nowNanos += Duration.ofMinutes(5).toNanos();
    assertThat(createReport(Duration.ofMinutes(10), null).total().perSecond())
        .isCloseTo(50, withinPercentage(0.1));
    nowNanos += Duration.ofDays(1).toNanos();
    assertThat(createReport(StatementQuery.MAX_WINDOW, null).total().count()).isZero();
  }

  @Test
  void unlimitedShapesAndTablesKeepMemoryBoundedAndTotalsExact() {
    for (int minute = 0; minute < 5; minute++) {
      for (int index = 0; index < 20_000; index++) {
        addStatement(LOOKUP, "invoice", 100, 0, 0);
        String unique = "c" + minute + "_" + index;
        addStatement(StatementDigest.ofTemplate("SELECT " + unique + " FROM t"), "payout", 1, 0, 0);
        addStatement(LOOKUP, unique, 1, 0, 1146);
      }
      assertThat(aggregator.countUsedBytes()).isLessThan(MAX_BYTES);
      nowNanos += minute < 4 ? 60 * SECOND_NANOS : 0;
    }
    StatementReport report = createReport(Duration.ZERO, null);
    assertThat(report.total().count()).isEqualTo(60_000);
    assertThat(report.total().errorCount()).isEqualTo(20_000);
    assertThat(createReport(Duration.ZERO, "payout").total().count()).isEqualTo(20_000);
    assertThat(report.statements().stream().limit(3).map(Summary::name))
        .contains("SELECT a FROM invoice", "(other statements)");
  }

  @Test
  void intervalWhoseSamplesAreOverwrittenIsPartial() {
    long startNanos = nowNanos;
    for (int count = 0; count < 10_000; count++) {
      addStatement(LOOKUP, "invoice", 100, 0, 0);
      nowNanos += SECOND_NANOS / 1000;
    }
    List<ShardTraffic> intervals =
        aggregator.collectTraffic(
            Set.of("invoice"), new long[] {startNanos, nowNanos - SECOND_NANOS, nowNanos});
    assertThat(intervals).extracting(ShardTraffic::isPartial).containsExactly(true, false);
    assertThat(intervals.getLast().getTotal().getCount()).isEqualTo(1000);
  }

  @Test
  void trafficSeparatesIntervalsShardsPartsAndOtherTables() {
    long startNanos = nowNanos;
    addStatement(LOOKUP, "invoice", 100, 3, 0);
    nowNanos += SECOND_NANOS;
    addStatement(LOOKUP, "invoice", 100, 3, 1054);
    addStatement(LOOKUP, "payout", 100, 3, 0);
    batch.addSample(
        LOOKUP.computeId("invoice"),
        LOOKUP,
        "invoice",
        nowNanos,
        Sample.pack(100_000, 4, 0, true),
        null);
    addStatement(LOOKUP, "invoice", 100, Execution.NO_SHARD, 0);

    List<ShardTraffic> intervals =
        aggregator.collectTraffic(
            Set.of("invoice"), new long[] {startNanos, nowNanos, nowNanos + 1});

    StatementDigest digest = LOOKUP.forTable("invoice");
    ShardTraffic.Shape shape = new ShardTraffic.Shape(digest.id(), digest.text(), true);
    assertThat(intervals.getFirst().getOutcomes(shape, 3).getLatency().getCount()).isOne();
    ShardTraffic last = intervals.getLast();
    assertThat(last.getOutcomesByShape().get(shape)).containsOnlyKeys(3, 4, Execution.NO_SHARD);
    assertThat(last.getOutcomes(shape, 3).getErrorCounts()).containsOnlyKeys(1054);
    assertThat(last.getOutcomes(shape, 3).getLatency().getCount()).isZero();
    assertThat(last.getOutcomes(ShardTraffic.OTHER_READS, 3).getCount()).isOne();
    assertThat(last.getTotal().getCount()).isEqualTo(2);
    assertThat(createReport(Duration.ZERO, "invoice").total().count()).isEqualTo(3);
  }
}
