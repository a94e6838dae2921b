package io.schemalog.workload.faults;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.LogPosition;
import io.schemalog.client.BlockingSession;
import io.schemalog.client.ParallelTasks;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.workload.consume.RecordingReader;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.DatasetLoader;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.history.BinaryLogChecker;
import io.schemalog.workload.history.FinalState;
import io.schemalog.workload.history.History;
import io.schemalog.workload.history.HistoryChecker;
import io.schemalog.workload.history.ReaderSession;
import io.schemalog.workload.history.SeenEvent;
import io.schemalog.workload.load.ClientSettings;
import io.schemalog.workload.load.LoadGenerator;
import io.schemalog.workload.load.LoadSettings;
import io.schemalog.workload.load.SellerNames;
import io.schemalog.workload.load.TableRange;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import io.schemalog.workload.result.Report;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import io.schemalog.workload.route.LoadTarget;
import io.schemalog.workload.route.Route;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Load on a small dataset, with everything that clients, routers and readers see recorded in a
 * {@link History}. The caller adds schema changes and faults, then calls {@link #finish}.
 * Thread-safe.
 */
public final class CheckedRun implements AutoCloseable {
  private static final int TABLE_COUNT = 12;
  private static final int ROWS_PER_SHARD = 600;
  private static final int CHANGING_TABLE_COUNT = 2;
  private static final int CONNECTION_COUNT = 96;
  private static final Duration VIEW_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration FULL_STREAM_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory cluster;
  private final NettyEventLoop loop;
  private final ControlClient control;
  private final RolloutClient rollouts;
  private final LoadTarget target;
  private final Dataset dataset;
  private final DatasetLoader loader;
  private final LoadSettings settings;
  private final History history;
  private final @Nullable MysqlPrimaries primaries;

  /** On MySQL, what each shard had executed before the run. */
  private final List<GtidSet> initialGtids = new ArrayList<>();

  private final LongAdder probeAnswerCount = new LongAdder();
  private final LongAdder rowEventCount = new LongAdder();
  private final List<LogPosition> startPositions;
  private final LoadGenerator generator;

  /** Loads the dataset into {@code cluster}, which must have no tables, and starts the load. */
  public CheckedRun(
      ClusterDirectory cluster, Workload workload, double requestsPerSecond, long seed) {
    this.cluster = cluster;
    loop = NettyEventLoop.start(cluster, Credential.ADMIN, "checked-run");
    control = new ControlClient(loop);
    rollouts = new RolloutClient(loop, cluster.config());
    target = LoadTarget.ofAllRouters(cluster);
    dataset = Dataset.create(cluster.config(), TABLE_COUNT, ROWS_PER_SHARD);
    if (!control
        .callLeader(0, new ControlRequest.ListTables(), ControlResponse.Tables.class)
        .tables()
        .isEmpty()) {
      throw new IllegalStateException(
          "the history is checked from its start, so the cluster must have no tables");
    }
    history = new History(target.isMysql());
    primaries = target.isMysql() ? new MysqlPrimaries(cluster, control) : null;
    if (primaries != null) {
      waitUntilSaved();
      for (int shard = 0; shard < dataset.getShardCount(); shard++) {
        initialGtids.add(primaries.runOnPrimary(shard, MysqlSession::queryExecutedSet));
      }
      NameSwapProbe.createTable(primaries, dataset);
    }
    loader = new DatasetLoader(loop.getThread(), target, dataset);
    (primaries == null
            ? loader
            : new DatasetLoader(
                loop.getThread(), target.bypassRouters(cluster, loop.getThread(), 0), dataset))
        .loadShards(IntStream.range(0, dataset.getShardCount()).boxed().toList(), 2);
    waitUntilSaved();
    settings =
        new LoadSettings(
            workload,
            requestsPerSecond,
            1,
            ClientSettings.createCapped(CONNECTION_COUNT),
            TableRange.ALL,
            CHANGING_TABLE_COUNT,
            1,
            0,
            1,
            seed);
    generator = new LoadGenerator(target, dataset, settings, history::addOperation);
    generator.beginAudit();
    startPositions = new FinalStateReader(this).readPositions();
    for (int shard = 0; primaries != null && shard < dataset.getShardCount(); shard++) {
      // Otherwise the first view would count as a change that the first requests waited for.
      HistoryPages.forEachItem(
          control,
          shard,
          null,
          null,
          item ->
              history.addAcknowledgement(
                  new History.Acknowledgement(
                      item.position().shard(), null, item.ddl(), System.nanoTime())));
    }
    generator.pollViews(VIEW_POLL_INTERVAL, history::addViewSample);
    generator.start(Instant.now(), Duration.ZERO, LoadGenerator.MAX_DURATION);
  }

  /** Returns the busiest tables, which schema changes are meant for. */
  public List<Table> getChangingTables() {
    return dataset.getTables().subList(0, CHANGING_TABLE_COUNT);
  }

  public long getCompletedCount() {
    return generator.getCompletedCount();
  }

  SellerNames getSellerNames() {
    return generator.getSellerNames();
  }

  /** See {@link LoadGenerator#setSlowShard}. */
  void setSlowShard(int shard) {
    generator.setSlowShard(shard);
  }

  /** Returns the violations found so far. Those that need the whole history come at the end. */
  public Violations getViolations() {
    return generator.getViolations();
  }

  /** Returns each shard's position from before the load. */
  public List<LogPosition> getStartPositions() {
    return startPositions;
  }

  /**
   * Runs one reader from {@code start} until {@code stopCondition} holds, and returns its
   * checkpoint. An empty {@code start} takes a snapshot.
   */
  public List<LogPosition> readStream(
      String name, List<LogPosition> start, BooleanSupplier stopCondition) {
    try (RecordingReader reader =
        new RecordingReader(cluster, name, start, false, getViolations())) {
      history.addReaderSession(reader.getSession());
      reader.readUntil(stopCondition);
      rowEventCount.add(reader.getRowEventCount());
      return reader.getPositions();
    } catch (StreamRefusedException | InterruptedException exception) {
      throw new IllegalStateException(
          name + " could not read from " + start + ": " + exception, exception);
    }
  }

  /** Runs {@code activity}, and records its failure as a violation instead of throwing it. */
  public void runActivity(Runnable activity) {
    try {
      activity.run();
    } catch (RuntimeException exception) {
      getViolations().add(ViolationKind.NO_PROGRESS, exception.toString());
    }
  }

  /**
   * Stops the load and checks the history. Schema changes, readers and faults must have ended.
   *
   * @param faultsRecorded false if faults came from outside this process
   */
  public Report finish(boolean faultsRecorded) throws InterruptedException {
    generator.stopArrivals();
    Measurements measurements = generator.awaitMeasurements();
    runActivity(() -> {
      waitUntilSaved();
      FinalState state =
          new FinalStateReader(this).readState(readToEnd("full-stream", startPositions));
      resumeAroundPrunedPositions(state.fullStream(), measurements);
      HistoryChecker.check(history, state, dataset, settings, faultsRecorded, measurements);
      for (int shard = 0; primaries != null && shard < dataset.getShardCount(); shard++) {
        BinaryLogChecker.check(
            state.getHistory(shard),
            primaries.readLoggedStatements(shard, initialGtids.get(shard)),
            measurements);
      }
    });
    measurements.addToCounter(Metric.EVENTS, rowEventCount.sum());
    if (primaries != null) {
      measurements.addToCounter("reads checked for swapped column names", probeAnswerCount.sum());
    }
    return new Report(measurements);
  }

  /**
   * Runs a {@link NameSwapProbe} on primaries and one on replicas until {@code stopCondition}
   * holds.
   */
  void probeNameSwaps(BooleanSupplier stopCondition) {
    List<Route> routes =
        List.of(target.primaryRoutes().getFirst(), target.replicaRoutes().getFirst());
    ParallelTasks.runInParallel(
        routes.size(),
        index -> {
          try (BlockingSession session = routes.get(index).openSession(loop.getThread(), index)) {
            probeAnswerCount.add(
                NameSwapProbe.readUntil(
                    session, dataset.getShardCount(), getViolations(), stopCondition));
          }
        });
  }

  private void waitUntilSaved() {
    for (int shard = 0; primaries != null && shard < dataset.getShardCount(); shard++) {
      primaries.waitUntilSaved(shard);
    }
  }

  /** Only a run on MySQL has them. */
  MysqlPrimaries getPrimaries() {
    return requireNonNull(primaries);
  }

  /** A reader at the prune floor must work; one before it must be right or be refused as pruned. */
  private void resumeAroundPrunedPositions(ReaderSession fullStream, Measurements measurements) {
    List<LogPosition> floors = new ArrayList<>();
    for (LogPosition start : startPositions) {
      List<SeenEvent> events = fullStream.getEvents(start.shard());
      floors.add(events.isEmpty() ? start : events.get(events.size() / 2).position());
      control.callLeader(start.shard(), new ControlRequest.Prune(floors.getLast()));
    }
    history.addReaderSession(readToEnd("at-prune-floor", floors));
    try {
      history.addReaderSession(readToEnd("before-prune-floor", startPositions));
    } catch (IllegalStateException exception) {
      if (!(exception.getCause() instanceof PositionPrunedException)) {
        throw exception;
      }
      measurements.addToCounter("readers refused as pruned", 1);
    }
  }

  private ReaderSession readToEnd(String name, List<LogPosition> start) {
    Deadline deadline = Deadline.after(FULL_STREAM_TIMEOUT);
    try (RecordingReader reader =
        new RecordingReader(cluster, name, start, true, getViolations())) {
      if (!reader.readUntil(deadline::hasPassed)) {
        throw new IllegalStateException(name + " did not end; it reached " + reader.getPositions());
      }
      rowEventCount.add(reader.getRowEventCount());
      return reader.getSession();
    } catch (StreamRefusedException | InterruptedException exception) {
      throw new IllegalStateException(
          name + " could not read from " + start + ": " + exception, exception);
    }
  }

  /** Returns the table that gets no writes, so that it can be swapped with a shadow. */
  Table getReadOnlyTable() {
    return dataset.getTables().getLast();
  }

  BlockingSession openSession(int routerIndex, int shard) {
    return target.shardRoutes().get(shard).openSession(loop.getThread(), routerIndex);
  }

  History getHistory() {
    return history;
  }

  Dataset getDataset() {
    return dataset;
  }

  DatasetLoader getLoader() {
    return loader;
  }

  ControlClient getControl() {
    return control;
  }

  RolloutClient getRollouts() {
    return rollouts;
  }

  @Override
  public void close() {
    generator.close();
    loop.close();
  }
}
