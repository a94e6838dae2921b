package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.kafka.shard.RecordWriter;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.kafka.shard.SourceSettings;
import io.schemalog.kafka.shard.TaskRun;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse.ReaderDescription;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The connector without Kafka: one task for each shard, whose records go to a {@link ModelSink}. It
 * mirrors one table of its own, whose key is the integer id, and for which $ stands in statements.
 */
final class ConnectorFixture implements RecordWriter, AutoCloseable {
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  final String table = "t" + TABLE_COUNT.incrementAndGet() + "x";
  final ModelSink sink = new ModelSink();

  /** Such as "INSERT 4" and "DDL". */
  final List<String> events = new ArrayList<>();

  final List<ShardOffset> eventOffsets = new ArrayList<>();
  final Map<Integer, ShardOffset> writtenOffsets = new HashMap<>();
  final Map<Integer, Map<String, Object>> committedOffsets = new HashMap<>();

  /** The names of the accept properties, such as "type", that list the table. */
  final Set<String> acceptances = new HashSet<>();

  String topicPrefix = table;
  List<String> globs = List.of(table);
  StartPoint start = StartPoint.SNAPSHOT;
  boolean takesNewNames;
  boolean commitsOffsets = true;

  /** The shards whose tasks {@link #pollTasks} skips. */
  final Set<Integer> pausedShards = new HashSet<>();

  UnaryOperator<EventLoop> loopDecorator = loop -> loop;

  private final TestCluster cluster;
  private final NettyEventLoop loop;
  private final int shardCount;
  private final Map<Integer, TaskRun> tasks = new HashMap<>();
  private final List<String> failures = new ArrayList<>();

  ConnectorFixture(TestCluster cluster) {
    this.cluster = cluster;
    loop = NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");
    shardCount = cluster.getDirectory().config().shardCount();
  }

  /** Runs {@code statements}, which semicolons separate, on all shards. */
  void execute(String statements) throws SQLException {
    cluster.execute("orders", splitStatements(statements));
  }

  void execute(int shard, String statements) throws SQLException {
    cluster.execute("orders:" + shard, splitStatements(statements));
  }

  /** Starts the tasks at the committed offsets, in place of any that run. */
  void startTasks() {
    stopTasks();
    failures.clear();
    writtenOffsets.clear();
    var settings =
        new SourceSettings(
            "source",
            topicPrefix,
            start,
            globs,
            acceptances.contains("ddl") ? globs : List.of(),
            List.of(),
            takesNewNames,
            false,
            Duration.ofMillis(1),
            new TableRules(
                new TableFilter(globs)::matches,
                createAcceptance("key"),
                createAcceptance("ddl"),
                createAcceptance("type"),
                createAcceptance("partial")));
    for (int shard = 0; shard < shardCount; shard++) {
      tasks.put(
          shard,
          new TaskRun(
              loopDecorator.apply(loop),
              cluster.getDirectory().config(),
              settings,
              List.of(shard),
              Map.copyOf(committedOffsets),
              this));
    }
  }

  void stopTasks() {
    tasks.values().forEach(TaskRun::close);
    tasks.clear();
  }

  /** Restarts the tasks with exactly the accept properties {@code names}. */
  void restartAccepting(String... names) {
    acceptances.clear();
    acceptances.addAll(List.of(names));
    startTasks();
  }

  void pollTasks() throws InterruptedException {
    for (var task : Map.copyOf(tasks).entrySet()) {
      try {
        task.getValue().poll(() -> pausedShards.contains(task.getKey()));
      } catch (RuntimeException | StreamRefusedException e) {
        failures.add(e.toString());
        tasks.remove(task.getKey()).close();
      }
    }
    if (commitsOffsets) {
      commitOffsets();
    }
  }

  void commitOffsets() {
    writtenOffsets.forEach((shard, offset) -> {
      committedOffsets.put(shard, offset.toMap());
      if (tasks.containsKey(shard)) {
        tasks.get(shard).onCommitted(ShardOffset.parse(shard, offset.toMap()));
      }
    });
  }

  boolean isAwaitingCommit() {
    return tasks.values().stream().anyMatch(task -> !task.listBlockedShards().isEmpty());
  }

  /** Polls until {@code condition} holds, and fails the test if a task fails. */
  void pollUntil(Callable<Boolean> condition) {
    pollWhileFalse(() -> !failures.isEmpty() || condition.call());
    assertThat(failures).isEmpty();
  }

  /** Returns the error of the first task that fails. */
  String waitUntilFailed() {
    pollWhileFalse(() -> !failures.isEmpty());
    return failures.getFirst();
  }

  /** Polls until the tasks have sent all that the shards have logged, and every table due. */
  void catchUp() throws Exception {
    Map<Integer, LogPosition> ends = findLogEnds();
    pollUntil(() -> ends.values().stream().allMatch(this::hasPassed));
  }

  /**
   * Waits until every sink has the rows of all shards, and returns how many a snapshot has sent.
   */
  long waitUntilMirrored() throws Exception {
    catchUp();
    Map<Long, Map<String, String>> expected = readRows();
    try {
      pollUntil(() -> readMirror(expected).equals(expected));
    } catch (AssertionError e) {
      assertThat(failures).isEmpty();
      assertThat(readMirror(expected)).isEqualTo(expected);
      throw e;
    }
    long snapshotRowCount = events.stream().filter(event -> event.startsWith("SNAPSHOT")).count();
    events.clear();
    return snapshotRowCount;
  }

  /** Returns the number of records in the registry {@code name} of shard 0. */
  static int countRecords(TestCluster cluster, String name) {
    try (var loop = NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "count")) {
      return new Registry(new LeaderClient(loop, 0), name).readAfter(0).join().values().size();
    }
  }

  boolean isReaderRecorded() {
    try (var leader = new LeaderClient(loop, 0)) {
      var request = new ConnectorRequest.DescribeReader("kafka-" + topicPrefix, 0, 0L);
      return leader.sendRequest(request, ReaderDescription.class).join().filter() != null;
    }
  }

  /** Prunes each shard's log through the offset that its task has written. */
  void pruneThroughOffsets() {
    writtenOffsets.values().stream()
        .map(offset -> offset.findPosition().toString())
        .forEach(position -> cluster.runCommand("prune", "--through", position).requireSuccess());
  }

  @Override
  public void writeRow(
      ChangeEvent.RowChanged row, RecordLayout layout, ShardOffset previous, ShardOffset next) {
    if (row.table().equals(table)) {
      sink.applyRow(row, layout);
    }
    addEvent(row.operation() + " " + row.latestImage().get(0), next);
  }

  @Override
  public void writeStatement(
      ChangeEvent.SchemaChanged change, ShardOffset previous, ShardOffset next) {
    addEvent("DDL", next);
  }

  @Override
  public void writeHeartbeat(ShardOffset offset) {
    writtenOffsets.put(offset.getShard(), offset);
  }

  @Override
  public boolean hasSameKeys(String name, TableDefinition before, TableDefinition after) {
    return describeKey(name, before).equals(describeKey(name, after));
  }

  @Override
  public String describeKey(String name, TableDefinition definition) {
    return definition.primaryKeyOrdinals().stream()
        .map(definition.columns()::get)
        .map(column -> column.name() + " " + column.type())
        .toList()
        .toString();
  }

  @Override
  public void close() {
    stopTasks();
    loop.close();
  }

  private String[] splitStatements(String statements) {
    return statements.replace("$", table).replaceFirst(";$", "").split(";", -1);
  }

  private Predicate<String> createAcceptance(String name) {
    boolean isAccepted = acceptances.contains(name);
    return _ -> isAccepted;
  }

  private void addEvent(String description, ShardOffset next) {
    events.add(description);
    eventOffsets.add(next);
    writeHeartbeat(next);
  }

  /** One test of a wait takes many polls, since each does a single step. */
  private void pollWhileFalse(Callable<Boolean> condition) {
    waitUntil(
        "the tasks reach the expected state",
        () -> {
          for (int count = 0; count < 500 && !condition.call(); count++) {
            pollTasks();
            Thread.sleep(1);
          }
          return condition.call();
        });
  }

  private boolean hasPassed(LogPosition end) {
    ShardOffset offset = writtenOffsets.get(end.shard());
    return offset != null
        && !offset.needsSnapshot()
        && offset.findPosition() != null
        && offset.findPosition().index() >= end.index()
        && offset.topics().selection().listRefreshGlobs().isEmpty();
  }

  private Map<Integer, LogPosition> findLogEnds() throws Exception {
    var options = new ReaderOptions("end").unnamed().tables(List.of("none")).untilNow(true);
    try (var reader = ChangeStreamReader.open(loop, cluster.getDirectory().config(), options)) {
      while (!reader.isFinished()) {
        var _ = reader.poll(Duration.ofSeconds(1));
      }
      Map<Integer, LogPosition> ends = new HashMap<>();
      for (int shard = 0; shard < shardCount; shard++) {
        ends.put(shard, reader.getCheckpoint().findPosition(shard));
      }
      return ends;
    }
  }

  private Map<Long, Map<String, String>> readRows() throws SQLException {
    Map<Long, Map<String, String>> rows = new HashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      try (Connection connection = cluster.connect("orders:" + shard);
          ResultSet result = connection.createStatement().executeQuery("SELECT * FROM " + table)) {
        while (result.next()) {
          Map<String, String> row = new HashMap<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.put(
                result.getMetaData().getColumnName(column),
                ModelSink.formatValue(result.getObject(column)));
          }
          rows.put(result.getLong(1), row);
        }
      }
    }
    return rows;
  }

  /** Returns the sinks' cells in the columns of {@code expected} that a record has had. */
  private Map<Long, Map<String, String>> readMirror(Map<Long, Map<String, String>> expected) {
    Map<Long, Map<String, String>> rows = new HashMap<>();
    for (List<Object> key : sink.getKeys()) {
      long id = (Long) key.getFirst();
      Map<String, String> row = new HashMap<>(expected.getOrDefault(id, Map.of()));
      row.replaceAll((field, value) -> sink.hasField(field) ? sink.readCell(id, field) : value);
      rows.put(id, row);
    }
    return rows;
  }
}
