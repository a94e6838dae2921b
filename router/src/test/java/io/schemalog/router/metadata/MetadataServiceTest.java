package io.schemalog.router.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.server.ResultField;
import io.schemalog.router.metadata.MetadataService.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each query, {@code ~} stands for {@code information_schema.}. */
class MetadataServiceTest {
  private static final int TABLE_COUNT = 5_000;
  private static final int COLUMN_COUNT = 10;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_RESULT_BYTES = 8 << 20;
  private static final SchemaSnapshot SNAPSHOT = createSnapshot();
  private static final MetadataService SERVICE = createService(LONG_TIMEOUT);

  private static SchemaSnapshot createSnapshot() {
    TableDefinition definition =
        TableDefinition.of(
            IntStream.rangeClosed(1, COLUMN_COUNT)
                .mapToObj(id -> Column.of(id, "c" + id, ColumnType.INT, false))
                .toList(),
            List.of(IndexDefinition.primaryKey(1)));
    Catalog catalog = Catalog.EMPTY;
    for (int index = 0; index < TABLE_COUNT; index++) {
      catalog = catalog.with("t" + index, definition);
    }
    return new SchemaSnapshot("orders", List.of(catalog));
  }

  private static MetadataService createService(Duration timeout) {
    return new MetadataService("metadata", new Limits(timeout, MAX_RESULT_BYTES, 64 << 20));
  }

  private static MetadataQuery parse(String sql) {
    byte[] text = sql.replace("~", "information_schema.").getBytes(UTF_8);
    return MetadataQuery.parse(text, 0, text.length);
  }

  private static MetadataResult execute(MetadataService service, String sql, Object... arguments) {
    try {
      return service.submit(parse(sql), arguments, Collation.SERVER_DEFAULT, SNAPSHOT).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  private static void assertExceedsLimit(MetadataService service, String sql, String message) {
    assertThatThrownBy(() -> execute(service, sql))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.error()).isEqualTo(SqlError.LIMIT_EXCEEDED))
        .hasMessageContaining(message);
  }

  /** A nested-loop join without the lookup would read 250 million rows. */
  @Test
  void joinsAllTablesByName() {
    String sql =
        "SELECT t.table_name, c.column_name FROM ~columns c JOIN ~tables t USING (table_name)";
    assertThat(execute(SERVICE, sql).rowCount()).isEqualTo(TABLE_COUNT * COLUMN_COUNT);
  }

  @Test
  void argumentsStayText() {
    String sql = "SELECT 1 FROM ~tables WHERE table_name = ?";
    assertThat(execute(SERVICE, sql, "t7").rowCount()).isOne();
    assertThat(execute(SERVICE, sql, (Object) "t7".getBytes(UTF_8)).rowCount()).isOne();
    for (String text : List.of("' OR ''='", "\\' OR 1=1 --", "$$", "{fn t7}", "t7' /*")) {
      assertThat(execute(SERVICE, sql, text).rowCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM ~tables LIMIT 0",
        "SELECT DISTINCT t.engine, table_name n, 1 + 1 FROM ~tables t LIMIT 0",
        "SELECT c.column_name FROM ~tables t JOIN ~columns c ON FALSE LIMIT 0",
        "SHOW INDEX FROM t1"
      })
  void predictedLabelsAreTheEngines(String sql) {
    assertThat(parse(sql).getPredictedLabels())
        .isEqualTo(execute(SERVICE, sql).fields().stream().map(ResultField::name).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FILE_READ('x') FROM ~schemata",
        "SELECT `FILE_READ`('x') FROM ~schemata",
        "SELECT public.FILE_READ('x') FROM ~schemata",
        "SELECT * FROM ~schemata, CSVREAD('x')",
        "SELECT * FROM ~schemata, SYSTEM_RANGE(1, 9)",
        "SELECT * FROM ~schemata INTO OUTFILE 'x'",
        "SELECT * FROM ~schemata FOR UPDATE",
        "SELECT * FROM ~settings",
        "SELECT * FROM ~schemata, unnamed.~users",
        "SELECT * FROM ~schemata JOIN tables",
        "SELECT * FROM ~schemata JOIN orders.t1",
        "SELECT @x := 1 FROM ~schemata",
        "SELECT REPEAT('x', 2000000000) FROM ~schemata",
        "SELECT 1e99999999 FROM ~schemata"
      })
  void refusesAnythingButReadingMetadata(String sql) {
    assertThatThrownBy(() -> execute(SERVICE, sql))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.error()).isEqualTo(SqlError.NOT_SUPPORTED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT /*+ SET_VAR(sql_select_limit=1) */ * FROM ~schemata",
        "SELECT NULLIF('a', 'A') FROM ~schemata",
        "SELECT CASE 'a' WHEN 'A' THEN 1 END FROM ~schemata"
      })
  void refusesWhatWouldDifferFromMySql(String sql) {
    refusesAnythingButReadingMetadata(sql);
  }

  /** The second barrier, in case the translator ever let such a call through. */
  @Test
  void engineUserCannotReachFiles(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("input"), "text");
    MetadataEngine engine = new MetadataEngine(new TableMirror(), MAX_RESULT_BYTES);
    for (String call : List.of("FILE_READ('%s')", "FILE_WRITE('x', '%s')")) {
      assertThatThrownBy(() -> engine.execute("SELECT " + call.formatted(file)))
          .hasMessageContaining("Admin rights");
    }
    assertThat(file).hasContent("text");
  }

  @Test
  void cancelsAQueryAtTheTimeoutAndRunsTheNext() {
    MetadataService service = createService(Duration.ofSeconds(3));
    String digits = ", (SELECT 1 n UNION SELECT 2 UNION SELECT 3 UNION SELECT 4) d";
    String constantJoin =
        "SELECT COUNT(*) FROM ~schemata"
            + String.join("", IntStream.range(0, 20).mapToObj(index -> digits + index).toList());
    for (String sql :
        List.of("SELECT COUNT(*) FROM ~columns a, ~columns b, ~columns c", constantJoin)) {
      assertExceedsLimit(service, sql, "did not finish within 3000 ms");
      assertThat(execute(service, "SELECT * FROM ~schemata").rowCount()).isEqualTo(2);
    }
  }

  @Test
  void queryThatExhaustsItsHeapFailsAlone() {
    String stars = "SELECT " + "*,".repeat(700) + "* FROM ~columns";
    for (String sql : List.of(stars, "SELECT * FROM ~columns a, ~columns b ORDER BY 4")) {
      assertExceedsLimit(SERVICE, sql, "more memory");
      assertThat(execute(SERVICE, "SELECT * FROM ~tables").rowCount()).isEqualTo(TABLE_COUNT);
    }
  }

  @Test
  void runawayQueryDoesNotDelayAnother() {
    MetadataService service = createService(Duration.ofSeconds(20));
    MetadataQuery join = parse("SELECT COUNT(*) FROM ~columns a, ~columns b, ~columns c");
    var runaway = service.submit(join, new Object[0], Collation.SERVER_DEFAULT, SNAPSHOT);
    assertThat(execute(service, "SELECT * FROM ~schemata").rowCount()).isEqualTo(2);
    assertThat(runaway).isNotDone();
  }

  /** Ending the engine at such a query's original deadline would restart it for each query. */
  @Test
  void queryThatStartsLateInAnOverloadIsNotCancelled() {
    MetadataService service = createService(Duration.ofSeconds(3));
    MetadataQuery scan = parse("SELECT MAX(UPPER(column_name)) FROM ~columns");
    List<CompletableFuture<SqlError>> errors =
        IntStream.range(0, 4000)
            .mapToObj(_ -> service.submit(scan, new Object[0], Collation.SERVER_DEFAULT, SNAPSHOT))
            .map(result ->
                result.handle((_, e) -> e == null ? null : ((SqlException) e.getCause()).error()))
            .toList();
    assertThat(errors.stream().map(CompletableFuture::join).distinct())
        .containsOnly(null, SqlError.OVERLOADED);
  }

  @Test
  void refusesDeeplyNestedUnions() {
    String union = "SELECT 1 AS a";
    for (int depth = 0; depth < 29; depth++) {
      union = "(SELECT 1 AS a) UNION SELECT a FROM (" + union + ") t";
    }
    assertExceedsLimit(SERVICE, "SELECT a FROM (" + union + ") t, ~schemata", "can nest");
  }

  /** The prediction runs on a query loop, and each level multiplies the labels by 2,000. */
  @Test
  void predictsNoLabelsForNestedStars() {
    String sql = "~columns";
    for (int depth = 0; depth < 4; depth++) {
      sql = "(SELECT " + "*,".repeat(1999) + "* FROM " + sql + ") t";
    }
    assertThat(parse("SELECT * FROM " + sql).getPredictedLabels()).isEmpty();
  }

  /** One mirror follows random snapshots, and is compared with each. */
  @Test
  void mirrorFollowsSnapshots() {
    Random random = new Random(1);
    TableDefinition base = SNAPSHOT.findTable("t0");
    TableDefinition[] definitions = {null, base, base.withColumns(base.columns().subList(0, 2))};
    Catalog[] shards = {Catalog.EMPTY, Catalog.EMPTY, Catalog.EMPTY};
    TableMirror mirror = new TableMirror();
    SchemaSnapshot previous = new SchemaSnapshot("", List.of());
    for (int step = 0; step < 2000; step++) {
      int shard = random.nextInt(shards.length);
      shards[shard] = shards[shard].with("t" + random.nextInt(5), definitions[random.nextInt(3)]);
      SchemaSnapshot current =
          new SchemaSnapshot("orders", List.of(shards).subList(random.nextInt(4), 3));
      ByteWriter update = new ByteWriter();
      TableMirror.writeUpdate(previous, current, update);
      mirror.readUpdate(new ByteReader(update.toByteArray()));
      assertThat(mirror.listTables(null))
          .containsExactlyElementsOf(
              current.listTableNames(_ -> true).stream()
                  .map(name ->
                      new TableMirror.Table(
                          name, current.findTable(name), current.differsBetweenShards(name)))
                  .toList());
      previous = current;
    }
  }

  @Test
  void boundsStringsAndResults() {
    String growing = "'aaaaaaaaaa'";
    for (int depth = 0; depth < 12; depth++) {
      growing = "REPLACE(" + growing + ", 'a', 'aaaaaaaaaa')";
    }
    assertExceedsLimit(SERVICE, "SELECT " + growing + " FROM ~schemata", "characters");
    String wide = "'" + "x".repeat(30_000) + "'";
    assertExceedsLimit(SERVICE, "SELECT " + wide + " FROM ~columns", "bytes");
    assertExceedsLimit(SERVICE, "SELECT GROUP_CONCAT(" + wide + ") FROM ~columns", "memory");
  }

  @Test
  void likeDoesNotBacktrackExponentially() {
    String sql = "SELECT 1 FROM ~schemata WHERE ? LIKE ?";
    assertThat(execute(SERVICE, sql, "a".repeat(500), "%a".repeat(100) + "b").rowCount()).isZero();
  }
}
