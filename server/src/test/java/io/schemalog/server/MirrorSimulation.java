package io.schemalog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.json.JsonEventWriter;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** One seed of {@link MirrorModelTest}: the real server, reader and JSON writer in one thread. */
final class MirrorSimulation {
  private static final int STEP_COUNT = 120;
  private static final int COMPARISON_INTERVAL = 40;
  private static final Instant START_TIME = Instant.parse("2027-01-07T12:00:00Z");

  private final Random random;
  private final ServerFixture server = ServerFixture.startPrimary();
  private final RouterFixture router = new RouterFixture(server);
  private final StreamReaderLoop readerLoop = new StreamReaderLoop(server);
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final JsonEventWriter writer = new JsonEventWriter(output);
  private final UnaryOperator<String> lineFilter;
  private final List<String> globs;
  private final TableFilter filter;
  private final RandomStatements statements;
  private final RowMirror rowMirror;

  /** Null in the seeds that convert between any types, which only the library is meant to do. */
  private final JsonMirror jsonMirror;

  private StartPoint start;
  private String storedCheckpoint;
  private ChangeStreamReader reader;

  MirrorSimulation(long seed, UnaryOperator<String> lineFilter) {
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.lineFilter = lineFilter;
    boolean convertsAnyTypes = random.nextInt(4) == 0;
    globs = random.nextInt(3) == 0 ? List.of("t0", "t1") : List.of("*");
    filter = new TableFilter(globs);
    statements = new RandomStatements(random, convertsAnyTypes);
    rowMirror = new RowMirror(filter::matches);
    jsonMirror = convertsAnyTypes ? null : new JsonMirror(filter::matches);
    start = random.nextInt(4) == 0 ? StartPoint.EARLIEST : StartPoint.SNAPSHOT;
  }

  void run() throws Exception {
    openReader();
    for (int step = 1; step <= STEP_COUNT; step++) {
      executeStatement();
      injectFault();
      if (random.nextBoolean()) {
        poll(Duration.ofMillis(random.nextInt(100) == 0 ? 4000 : random.nextInt(8)));
      }
      if (step % COMPARISON_INTERVAL == 0) {
        catchUp();
        compareMirrors();
      }
    }
    reader.close();
  }

  private void executeStatement() {
    Map<String, TableDefinition> tables = getDefinitions();
    try {
      if (tables.isEmpty() || random.nextInt(3) == 0) {
        applyDdl(statements.createDdl(tables));
      } else {
        router.call(statements.createWrite(tables));
      }
    } catch (SqlException _) {
      // The statement does not fit the current definitions, and has no effect.
    }
  }

  private void applyDdl(String ddl) {
    long index = server.state.getAppliedIndex();
    List<TableChange> changes =
        DdlResolver.parse(ddl, DdlRules.forCluster(1))
            .resolve(
                server.state.getHistory().getVersionsAt(index),
                START_TIME.plusNanos(index * 123_456_789));
    server.await(server.submitChange(new SchemaChange("c" + index, ddl, null, changes), 0));
  }

  private void injectFault() throws Exception {
    switch (random.nextInt(50)) {
      case 0, 1, 2, 3, 4 -> storedCheckpoint = reader.getCheckpoint().toJson();
      case 5, 6 -> {
        storedCheckpoint = reader.getCheckpoint().toJson();
        openReader();
      }
      // A crash: the events after the stored checkpoint repeat.
      case 7, 8 -> openReader();
      case 9, 10 -> readerLoop.resetConnections();
      case 11 -> server.log.becomePrimary();
      case 12, 13 -> restartFromSnapshot();
      default -> {}
    }
  }

  private void restartFromSnapshot() throws Exception {
    start = StartPoint.SNAPSHOT;
    storedCheckpoint = null;
    openReader();
  }

  private void openReader() throws Exception {
    if (reader != null) {
      reader.close();
    }
    reader =
        readerLoop.openReader(
            new ReaderOptions("mirror")
                .from(start)
                .resume(storedCheckpoint == null ? null : Checkpoint.parse(storedCheckpoint))
                .tables(globs)
                .snapshotDefinitions(true)
                .bufferBytes(1 << random.nextInt(16)));
  }

  private void poll(Duration duration) throws Exception {
    readerLoop.runWithServer(duration);
    List<ChangeEvent> events;
    try {
      events = reader.poll(Duration.ZERO);
    } catch (PositionPrunedException _) {
      restartFromSnapshot();
      return;
    }
    boolean complete = rowMirror.apply(events);
    if (jsonMirror != null) {
      output.reset();
      writer.write(events);
      List<String> lines =
          output.toString(UTF_8).lines().map(lineFilter).filter(line -> !line.isEmpty()).toList();
      assertThat(jsonMirror.apply(lines)).as("the JSON mirror is complete").isEqualTo(complete);
    }
    if (!complete) {
      restartFromSnapshot();
    }
  }

  private void catchUp() throws Exception {
    for (int pollCount = 0;
        !server.state.getAppliedPosition().equals(reader.getCheckpoint().findPosition(0));
        pollCount++) {
      assertThat(pollCount).as("polls until the reader is current").isLessThan(2000);
      poll(Duration.ofMillis(20));
    }
  }

  private void compareMirrors() {
    Map<String, List<Map<String, String>>> expected = new TreeMap<>();
    getDefinitions()
        .forEach((table, definition) -> {
          if (filter.matches(table)) {
            expected.put(table, selectRows(table, definition));
          }
        });
    assertSameTables("the library mirror", rowMirror.getTables(), expected);
    if (jsonMirror != null) {
      assertSameTables("the JSON mirror", jsonMirror.getTables(), expected);
    }
  }

  private static void assertSameTables(
      String description,
      Map<String, List<Map<String, String>>> actual,
      Map<String, List<Map<String, String>>> expected) {
    assertThat(actual.keySet()).as(description).isEqualTo(expected.keySet());
    expected.forEach((table, rows) ->
        assertThat(actual.get(table))
            .as("%s of %s", description, table)
            .containsExactlyInAnyOrderElementsOf(rows));
  }

  private List<Map<String, String>> selectRows(String table, TableDefinition definition) {
    QueryResponse.Rows response = (QueryResponse.Rows) router.call("SELECT * FROM " + table);
    List<Map<String, String>> rows = new ArrayList<>();
    for (ByteReader bytes = new ByteReader(response.rows()); bytes.remaining() > 0; ) {
      Object[] values = RowCodec.decode(definition.columnTypes(), bytes.readBytes());
      Map<String, String> row = new HashMap<>();
      for (int ordinal = 0; ordinal < values.length; ordinal++) {
        Column column = definition.columns().get(ordinal);
        row.put(column.name(), EventValues.format(values[ordinal], column.type().toSql()));
      }
      rows.add(row);
    }
    return rows;
  }

  private Map<String, TableDefinition> getDefinitions() {
    Map<String, TableDefinition> definitions = new TreeMap<>();
    server
        .state
        .getHistory()
        .getVersionsAt(server.state.getAppliedIndex())
        .forEach((table, version) -> definitions.put(table, version.definition()));
    return definitions;
  }
}
