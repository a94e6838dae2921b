package io.schemalog.router.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.ClientUsage;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UsageRecorderTest {
  private final QueryParser parser = new QueryParser(new PlanCache(), InstantSource.system());
  private UsageRecorder recorder = new UsageRecorder(16 << 20, 1);

  @Test
  void findsColumnsInEveryClause() {
    recordUse("SELECT a FROM t WHERE b = 1 ORDER BY c", "reader", 10);
    recordUse("INSERT INTO t (d) VALUES (1) ON DUPLICATE KEY UPDATE e = f", "inserter", 11);
    recordUse("UPDATE t SET G = h", "updater", 12);
    recordUse("DELETE FROM t WHERE i = 1", "deleter", 13);
    recordUse("SELECT COUNT(*) FROM t", "counter", 14);
    assertThat(
            Stream.of("a", "b", "c", "d", "e", "f", "g", "H", "i")
                .map(column -> listUsages("t", column).getFirst().timeMillis()))
        .containsExactly(10L, 10L, 10L, 11L, 11L, 11L, 12L, 12L, 13L);
    assertThat(listUsages("t", "j")).isEmpty();
    recordUse("INSERT INTO t VALUES (1)", "positional", 15);
    assertThat(listUsages("t", "j")).containsExactly(new ClientUsage("positional", 15, true));
    assertThat(listUsages("t", null)).hasSize(6);
  }

  @Test
  void keepsRareUseAmongManyColumnSetsAndClients() {
    recordUse("SELECT rare FROM t", "monthly", 10);
    for (int index = 0; index < 3 * TableUsage.MAX_COLUMN_SETS; index++) {
      recordUse("SELECT common, c" + index + " FROM t", "client" + index, 100 + index);
    }
    assertThat(listUsages("t", "rare")).containsExactly(new ClientUsage("monthly", 10, false));
    assertThat(listUsages("t", "common"))
        .extracting(ClientUsage::client)
        .startsWith("client95")
        .contains(ClientUsage.OTHER_CLIENTS);
  }

  @Test
  void reportsEvictedPeriodAsUnknown() {
    recorder = new UsageRecorder(50_000, 1);
    for (int time = 1; time <= 2_000; time++) {
      recordUse("SELECT a FROM t" + time, "client" + time, time);
      // A report applies the batch of uses, and with it the accounting.
      assertThat(listUsages("t" + time, "a")).hasSize(1);
      assertThat(recorder.getUsedBytes()).isBetween(time < 100 ? 500L : 36_000L, 50_000L);
    }
    long sinceMillis = recorder.getUsage(List.of()).completeSinceMillis();
    assertThat(sinceMillis).isBetween(2L, 1_990L);
    for (int time = 1; time <= 2_000; time++) {
      assertThat(listUsages("t" + time, "a")).hasSize(time >= sinceMillis ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stop", "crash", "damage", "restore", "failed write"})
  void recordsSurviveRestartAndAreCompleteOnlyAfterStop(String end, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("usage");
    RouterUsage first = new RouterUsage(file, 1 << 30, 2, 0, "");
    for (int index = 0; index < 200; index++) {
      if (index % 100 == 0) {
        recorder = first.createRecorder(Runnable::run);
      }
      recordUse("SELECT c" + index + " FROM t", "client" + index % 3, 10 + index);
      recordUse("SELECT * FROM t" + index, "export", 10 + index);
    }
    List<UsageSubject> subjects =
        List.of(
            new UsageSubject("t", "c0"),
            new UsageSubject("t", "c199"),
            new UsageSubject("t70", "a"));
    RouterResponse.Usage before = first.collectUsage(subjects);
    first.close();
    if (end.equals("crash")) {
      new RouterUsage(file, 1 << 30, 1, 0, "").createRecorder(Runnable::run);
    } else if (end.equals("failed write")) {
      Path temporary = Files.createDirectory(directory.resolve("usage.new"));
      new RouterUsage(file, 1 << 30, 1, 0, "").close();
      Files.delete(temporary);
    } else if (end.equals("damage")) {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
    }
    Futures.sleep(Duration.ofMillis(5));

    RouterUsage second = new RouterUsage(file, 1 << 30, 1, 0, end.equals("restore") ? "5f" : "");
    second.createRecorder(Runnable::run);
    RouterResponse.Usage after = second.collectUsage(subjects);

    assertThat(before.usages()).allMatch(usages -> usages.size() == 1);
    assertThat(after.usages().equals(before.usages()))
        .isEqualTo(!end.matches("damage|failed write"));
    assertThat(after.completeSinceMillis() - before.completeSinceMillis())
        .matches(gapMillis -> end.equals("stop") ? gapMillis == 0 : gapMillis > 0);
  }

  @Test
  void labelIsOneBoundedLine() {
    assertThat(
            ClientLabel.formatText(
                "10.0.0.1",
                Map.of("_pid", "7", "_client_name", "libmysql", "program_name", "a\n\033b")))
        .isEqualTo("10.0.0.1 (program_name=a??b, _client_name=libmysql)");
    assertThat(ClientLabel.formatText("10.0.0.1", Map.of("k", "v".repeat(50_000))))
        .hasSizeLessThan(100);
  }

  private void recordUse(String sql, String address, long timeMillis) {
    byte[] text = sql.getBytes(UTF_8);
    Query query = requireNonNull(parser.parse(text, 0, text.length));
    recorder.recordUse(
        query.getTableName(),
        query.getColumnReferences(),
        recorder.getLabel(address, Map.of()),
        timeMillis);
  }

  private List<ClientUsage> listUsages(String table, @Nullable String column) {
    return recorder.getUsage(List.of(new UsageSubject(table, column))).usages().getFirst();
  }
}
